package dev.tallymark.tally;

import dev.tallymark.analyzer.privacy.Guesses;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Blinding;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the analysts' runs that take blinded values apart, or guess at too many, under a cap. Such
 * a program is refused when it is added, but the cap may come later. One thread may use it.
 */
final class CappedRules {
  private static final Logger LOG = LoggerFactory.getLogger(CappedRules.class);

  private static final String REASON =
      "it is under a cap on disclosures, so it may use a blinded value only whole, and this does more: %s. Delete it, or resume it once the cap is lifted";

  private static final String TOO_MANY =
      "it is under a cap on disclosures, and matches blinded values with more constants than its author has guesses left. Delete it, or resume it once the admin has raised that limit";

  private static final String UNCHECKED =
      "it is under a cap on disclosures, and its use of blinded values could not be checked, since this build cannot compile its text. Replace it, or resume it once the cap is lifted";

  private final Genesis genesis;

  /** By the id of the run. */
  private final Map<Long, Optional<Guesses>> guesses = new HashMap<>();

  CappedRules(Genesis genesis) {
    this.genesis = genesis;
  }

  /**
   * @param broken the runs that must not go on
   * @param charges the guesses of runs from before their caps, which have yet to be counted
   */
  record Findings(List<Suspended> broken, List<Change.ChargeGuesses> charges) {}

  Findings in(Fleet fleet) {
    if (fleet.blinding().caps().isEmpty()) {
      guesses.clear();
      return new Findings(List.of(), List.of());
    }
    guesses.keySet().removeIf(fleet.removed()::test);
    var areAdmins = new HashMap<String, Boolean>();
    for (Bearer bearer : fleet.tokens().values()) {
      areAdmins.merge(bearer.name(), bearer.isAdmin(), Boolean::logicalOr);
    }
    areAdmins.put(Bearer.ADMIN, true);
    var broken = new ArrayList<Suspended>();
    var owed = new TreeMap<String, List<Long>>();
    for (Deployment program : fleet.programs().values()) {
      if (isBound(fleet, program, areAdmins)) {
        boolean isOlder =
            capsOn(fleet, program).stream().allMatch(cap -> program.origin() < cap.id());
        for (Deployment run : program.runs().toList()) {
          Guesses made = guesses.computeIfAbsent(run.id(), _ -> guessesOf(run)).orElse(null);
          if (made == null) {
            broken.add(new Suspended(run.id(), UNCHECKED));
          } else if (made.takesApart().isPresent()) {
            broken.add(new Suspended(run.id(), REASON.formatted(made.takesApart().get())));
          } else if (isOlder && !owe(fleet.blinding(), program.author(), made.atBlinded(), owed)) {
            broken.add(new Suspended(run.id(), TOO_MANY));
          }
        }
      }
    }
    var charges = new ArrayList<Change.ChargeGuesses>();
    owed.forEach((author, fresh) -> charges.add(new Change.ChargeGuesses(author, fresh)));
    return new Findings(broken, charges);
  }

  /** Adds the new ones to what the author owes, unless their limit has no room for them. */
  private static boolean owe(
      Blinding blinding, String author, List<Long> made, Map<String, List<Long>> owed) {
    if (made.isEmpty() || blinding.newGuesses(author, made).isEmpty()) {
      return true;
    }
    List<Long> all =
        Stream.concat(owed.getOrDefault(author, List.of()).stream(), made.stream()).toList();
    boolean fits = blinding.hasRoomFor(author, all);
    if (fits) {
      owed.put(author, blinding.newGuesses(author, all));
    }
    return fits;
  }

  private static List<DisclosureCap> capsOn(Fleet fleet, Deployment program) {
    return Stream.of(
            DisclosureCap.ofAuthor(program.author()),
            DisclosureCap.ofProgram(program.name()),
            DisclosureCap.FLEET)
        .flatMap(scope -> Stream.ofNullable(fleet.blinding().caps().get(scope)))
        .toList();
  }

  /**
   * Only an admin can make a program critical. The catalog does not know the role of somebody who
   * signs in by OIDC, but what they have added under the cap was checked then.
   */
  private static boolean isBound(Fleet fleet, Deployment program, Map<String, Boolean> areAdmins) {
    if (QuestionName.isQuestion(program.name()) || program.priority() == Priority.CRITICAL) {
      return false;
    }
    List<DisclosureCap> caps = capsOn(fleet, program);
    return !caps.isEmpty()
        && (areAdmins.get(program.author()) instanceof Boolean isAdmin
            ? !isAdmin
            : caps.stream().allMatch(cap -> program.origin() < cap.id()));
  }

  /** Empty if this build cannot read its source. */
  private Optional<Guesses> guessesOf(Deployment run) {
    var source = new Source(run.name(), run.source());
    try {
      return new CompileBudget(CompiledProgram.STEPS_FOR_A_VERSION, () -> {})
          .limit(
              source,
              () ->
                  Language.check(genesis.atRevision(run.schemaRevision()).schema(), source)
                      .then(program -> Result.of(Guesses.of(program), List.of())))
          .value();
    } catch (RuntimeException | StackOverflowError | Invariant.Broken bug) {
      LOG.error("the compiler failed on {}", run.name(), bug);
      return Optional.empty();
    }
  }
}
