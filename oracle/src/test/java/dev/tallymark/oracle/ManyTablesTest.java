package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.Predecessor;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Earlier tables that share one copy of the rules hand over just what a copy for each does. */
class ManyTablesTest {
  private static final int TABLES = 9;
  private static final int SEEDS = 25;
  private static final long START = 10;
  private static final Layout.Fleet LAYOUT = new Layout.Fleet(2);
  private static final Schema SCHEMA =
      Language.schema(new Source("schema.dl", RandomCases.SCHEMA)).orElseThrow();

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        .decl o(parcel: symbol, at: time) .output o
        o(p, t) :- scan{parcel: p, at: t}, quota(p, w), !{ move{parcel: p, at: u}, u = t + w * 4 }.
        """,
        """
        .decl o(parcel: symbol, half: time) .output o
        .decl listed(depot: symbol)
        .decl late(parcel: symbol, at: time)
        listed(d) :- region(d, _).
        late(p, t) :- scan{parcel: p, depot: d, at: t}, quota(_, w), !listed(d),
            count : { move{parcel: p, next: e, at: u}, listed(e), t < u, u <= t + w * 4 } < 2.
        o(p, t / 2) :- late(p, t).
        """
      })
  void theSameRowsAreHandedOver(String program) {
    Plan alone = plan(program, List.of());
    Plan shared = plan(program, predecessors(""));
    // A predecessor that spells its source out is not known to have the same rules.
    Plan copied = plan(program, predecessors(program));
    assertThat(PlanCodec.encode(shared).length).isLessThan(PlanCodec.encode(copied).length / 2);

    int withHandover = 0;
    for (long seed = 0; seed < SEEDS; seed++) {
      Case subject = withTables(RandomCases.around(program, seed), seed);
      Set<Row> expected = answers(subject, copied, seed);
      assertThat(answers(subject, shared, seed)).as("seed %d", seed).isEqualTo(expected);
      withHandover += answers(subject, alone, seed).equals(expected) ? 0 : 1;
    }
    assertThat(withHandover).isPositive();
  }

  @Test
  void theyKeepACopyEachIfBlindedValuesCannotBeLookedUpInASharedOne() {
    Schema blinded =
        Language.schema(new Source("schema.dl", RandomCases.BLINDED_SCHEMA)).orElseThrow();
    String program =
        """
        .decl o(parcel: symbol) .output o
        o(p) :- scan{parcel: p, depot: d, at: t, due: x}, quota(_, w), !quota(p, _),
            count : { move{parcel: p, depot: e, at: u}, t < u, u <= x + w } < 2.
        """;

    var source = new Source("program.dl", program);
    assertThat(Compiler.compile(blinded, source, LAYOUT, startAfter(predecessors(""))).value())
        .isPresent();
  }

  private static List<Predecessor> predecessors(String source) {
    var all = new ArrayList<Predecessor>();
    for (int table = TABLES - 1; table >= 0; table--) {
      all.add(new Predecessor(source, 0, namesOf(table), table + 1));
    }
    return all;
  }

  private static SortedMap<String, String> namesOf(int table) {
    return RunScope.byRelation(
        table == 0
            ? List.of()
            : SCHEMA.statics().stream().map(one -> RunScope.tableName(one.name(), table)).toList());
  }

  private static Case withTables(Case drawn, long seed) {
    var statics = new TreeMap<>(drawn.statics());
    for (int table = 1; table <= TABLES; table++) {
      Map<String, String> names = namesOf(table);
      RandomCases.around(drawn.program(), seed * 100 + table)
          .statics()
          .forEach((relation, rows) -> statics.put(names.get(relation), rows));
    }
    return new Case(drawn.schema(), statics, drawn.depots(), drawn.program(), 0, drawn.history());
  }

  private static StartPoint startAfter(List<Predecessor> predecessors) {
    var scope = new RunScope(Time.FOR_EVER, namesOf(TABLES), List.of(), predecessors);
    return new StartPoint(START, OptionalLong.empty(), scope).ofVersionFrom(TABLES);
  }

  private static Plan plan(String program, List<Predecessor> predecessors) {
    StartPoint start = startAfter(predecessors);
    return Compiler.compile(SCHEMA, new Source("program.dl", program), LAYOUT, start)
        .orElseThrow()
        .plan();
  }

  private static Set<Row> answers(Case subject, Plan plan, long seed) {
    var kept = new LinkedHashSet<Row>();
    Consumer<Answer> keep =
        answer -> {
          if (answer.stamp() > START) {
            kept.add(answer.row());
          }
        };
    Runner runner = new Fleet(subject, plan, LAYOUT.shards(), new SplittableRandom(seed), keep);
    runner.announce();
    subject.history().forEach(runner::take);
    for (Relation stream : SCHEMA.streams()) {
      subject.depots().forEach(d -> runner.take(new Event.Close(stream.name(), d, Event.FOR_EVER)));
    }
    runner.settle();
    return kept;
  }
}
