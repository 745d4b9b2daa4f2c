package dev.tallymark.engine.arrange;

import static dev.tallymark.engine.arrange.ArrangedRig.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.MemoryFiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Joins with different starts come at different times, run at different paces and share their
 * verdicts, while old and new rows arrive in any order. None may miss a pair with a new row.
 */
class StartedJoinsTest {
  private static final List<String> STREAMS = List.of("scan", "hold");

  private record Row(int stream, String parcel, long clock) {}

  /**
   * A scan, and then a row of this stream within so long. One with a {@code guard} has that row no
   * earlier than this, and its pairs pass through a table before they are answers.
   */
  private record Rule(int stream, long within, long guard) {
    Stage stage() {
      String text =
          """
          .decl out(p: symbol, t: time, u: time)
          .output out
          out(p, t, u) :- scan{parcel: p, at: t}, %s{parcel: p, at: u}, t < u, u <= t + %d."""
              .formatted(STREAMS.get(stream), within);
      if (guard != Time.NEVER) {
        text =
            text.replace("out(p, t, u) :-", "pair(p, t, u, 0) :- u >= %d,".formatted(guard))
                + """

                .decl pair(p: symbol, t: time, u: time, n: number)
                pair(p, t, u, 1) :- pair(p, t, u, 0).
                out(p, t, u) :- pair(p, t, u, 1).""";
      }
      return Compiler.compile(SCHEMA, new Source("p", text), new Layout.Fleet(1))
          .orElseThrow()
          .stages()
          .get(1);
    }

    boolean joins(Row first, Row second) {
      return first.stream == 0
          && second.clock >= guard
          && second.stream == stream
          && first.clock < second.clock
          && second.clock <= first.clock + within
          && first.parcel.equals(second.parcel);
    }
  }

  private record Join(Rule rule, long start, ArrangedEngine engine, Set<List<Object>> answers) {}

  private final Map<Rule, Stage> stages = new HashMap<>();
  private boolean areGuarded;

  @Test
  void noPairWithANewRowIsMissed() {
    for (int seed = 0; seed < 150; seed++) {
      play(seed, new SplittableRandom(seed));
    }
  }

  @Test
  void norOneOfAJoinWhoseRuleWantsOnlyThose() {
    areGuarded = true;
    assertThat(ArrangedReads.of(SCHEMA, new Rule(1, 40, 130).stage()))
        .isNotEmpty()
        .allMatch(read -> read.leastLatestClock() == 130);
    noPairWithANewRowIsMissed();
  }

  private void play(int seed, SplittableRandom random) {
    var limits =
        new ArrangementLimits(random.nextInt(2, 7), 20, random.nextInt(2, 9), 8, 16, 8, 64);
    var context = new ArrangementContext(new MemoryFiles(), seed, limits);
    List<Arrangement> stores =
        STREAMS.stream()
            .map(
                name -> new ArrangementSpec(SCHEMA.streamNumber(name), 0, List.of(0, 2), List.of()))
            .map(spec -> new Arrangement(SCHEMA, spec, context))
            .toList();
    var batch = new RowBatch(limits);
    var rows = new ArrayList<Row>();
    var joins = new ArrayList<Join>();
    for (int step = 0; step < 400; step++) {
      long clock = random.nextInt(12) == 0 ? random.nextInt(200) : random.nextInt(100);
      var row = new Row(random.nextInt(2), "p" + random.nextInt(120), clock);
      rows.add(row);
      stores.get(row.stream).append(Values.encode(List.of(row.parcel, clock)));
      if (random.nextInt(50) == 0) {
        joins.add(newJoin(random, stores, batch));
      }
      for (Join join : joins) {
        var _ = random.nextInt(8) == 0 && join.engine.run(random.nextInt(1, 200));
      }
    }
    for (Join join : joins) {
      while (!join.engine.run(1_000)) {}
      assertThat(wantedOf(join, rows)).as("seed " + seed).allMatch(join.answers::contains);
      join.engine.close();
    }
    assertThat(context.recentKeys).isEmpty();
  }

  private Join newJoin(SplittableRandom random, List<Arrangement> stores, RowBatch batch) {
    int stream = random.nextInt(2);
    long within = 40 + 30L * random.nextInt(3);
    long start = random.nextInt(4) == 0 ? Time.NEVER : 100 + random.nextInt(30);
    var rule = new Rule(stream, within, areGuarded ? 130 : Time.NEVER);
    Stage stage = stages.computeIfAbsent(rule, Rule::stage);
    var wiring =
        new ArrangedEngine.Wiring(
                new Engine.Setup(SCHEMA, stage, Map.of(), Time.NEVER),
                ArrangedReads.of(SCHEMA, stage),
                read ->
                    stores.get(STREAMS.indexOf(SCHEMA.streams().get(read.spec().stream()).name())))
            .startingAt(start);
    var answers = new HashSet<List<Object>>();
    Engine inner =
        Engines.create(wiring.setup(), (_, tuple) -> answers.add(Values.decode(tuple.values())));
    return new Join(
        rule, start, new ArrangedEngine(wiring, inner, batch, () -> 0, _ -> {}), answers);
  }

  private static List<List<Object>> wantedOf(Join join, List<Row> rows) {
    var wanted = new ArrayList<List<Object>>();
    for (Row second : rows.stream().filter(row -> row.clock > join.start).toList()) {
      rows.stream()
          .filter(first -> join.rule.joins(first, second))
          .forEach(first -> wanted.add(List.of(first.parcel, first.clock, second.clock)));
    }
    return wanted;
  }
}
