package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Changes;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookback.VersionRules;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.TableProbe;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two versions that are each accepted alone should each have a plan when one follows the other. */
class PlansOfChangesTest {
  private static final Schema SCHEMA =
      Language.schema(new Source("schema", RandomCases.BLINDED_SCHEMA)).orElseThrow();

  /** Each copy of the rules needs relations of its own, to move the test to the depots. */
  @Test
  void aRecursionMayTestItsBlindedValues() {
    String rules =
        """
        .state held(p: symbol, d: symbol)
        +held(p, d) @ u :- scan_late(p, d, _, _, _, _, t), u = t + 2ms.
        .decl loose(t: time, u: time)
        loose(t, t) :- pack{at: t, item: p}, !held(p, "d001") @ t.
        .decl o(p: symbol, t: time) .output o
        o("c", bucket(t, %dms)) :- loose(_, t), !{ pack{at: u}, u < t + %dms }.
        o(p, t) :- o(q, t), o(q, u), u < t, q != "b", held(p, _) @ t.
        """;

    assertThat(refusals(rules.formatted(5, 6), rules.formatted(4, 8), 30)).isEmpty();
    String once = rules.formatted(4, 8);
    String twice = once + once.replaceAll("\\b(o|held|loose)\\b", "$1_again");
    assertThat(refusals(twice, between(25, 60))).isEmpty();
    String fourTimes = twice + twice.replaceAll("\\b(o|held|loose)(_again)?\\b", "$0_more");
    assertThat(refusals(fourTimes, between(25, 60))).isEmpty();
  }

  /** Each needs one copy, so together they need more than a recursion may make of one relation. */
  @Test
  void seventyRelationsMayEachHaveABlindedValueTested() {
    var rules = new StringBuilder();
    for (int i = 0; i < 70; i++) {
      rules.append(
          """
          .decl seen%1$d, o%1$d(p: symbol, t: time) .output o%1$d
          seen%1$d(p, t) :- pack{item: p, at: t}, !move{parcel: p, at: t + 1}.
          o%1$d(p, t - 1) :- seen%1$d(p, t), p != "a".
          """
              .formatted(i));
    }

    assertThat(refusals(rules.toString(), StartPoint.BEGINNING)).isEmpty();
  }

  /** The program of the simulator's seed 10028180, which has a constant in every column. */
  @Test
  void aRecursionMayMixConstantsWithParcelsInThreeColumns() {
    String rules =
        """
        .decl o(a: symbol, b: symbol, c: symbol) .output o
        o("a", "c", "b") :- tick(%dms, t), region(d, _), !move{at: t + 3ms}.
        o(q, p, q) :- pack{item: p}, o("a", q, "a"), p != "c".
        """;

    assertThat(refusals(rules.formatted(4), rules.formatted(3), Time.FOR_EVER)).isEmpty();
  }

  @Test
  void aCountMayUseWhatATableHasForABlindedValueOfADerivedRelation() {
    String rules =
        """
        .decl bag(item: symbol, container: symbol, at: time)
        bag(i, p, t) :- pack{at: t, item: i, container: p, depot: "d001"}.
        .decl o(p: symbol) .output o
        o(p) :- bag(i, p, t), n = count : { quota(i, k), scan{parcel: p, at: u, weight: k}, u = t + %d }.
        """;

    assertThat(refusals(rules.formatted(4), rules.formatted(2), 30)).isEmpty();
  }

  /** The value cannot be followed back to a fact, since one rule has it from none. */
  @Test
  void alsoIfAnotherRuleOfThatRelationListsAValue() {
    String rules =
        """
        .decl bag(item: symbol, container: symbol, at: time)
        bag(i, p, t) :- pack{at: t, item: i, container: p, depot: "d001"}.
        bag("a", p, t) :- pack{at: t, container: p, depot: "d001"}.
        .decl o(p: symbol) .output o
        o(p) :- bag(i, p, t), n = count : { quota(i, k), scan{parcel: p, at: u, weight: k}, u = t + %d }.
        """;

    assertThat(refusals(rules.formatted(4), rules.formatted(2), 30)).isEmpty();
  }

  /** Seed 1700133 had a run of 304 such rules, and splits made 1,647 of them. */
  @Test
  void manyRulesAreNotSplitForAConstantThatTheDepotsCanBlind() {
    var rules =
        new StringBuilder(
            """
            .decl seen, o(p: symbol, t: time) .output o
            seen("c", t) :- move{at: t}.
            seen(p, t) :- pack{item: p, at: t}, !move{parcel: p, at: t + 1}.
            o(p, t - 1) :- seen(p, t), p != "a".
            """);
    for (int i = 0; i < 100; i++) {
      rules.append("o(p, t + %d) :- seen(p, t).%n".formatted(i));
    }

    Plan plan =
        Compiler.compile(SCHEMA, new Source("p", rules.toString()), new Layout.Fleet(3))
            .orElseThrow();

    assertThat(
            plan.stages().stream()
                .flatMap(stage -> stage.strata().stream())
                .mapToInt(List::size)
                .sum())
        .as("the plan's steps")
        .isLessThan(150);
  }

  @Test
  void aSeededStateMayBeReadUnderANegation() {
    String rules =
        """
        .state held(p: symbol)
        +held(p) @ 0 :- quota(p, _).
        +held(p) @ t :- move{parcel: p, at: t}.
        -held(p) @ t :- pack{item: p, at: t}.
        .decl o(p: symbol) .output o
        o(p) :- scan{parcel: p, at: t}, !held(p) @ t + %d.
        """;

    assertThat(refusals(rules.formatted(4), rules.formatted(2), 30)).isEmpty();
  }

  /** The first lookup is joined to the fact, and the second shares a variable with it. */
  @Test
  void aCountMayLookUpTwoBlindedValues() {
    String rules =
        """
        .decl o(p: symbol) .output o
        o(p) :- pack{at: t, item: i, container: p, depot: "d001"},
                n = count : { quota(i, k), quota(p, k), scan{parcel: p, at: u, weight: k}, u = t + %d }.
        """;

    assertThat(refusals(rules.formatted(4), rules.formatted(2), 30)).isEmpty();
  }

  @Test
  void aRecursionMayHaveManyQuotientsInItsWindows() {
    String rules =
        """
        .decl scanned, r1, r2, r3(p: symbol, d: symbol, t: time, n: number, x: time) .output r1
        scanned(p, d, t, n, x) :- scan{parcel: p, depot: d, at: t, weight: n, due: x}.
        r3(p, d, t, n, m) :- scanned(p, d, t, n, _),
            m = max %d + max(min(u + %d, u - div_round(%d, k)), u) : { scanned(p, _, u, k, _), u < t + 3, t - 3 < u }.
        r3(p, d, max(min(t + div_round(%d, n), t + %d), t - 2), n, t) :- scanned(p, d, t, n, _).
        r2(p, d, t + max(div_round(3, n), 2), n, t) :- r3(p, d, t, n, _).
        r2(p, d, t, n, m) :- scanned(p, d, t, n, _), m = min u : { scanned(p, _, u, _, _), u > t }.
        r1(p, e, u, n, x) :- r1(p, _, t, n, x), r2(p, e, u, _, _), t < u,
            u <= min(bucket(t + 4 / n, n), bucket(t + div_round(3, n), 2)).
        """;

    assertThat(
            refusals(rules.formatted(1, 4, 6, 7, 2), rules.formatted(0, 1, 3, 3, 0), Time.FOR_EVER))
        .isEmpty();
  }

  /** The program of the simulator's seed 2000633. */
  @Test
  void anIntricateVersionIsPlannedSoon() {
    String rules =
        """
        .decl a(p: symbol, t: time)
        a(p, t) :- move{parcel: p, depot: "d000", next: d, at: t},
          move{parcel: p, depot: d, next: "d002", at: u}, u <= t + 1, t - 3 < u, t > 11,
          _ = count : { move{next: d, at: v}, bucket(v, 6) = bucket(t, 6),
                        !{ move{next: d, at: w}, w < u, u - 3 <= w } }.
        .decl b(d: symbol, n: number, t: time)
        b("d000", 0, bucket(t, 5)) :- pack{at: t, item: p, container: c}, c = "b",
          count : { region(d, r), a(c, t), scan{parcel: p, at: u}, u <= bucket(t - 2, 3), t - 6 <= u } != 2,
          1 < count : { quota(c, _), a(q, v), v <= t + 4, t + 2 < v }.
        .decl out(p: symbol, t: time) .output out
        out("a", bucket(t, 3)) :- t + 1 > u, b(d, _, t), move("a", _, d, u), d != "d002", t - 2 <= u.
        out(p, t) :- quota(p, _), b(_, 0, s), out(p, t), s < t,
          count : { b(_, n, u), u <= bucket(t + 3, 3), t + 1 < u, pack{at: v, item: p, container: p}, t - 1 > v } > 1.
        """;
    String next = rules.replace("u <= t + 1", "u <= t + 2").replace("v <= t + 4", "v <= t + 3");
    assertThat(refusals(next, StartPoint.BEGINNING)).isEmpty();
    StartPoint start = StartPoint.at(25);
    var source = new Source("p", next);

    assertThat(
            new CompileBudget(2 * CompileBudget.STEPS, () -> {})
                .attempt(() -> CompiledProgram.compile(SCHEMA, 3, source, start)))
        .as("a plan within two drafts")
        .isPresent();
  }

  private static List<String> refusals(String old, String next, long until) {
    for (String alone : List.of(old, next)) {
      if (!refusals(alone, StartPoint.BEGINNING).isEmpty()) {
        throw new IllegalArgumentException("refused alone: " + alone);
      }
    }
    return Stream.of(
            refusals(old, between(20, 25)),
            refusals(next, between(25, until)),
            refusalsOfCatchUp(old, next))
        .flatMap(List::stream)
        .toList();
  }

  private static StartPoint between(long start, long until) {
    return new StartPoint(start, OptionalLong.empty(), RunScope.WHOLE.endingAt(until));
  }

  private static List<String> refusalsOfCatchUp(String old, String next) {
    var source = new Source("p", next);
    var stopped =
        new VersionRules(
            Language.check(SCHEMA, new Source("p", old)).orElseThrow(), RunScope.WHOLE.tables());
    return errors(
        new CompileBudget(CompiledProgram.STEPS_FOR_A_VERSION, () -> {})
            .limit(
                source,
                () ->
                    Changes.catchUp(
                        Language.check(SCHEMA, source).orElseThrow(),
                        StartPoint.at(25),
                        List.of(new VersionRules.Stopped(stopped, 25)),
                        Time.NEVER,
                        new TableProbe(_ -> Optional.of(List.of())),
                        new Layout.Fleet(3))));
  }

  private static List<String> refusals(String text, StartPoint startPoint) {
    var source = new Source("p", text);
    return errors(
        new CompileBudget(CompiledProgram.stepsFor(startPoint), () -> {})
            .limit(source, () -> CompiledProgram.compile(SCHEMA, 3, source, startPoint)));
  }

  private static List<String> errors(Result<?> planned) {
    return planned.diagnostics().stream()
        .filter(it -> it.severity() == Diagnostic.Severity.ERROR)
        .map(Diagnostic::message)
        .toList();
  }
}
