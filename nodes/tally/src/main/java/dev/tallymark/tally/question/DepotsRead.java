package dev.tallymark.tally.question;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.TableBounds;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says which depots a deployed program can depend on. It is for one thread. */
public final class DepotsRead {
  private static final Logger LOG = LoggerFactory.getLogger(DepotsRead.class);

  private record Rules(String source, int schemaRevision, Map<String, String> tables) {}

  private final Genesis genesis;
  private final Fleet fleet;
  private final Map<Rules, Depots> known = new HashMap<>();

  public DepotsRead(Genesis genesis, Fleet fleet) {
    this.genesis = genesis;
    this.fleet = fleet;
  }

  /** False only if no version of the run's program can have a use for the depot's facts. */
  public boolean includes(Deployment run, String depot) {
    Depots asked = Depots.named(List.of(depot));
    return !(fleet.programs().get(run.name()) instanceof Deployment program)
        || program.fullHistory(fleet.revisions()).stream().anyMatch(one -> of(one).includes(asked));
  }

  private Depots of(ProgramVersion version) {
    return fleet.revisions().hasDroppedAny(version.tables().values())
        ? Depots.ALL
        : known.computeIfAbsent(
            new Rules(version.source(), version.schemaRevision(), version.tables()),
            _ -> analyze(version));
  }

  private Depots analyze(ProgramVersion version) {
    var text = new Source("program", version.source());
    try {
      return new CompileBudget()
          .limit(
              text,
              () ->
                  Language.check(genesis.atRevision(version.schemaRevision()).schema(), text)
                      .then(Analyzer::analyze)
                      .then(rules -> Result.of(namedBy(rules, version), List.of())))
          .value()
          .orElse(Depots.ALL);
    } catch (RuntimeException | StackOverflowError | Invariant.Broken bug) {
      LOG.error("the compiler failed on the depots that a program reads", bug);
      return Depots.ALL;
    }
  }

  private Depots namedBy(Analysis rules, ProgramVersion version) {
    var tables = Ask.rowsOf(version, new TableBounds(genesis), fleet.revisions());
    return NamedDepots.of(rules, fleet, () -> List.of(new FactlessRun(rules, tables)));
  }
}
