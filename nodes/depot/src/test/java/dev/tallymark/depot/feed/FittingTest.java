package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.analyzer.share.FindExtracts;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.analyzer.share.UnfoldedExtract;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.engine.AddedColumns;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Extractor;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.token.Blinder;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.oracle.Case;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Over random programs: a depot's whole stage, given every fact and static row, sends just what its
 * extracts and remainder send behind their guards, and the rows of its arrangements.
 */
class FittingTest {
  private static final Schema SCHEMA =
      Language.schema(new Source("schema", RandomCases.SCHEMA)).orElseThrow();
  private static final long PLENTY = 1 << 30;
  private static final int SHARDS = 2;

  @SuppressWarnings("ArrayRecordComponent")
  private record Row(int stream, byte[] values) {}

  private record Sent(int send, List<Object> values) {}

  private int rejected;
  private int sentPastAGuard;
  private int pruned;
  private int remainders;
  private int arrangedRows;
  private int unfolded;

  @Test
  void aGuardNeverRejectsAFactThatItsRulesWouldUse() {
    for (long seed = 0; seed < 600; seed++) {
      Case drawn = RandomCases.lengthy(seed);
      Compiler.compile(SCHEMA, new Source("p", drawn.program()), new Layout.Fleet(SHARDS))
          .value()
          .ifPresent(plan -> drawn.depots().forEach(depot -> check(drawn, plan, depot)));
    }
    assertThat(List.of(rejected, sentPastAGuard, pruned, remainders, arrangedRows, unfolded))
        .allMatch(count -> count > 20);
  }

  @Test
  void aGuardTestsTheOrderOfAFactsNumbersAndLeavesOverflowToTheEngine() {
    Guard late =
        guardOf("out(p) :- scan{parcel: p, at: t, due: x, weight: w}, t > x + 2, w - 1 <= 5.");
    assertThat(passes(late, 13, 10, 6)).isTrue();
    assertThat(passes(late, 12, 10, 6)).isFalse();
    assertThat(passes(late, 13, 10, 7)).isFalse();
    Guard heavy = guardOf("out(p) :- scan{parcel: p, at: t, due: x, weight: w}, w + 1 < 0.");
    assertThat(passes(heavy, 0, 0, Long.MAX_VALUE)).isTrue();
  }

  @Test
  void aGuardTestsPartsOfSymbolsAndListsThroughOtherRelations() {
    String seen =
        """
        .decl out(p: symbol, d: symbol) .output out
        .decl seen(p: symbol, d: symbol, n: number)
        seen(p, d, w + 1) :- scan{parcel: p, depot: d, weight: w}.
        seen(p, cat("d", substr(e, 1, 3)), 2) :- move{parcel: p, next: e}.
        """;
    for (String rules :
        List.of(
            "out(p, d) :- seen(p, d, 2), substr(p, 0, 1) = \"a\".",
            ".decl ours(p: symbol) ours(\"a\"). ours(\"b\"). out(p, d) :- ours(p), seen(p, d, _).")) {
      rejected = 0;
      sentPastAGuard = 0;
      Plan plan =
          Compiler.compile(SCHEMA, new Source("p", seen + rules), new Layout.Fleet(SHARDS))
              .orElseThrow();
      for (long seed = 0; seed < 10; seed++) {
        check(RandomCases.lengthyAround(seen + rules, seed), plan, "d000");
      }
      assertThat(List.of(rejected, sentPastAGuard)).as(rules).allMatch(count -> count > 0);
    }
  }

  @Test
  void aGuardWithManyComparisonsLeavesThemToTheEngine() {
    String rules =
        IntStream.range(0, 20)
            .mapToObj("out(p) :- scan{parcel: p, at: t, due: x}, t > x + %d."::formatted)
            .collect(Collectors.joining("\n"));
    assertThat(guardOf(rules).alternatives()).hasSize(1);
    assertThat(passes(guardOf(rules), 0, 10, 0)).isTrue();
  }

  @Test
  void aDepotThatCanHaveNoCandidateTakesNoWitnesses() {
    String silent =
        """
        out(p) :- scan{parcel: p, depot: d, at: t}, region(d, "north"),
                  !{ move{parcel: p, depot: d, at: u}, t < u, u <= t + 5 }.""";
    assertThat(guardOf(silent).passesNothing()).isFalse();
    assertThat(guardOf(silent.replace("north", "south")).passesNothing()).isTrue();
  }

  private static Guard guardOf(String rule) {
    var source = new Source("p", ".decl out(p: symbol) .output out\n" + rule);
    Stage stage =
        Compiler.compile(SCHEMA, source, new Layout.Fleet(SHARDS))
            .orElseThrow()
            .stages()
            .getFirst();
    var statics = new Statics(Map.of("region", encode(List.of(List.of("d000", "north")))));
    return new Fitting(stage, SCHEMA, statics, "d000").guard();
  }

  private static boolean passes(Guard guard, long at, long due, long weight) {
    var scan = new LocatedFact();
    scan.open(Values.encode(List.of("p", "d000", at, due, weight, "s")));
    return guard.passes(SCHEMA.streamNumber("scan"), scan);
  }

  private void check(Case drawn, Plan plan, String depot) {
    var statics = new HashMap<String, List<byte[]>>();
    drawn.statics().forEach((name, rows) -> statics.put(name, encode(rows)));
    List<Row> facts =
        drawn.facts().stream()
            .filter(fact -> fact.depot().equals(depot))
            .map(fact -> new Row(SCHEMA.streamNumber(fact.stream()), Values.encode(fact.values())))
            .toList();
    var expected = new HashSet<Sent>();
    run(plan.stages().getFirst(), statics, depot, facts, (n, t) -> expected.add(sent(n, t)));

    Outline outline = FindExtracts.in(plan);
    var actual = new HashSet<>(arrangedRows(plan, depot, facts));
    arrangedRows += actual.size();
    var extractor = Extractor.create(SCHEMA);
    for (Extract extract : outline.extracts()) {
      Stage written = extract.form().stage(SCHEMA);
      var fitting = new Fitting(UnfoldedExtract.of(written), SCHEMA, new Statics(statics), depot);
      unfolded += fitting.stage().equals(written) ? 0 : 1;
      var stamps = new HashSet<Long>();
      Extractor.Lens lens =
          extractor.lens(
              fitting.stage(),
              fitting.statics(),
              tuple -> {
                actual.add(sent(extract.send(), tuple));
                stamps.add(tuple.stamp());
              });
      for (Row fact : passing(fitting, facts, statics)) {
        extractor.show(fact.stream, fact.values);
        assertThat(lens.apply(PLENTY)).isTrue();
        int clock = SCHEMA.streams().get(fact.stream).indexOf(Column.Role.CLOCK);
        stamps.remove(Values.number(fact.values, clock));
        assertThat(stamps).as("stamps other than the fact's clock").isEmpty();
      }
    }
    for (Outline.Remainder left : outline.remainder().stream().toList()) {
      remainders++;
      var fitting = new Fitting(left.form().stage(SCHEMA), SCHEMA, new Statics(statics), depot);
      List<Row> passing = passing(fitting, facts, statics);
      if (!passing.isEmpty() || !fitting.needsAFact()) {
        run(
            fitting.stage(),
            fitting.statics(),
            depot,
            passing,
            (send, tuple) -> actual.add(sent(left.sends().get(send), tuple)));
      }
    }
    assertThat(actual).as(() -> depot + " in " + drawn).isEqualTo(expected);
  }

  /** What the depot sends to the arrangements of all shards. It is no part of the outline. */
  private static List<Sent> arrangedRows(Plan plan, String depot, List<Row> facts) {
    var specs = new HashMap<String, ArrangementSpec>();
    plan.stages().stream()
        .flatMap(stage -> stage.tables().stream())
        .forEach(
            table -> table.arranged().ifPresent(spec -> specs.put(table.relation().name(), spec)));
    var rows = new ArrayList<Sent>();
    var sends = plan.stages().getFirst().sends();
    for (int send = 0; send < sends.size(); send++) {
      if (specs.get(sends.get(send).relation()) instanceof ArrangementSpec spec) {
        RowProjection projection =
            new RowProjection.Pool(SCHEMA, depot).of(new RowOrder.Wanted(0, spec, Time.NEVER));
        var outgoing = new OutgoingFact(new Blinder(Optional.empty()));
        outgoing.enter(
            0,
            SCHEMA.streams().get(spec.stream()),
            AddedColumns.ofStreams(SCHEMA).get(spec.stream()));
        for (Row fact : facts) {
          if (fact.stream == spec.stream()
              && projection.selects(outgoing.open(FactBatch.of(List.of(fact.values)), 0), 0)) {
            var row = new Out();
            projection.write(outgoing, 0, row);
            rows.add(new Sent(send, Values.decode(row.toBytes())));
          }
        }
      }
    }
    return rows;
  }

  /** By the index, which must agree with the guard itself. */
  private List<Row> passing(Fitting fitting, List<Row> facts, Map<String, List<byte[]>> statics) {
    Guard guard = fitting.guard();
    var index = new GuardIndex<String>(SCHEMA.streams().size());
    List.of("gone", "first", "second").forEach(name -> index.add(guard, name));
    index.remove(guard, "gone");
    var passing = new ArrayList<Row>();
    for (Row fact : facts) {
      var found = new ArrayList<String>();
      var located = new LocatedFact();
      located.open(fact.values);
      index.find(fact.stream, located, found::add, _ -> {});
      boolean passes = guard.passes(fact.stream, located);
      assertThat(found.stream().sorted().toList())
          .isEqualTo(passes ? List.of("first", "second") : List.of());
      if (passes) {
        passing.add(fact);
      }
      if (guard.alternatives().stream()
          .anyMatch(
              one ->
                  one.stream() == fact.stream
                      && (!one.conditions().isEmpty() || one.part().isPresent()))) {
        rejected += passes ? 0 : 1;
        sentPastAGuard += passes ? 1 : 0;
      }
    }
    fitting
        .statics()
        .forEach(
            (name, rows) ->
                pruned += rows.size() < requireNonNull(statics.get(name)).size() ? 1 : 0);
    return passing;
  }

  private static void run(
      Stage stage,
      Map<String, List<byte[]>> statics,
      String depot,
      List<Row> facts,
      Engine.Sink sink) {
    Engine engine = Engines.create(new Engine.Setup(SCHEMA, stage, statics, Time.NEVER), sink);
    facts.forEach(fact -> engine.fact(fact.stream, fact.values));
    engine.advance(
        new Cut(
            new Roster(List.of(depot)),
            SCHEMA.streams().size(),
            Time.NEVER,
            (_, _) -> Time.FOR_EVER));
    assertThat(engine.run(PLENTY)).isTrue();
  }

  private static List<byte[]> encode(List<List<Object>> rows) {
    return rows.stream().map(Values::encode).toList();
  }

  private static Sent sent(int send, Tuple tuple) {
    return new Sent(send, Values.decode(tuple.values()));
  }
}
