package dev.tallymark.tally;

import dev.tallymark.analyzer.privacy.Guesses;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the analysts' runs that take blinded values apart although a cap applies to them. Such a
 * program is refused when it is added, but the cap may come later. One thread may use it.
 */
final class CappedRules {
  private static final Logger LOG = LoggerFactory.getLogger(CappedRules.class);

  private static final String REASON =
      "it is under a cap on disclosures, so it may use a blinded value only whole, and this does more: %s. Delete it, or resume it once the cap is lifted";

  private final Genesis genesis;

  /** By the id of the run. */
  private final Map<Long, Optional<String>> takingApart = new HashMap<>();

  CappedRules(Genesis genesis) {
    this.genesis = genesis;
  }

  /** The runs that must not go on. */
  List<Suspended> brokenIn(Fleet fleet) {
    takingApart.keySet().removeIf(fleet.removed()::test);
    var broken = new ArrayList<Suspended>();
    if (fleet.blinding().caps().isEmpty()) {
      return broken;
    }
    var areAdmins = new HashMap<String, Boolean>();
    for (Bearer bearer : fleet.tokens().values()) {
      areAdmins.merge(bearer.name(), bearer.isAdmin(), Boolean::logicalOr);
    }
    areAdmins.put(Bearer.ADMIN, true);
    for (Deployment program : fleet.programs().values()) {
      if (isBound(fleet, program, areAdmins)) {
        for (Deployment run : program.runs().toList()) {
          takingApart
              .computeIfAbsent(run.id(), _ -> takesApart(run))
              .ifPresent(part -> broken.add(new Suspended(run.id(), REASON.formatted(part))));
        }
      }
    }
    return broken;
  }

  /**
   * Only an admin can make a program critical. The catalog does not know the role of somebody who
   * signs in by OIDC, but what they have added under the cap was checked then.
   */
  private static boolean isBound(Fleet fleet, Deployment program, Map<String, Boolean> areAdmins) {
    if (QuestionName.isQuestion(program.name()) || program.priority() == Lane.CRITICAL) {
      return false;
    }
    List<DisclosureCap> caps =
        Stream.of(
                DisclosureCap.ofAuthor(program.author()),
                DisclosureCap.ofProgram(program.name()),
                DisclosureCap.FLEET)
            .flatMap(scope -> Stream.ofNullable(fleet.blinding().caps().get(scope)))
            .toList();
    return !caps.isEmpty()
        && (areAdmins.get(program.author()) instanceof Boolean isAdmin
            ? !isAdmin
            : caps.stream().allMatch(cap -> program.origin() < cap.id()));
  }

  /** A source that this build cannot read goes on with its stored plan, as it would with no cap. */
  private Optional<String> takesApart(Deployment run) {
    var source = new Source(run.name(), run.source());
    try {
      return new CompileBudget(CompileBudget.STEPS, () -> {})
          .limit(
              source,
              () ->
                  Language.check(genesis.atRevision(run.schemaRevision()).schema(), source)
                      .then(program -> Result.of(Guesses.of(program), List.of())))
          .value()
          .flatMap(Guesses::takesApart);
    } catch (RuntimeException | StackOverflowError | Invariant.Broken bug) {
      LOG.error("the compiler failed on {}", run.name(), bug);
      return Optional.empty();
    }
  }
}
