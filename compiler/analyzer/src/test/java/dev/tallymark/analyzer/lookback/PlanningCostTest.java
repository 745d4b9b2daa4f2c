package dev.tallymark.analyzer.lookback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PlanningCostTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock)
      .stream move(parcel: symbol blinded, depot: symbol owner, next: symbol, at: time clock)
      .stream pack(at: time clock, item: symbol blinded, container: symbol blinded, depot: symbol owner)
      .static region(depot: symbol, name: symbol)
      .static quota(parcel: symbol, most: number)
      """;

  /** Of the simulator's seed 2000633. Its buckets of unlike widths lie within one another. */
  private static final String PROGRAM =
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

  @Test
  void theRoomsCasesWithAStartFitTheBudgetOfADraft() {
    Path room = Path.of(System.getProperty("tallymark.home"), "examples", "carrier", "room");
    String alert = Analyzed.read(room.resolve("alert.dl")).text().replace(".output alert", "");
    String cases = Analyzed.read(room.resolve("cases.dl")).text();
    var source = new Source("cases.dl", alert + cases.replaceAll("\\.import alert|alert\\.", ""));
    Schema schema = Language.schema(Analyzed.read(room.resolve("schema.dl"))).orElseThrow();
    long start = 1_800_000_000_000L;

    Compiler.Compiled compiled =
        new CompileBudget()
            .limit(
                source,
                () -> Compiler.compile(schema, source, new Layout.Fleet(2), StartPoint.at(start)))
            .orElseThrow();

    assertThat(start - compiled.lookBack().earliest()).isLessThan(30 * 86_400_000L);
  }

  @Test
  void aVersionBetweenTwoTablesFitsItsBudget() {
    var schema =
        new Source(
            "schema.dl",
            """
            .stream a(k: symbol, d: symbol owner, t: time clock, v: number, s: symbol)
            .stream b(k: symbol, d: symbol owner, t: time clock, v: number)
            .static lim(s: symbol, w: number)
            """);
    var source =
        new Source(
            "program.dl",
            """
            .decl o(k: symbol, d: symbol, t: time, v: number) .output o
            o(k, d, t3, v3) :- a{k: k, d: d, t: t, v: v, s: s}, substr(k, 1, 1) = "2", lim(s, _),
              _ = max v1 : { a{k: k, d: d, t: t1, v: v1}, v1 < 3, t < t1, t1 <= t + v * 3000, t1 <= t + 20000 },
              b{k: k, t: t2, v: 3}, t2 < t,
              a{k: k, d: "d000", t: t3, v: v3, s: s3}, s3 != "z", t < t3, t3 <= t + v * 3000.
            """);
    var scope =
        new RunScope(60_000, new TreeMap<>(Map.of("lim", "lim@%016x".formatted(3))), List.of());
    var start = new StartPoint(37_000, OptionalLong.empty(), scope);
    Schema checked = Language.schema(schema).orElseThrow();

    Result<Compiler.Compiled> planned =
        new CompileBudget(3 * CompileBudget.STEPS, () -> {})
            .limit(source, () -> Compiler.compile(checked, source, new Layout.Fleet(1), start));

    assertThat(planned.value()).isPresent();
  }

  @Test
  void aThresholdWithAStartJoinsNoFactWithAnother() {
    Schema schema = Language.schema(new Source("schema.dl", SCHEMA)).orElseThrow();
    var source =
        new Source(
            "program.dl",
            """
            .decl busy(next: symbol, window: time) .output busy
            busy(r, w) :- move{next: r, at: t}, w = hop(t, 6h, 3h),
                          count : { move{next: r, at: u}, w <= u, u < w + 6h } >= 4.
            """);
    Compiler.Compiled run =
        Compiler.compile(schema, source, new Layout.Fleet(2), StartPoint.at(1L << 40))
            .orElseThrow();
    assertThat(run.analysis().program().rules())
        .allSatisfy(
            rule ->
                assertThat(rule.body())
                    .filteredOn(
                        one -> one instanceof Literal.Atom atom && atom.relation().equals("move"))
                    .hasSize(1));
  }

  @Test
  void aProofIsNotPaidForAgainInEachPlacementThatIsTried() {
    Schema schema = Language.schema(new Source("schema.dl", SCHEMA)).orElseThrow();
    var source = new Source("program.dl", PROGRAM);
    var budget = new CompileBudget();

    budget.limit(source, () -> Compiler.compile(schema, source, new Layout.Fleet(1))).orElseThrow();

    assertThat(budget.spent()).isLessThan(CompileBudget.STEPS / 8);
  }
}
