package dev.tallymark.analyzer.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.arrange.ArrangedRead.Lookup;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.share.FindExtracts;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Roundabout ways to write {@code missing} get its plan, and keep their own needs. The oracle's
 * random programs show that no answer changes.
 */
class IndirectNegationsTest {
  private static final String RELATIONS =
      """
      .decl out, sign, followed(p: symbol, t: time) .output out
      sign(p, u) :- dispatch{parcel: p, at: u}.
      sign(p, u) :- scan{parcel: p, at: u}.
      followed(p, t) :- scan{parcel: p, at: t, status: s}, s != "delivered",
                        scan{parcel: p, at: u}, t < u, u <= t + 1d.
      """;
  private static final String CANDIDATE =
      "out(p, t) :- scan{parcel: p, at: t, due: x, status: z}, z != \"delivered\", ";
  private static final String COUNT = "count : { scan{parcel: p, at: u}, t < u, u <= t + 1d }";

  @ParameterizedTest
  @ValueSource(
      strings = {
        COUNT + " = 0",
        "1 > " + COUNT,
        "n = " + COUNT + ", n <= 0",
        "!followed(p, t)",
        "!{ sign(p, u), t < u, u <= t + 1d }",
        "count : { sign(p, u), t < u, u <= t + 1d } = 0"
      })
  void eachStepIsAnAntiJoinOnAnArrangementWithTheWrittenNeed(String subgoal) {
    String text = RELATIONS + CANDIDATE + subgoal + ".";
    Plan plan = Plans.plan(text, Plans.SHARDED);
    Program written = Analyzed.program(text);
    Literal.Point point = Literals.points(written.rules().getLast().body()).getFirst();

    assertThat(FindExtracts.in(plan).extracts()).isEmpty();
    assertThat(lookups(plan)).hasSameSizeAs(decisions(plan)).allMatch(Lookup::negated);
    assertThat(decisions(plan))
        .isNotEmpty()
        .allMatch(step -> step.point() instanceof Literal.Negation)
        .allMatch(step -> step.need().equals(Needs.of(written).need(point)));
  }

  @Test
  void eachLinkOfAChainWaitsForEveryStreamOfTheUnion() {
    assertThat(decisions(plan(CANDIDATE + "!{ sign(p, u), t < u, u <= t + 1d }.")))
        .extracting(step -> step.need().size())
        .containsExactly(2, 2);
  }

  @Test
  void theCandidatesOwnStreamIsSearchedFirst() {
    assertThat(lookups(plan(CANDIDATE + "!{ sign(p, u), t < u, u <= t + 1d }.")))
        .extracting(lookup -> lookup.atom().relation().replaceAll("/.*", ""))
        .containsExactly("scan", "dispatch");
  }

  @ParameterizedTest
  @ValueSource(strings = {COUNT + " < 2", "n = " + COUNT + ", n = 0, x > n"})
  void aCountThatSaysMoreStays(String subgoal) {
    assertThat(decisions(plan(CANDIDATE + subgoal + ".")))
        .allMatch(step -> step.point() instanceof Literal.Aggregate);
  }

  @Test
  void aJoinThatTheCandidateDoesNotImplyStays() {
    assertThat(negated("out(p, t) :- scan{parcel: p, at: t}, !followed(p, t)."))
        .containsExactly("followed");
  }

  /** The second link would have to keep its witnesses for ever. */
  @Test
  void aUnionStaysIfTheWaitHasNoFixedLength() {
    assertThat(negated(CANDIDATE + "!{ sign(p, u), t < u, u <= x }.")).containsExactly("sign");
  }

  @Test
  void aUnionStaysIfOneOfItsRulesTestsAPrivateValue() {
    assertThat(
            negated(
                "sign(p, u) :- scan{parcel: p, at: u, signer: \"Kim\"}.\n"
                    + CANDIDATE
                    + "!{ sign(p, u), t < u, u <= t + 1d }."))
        .containsExactly("sign");
  }

  private static Plan plan(String rules) {
    return Plans.plan(RELATIONS + rules, Plans.SHARDED);
  }

  private static List<String> negated(String rules) {
    return decisions(plan(rules)).stream()
        .flatMap(step -> Literals.atoms(step.point().body()).stream())
        .map(Literal.Atom::relation)
        .toList();
  }

  private static List<Step.Decide> decisions(Plan plan) {
    return plan.stages().stream()
        .flatMap(stage -> stage.strata().stream().flatMap(List::stream))
        .filter(Step.Decide.class::isInstance)
        .map(Step.Decide.class::cast)
        .toList();
  }

  private static List<Lookup> lookups(Plan plan) {
    return plan.stages().stream()
        .flatMap(stage -> ArrangedReads.of(plan.schema(), stage).stream())
        .flatMap(read -> read.triggers().stream())
        .flatMap(trigger -> trigger.lookups().stream())
        .toList();
  }
}
