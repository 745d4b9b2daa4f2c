package dev.tallymark.analyzer.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In a rolling upgrade, an old tally node must not run a plan that it would take otherwise. */
class EarlierBuildsTest {
  /** The fields that the builds before this one know. */
  record EarlierPlan(
      Schema schema,
      List<Stage> stages,
      List<Relation> outputs,
      List<String> streams,
      boolean ticks) {}

  private static final String STILL =
      """
      .decl still(parcel: symbol, next: symbol, at: time)
      still(p, n, t) :- dispatch{parcel: p, next: n, at: t},
                        !{ region(d, %s), scan{parcel: p, depot: d, at: u}, t < u, u <= t + 1h }.
      .decl out(next: symbol, n: number) .output out
      out(n, k) :- dispatch{next: n, at: t}, k = count : { still(_, n, t) }.
      """;

  private static final String IDLE =
      """
      .decl line(route: symbol, n: number)
      line("none", n) :- n = range(0, 3).
      .decl idle(route: symbol, n: number, minute: time)
      idle(r, n, w) :- line(r, n), tick(1m, w),
                       !{ %s scan{route: r, depot: d, at: t}, bucket(t, 1m) = w }.
      .decl idlers(minute: time, n: number) .output idlers
      idlers(w, k) :- w = range(0, 9) * 1m, k = count : { idle("none", _, w) }.
      """;

  /** If the table is empty, it would count before the new nodes have sent what it counts. */
  @Test
  void itCannotReadAPlanThatWaitsForAWholeTable() {
    assertThat(isReadByAnEarlierBuild(STILL.formatted("_"))).isFalse();
    assertThat(isReadByAnEarlierBuild(STILL.formatted("\"north\""))).isTrue();
  }

  /** The new nodes would count on ticks that it has not made. */
  @Test
  void norOneThatPassesOnTheTicksOfAGroup() {
    assertThat(isReadByAnEarlierBuild(IDLE.formatted("route_stop(r, d),"))).isFalse();
    assertThat(isReadByAnEarlierBuild(IDLE.formatted("d = \"d000\","))).isTrue();
  }

  record PlanOfFormats9(
      Schema schema,
      List<Stage> stages,
      List<Relation> outputs,
      List<String> streams,
      boolean ticks,
      boolean emptyGroups,
      boolean lastValues,
      boolean earlyMinima,
      boolean moreEarlyMinima,
      boolean earlyMinimaOfAnySpan) {}

  @Test
  void aPlanThatStatesItsPlannersWaitsIsStillRead() {
    Plan plan =
        Compiler.compile(
                Analyzed.SCHEMA, new Source("rules", STILL.formatted("_")), new Layout.Fleet(2))
            .orElseThrow();
    var old =
        new PlanOfFormats9(
            plan.schema(),
            plan.stages(),
            plan.outputs(),
            plan.streams(),
            plan.ticks(),
            plan.emptyGroups(),
            true,
            true,
            true,
            true);
    Out out = new Out().natural(PlanCodec.VERSION);
    ValueCodecs.of(PlanOfFormats9.class).write(old, out, new ValueCodec.Context(plan.schema()));

    assertThat(PlanCodec.encode(PlanCodec.decode(out.toBytes(), plan.schema())))
        .isEqualTo(PlanCodec.encode(plan));
  }

  private static boolean isReadByAnEarlierBuild(String rules) {
    Plan plan =
        Compiler.compile(
                Analyzed.SCHEMA,
                new Source("rules", rules),
                new Layout.Fleet(2),
                StartPoint.BEGINNING)
            .orElseThrow()
            .plan();
    var in = new In(PlanCodec.encode(plan));
    assertThat(in.natural()).isEqualTo(PlanCodec.VERSION);
    try {
      return ValueCodecs.of(EarlierPlan.class).read(in, new ValueCodec.Context(Analyzed.SCHEMA))
          instanceof EarlierPlan;
    } catch (In.Malformed _) {
      return false;
    }
  }
}
