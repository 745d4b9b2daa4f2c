package dev.tallymark.bench.eval;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.ValueFlag;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.token.Blinder;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.FlagTest;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.RowMatcher;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * What the depots would send for some extracts. Each is tried only on facts that have its constant.
 */
final class Extracted {
  private record Guard(String stream, int column, Object value) {}

  private record Sender(long extract, long since, Engine engine, List<Tuple> sent) {}

  /** What one program keeps at all the depots, and the facts that wait for it. */
  private record Remainder(Engine engine, long since, List<Encoded> facts, List<Sent> sent) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Encoded(int stream, byte[] values) {}

  private record Sent(Send send, Tuple tuple) {}

  private final Map<Long, Remainder> remainders = new HashMap<>();
  private final Map<Guard, Set<Long>> guardedRemainders = new HashMap<>();
  private final Schema schema;
  private final Map<ValueFlag, FlagTest> flagTests = new HashMap<>();
  private final Blinder blinder = new Blinder(SmallFleet.cipher());
  private final List<Sender> senders = new ArrayList<>();
  private final Map<Guard, Set<Integer>> guarded = new HashMap<>();
  private long place;

  Extracted(Genesis genesis, List<Planned> programs) {
    schema = genesis.schema();
    var extracts = new LinkedHashMap<Long, Extract>();
    programs.forEach(one -> one.extracts().forEach(extract -> extracts.put(extract.id(), extract)));
    var since = new HashMap<Long, Long>();
    programs.forEach(
        one ->
            one.extracts()
                .forEach(extract -> since.merge(extract.id(), one.program().since(), Math::min)));
    for (Extract extract : extracts.values()) {
      Stage stage = extract.form().stage(schema);
      for (Step step : stage.strata().stream().flatMap(List::stream).toList()) {
        for (Literal.Atom atom : Literals.atoms(((Step.Join) step).body())) {
          guarded.computeIfAbsent(guardOf(atom), _ -> new TreeSet<>()).add(senders.size());
        }
      }
      var sent = new ArrayList<Tuple>();
      var setup = new Engine.Setup(schema, stage, genesis.statics(), Time.NEVER);
      int[] blinded = Blinder.columnsOf(stage)[0];
      Engine engine = Engines.create(setup, (_, tuple) -> sent.add(blinder.blind(tuple, blinded)));
      senders.add(new Sender(extract.id(), requireNonNull(since.get(extract.id())), engine, sent));
    }
    programs.forEach(one -> one.outline().remainder().ifPresent(left -> add(one, left, genesis)));
  }

  private void add(Planned program, Outline.Remainder left, Genesis genesis) {
    Stage stage = left.form().stage(schema);
    stage.strata().stream()
        .flatMap(List::stream)
        .flatMap(step -> Steps.atoms(step).stream())
        .forEach(
            atom ->
                guardedRemainders
                    .computeIfAbsent(guardOf(atom), _ -> new TreeSet<>())
                    .add(program.id()));
    var sent = new ArrayList<Sent>();
    int[][] blinded = Blinder.columnsOf(stage);
    Engine engine =
        Engines.create(
            new Engine.Setup(schema, stage, genesis.statics(), program.program().since()),
            (send, tuple) ->
                sent.add(
                    new Sent(
                        program.send(0, left.sends().get(send)),
                        blinder.blind(tuple, blinded[send]))));
    remainders.put(
        program.id(), new Remainder(engine, program.program().since(), new ArrayList<>(), sent));
  }

  /** Gives a program's engine at the depots its facts so far, and returns the size of its state. */
  long runRemainder(Planned program, Cut cut, BiConsumer<Send, Tuple> receiver) {
    Remainder left = requireNonNull(remainders.get(program.id()));
    left.facts.forEach(fact -> left.engine.fact(fact.stream, fact.values));
    left.facts.clear();
    left.engine.advance(cut);
    while (!left.engine.run(Integer.MAX_VALUE)) {}
    left.sent.forEach(sent -> receiver.accept(sent.send, sent.tuple));
    left.sent.clear();
    return left.engine.stateBytes();
  }

  /** As they are on the wire, with the rows of the arrangements as one entry at that position. */
  byte[] of(List<Fact> facts, List<RowOrder.Wanted> arrangements, long position) {
    List<Out> rows = arrangements.stream().map(_ -> new Out()).toList();
    int[] counts = new int[rows.size()];
    List<RowMatcher> matchers =
        arrangements.stream().map(one -> RowMatcher.ofFacts(one.selection().filters())).toList();
    for (Fact fact : facts) {
      place++;
      List<Object> values = fact.values();
      byte[] encoded = Values.encode(values);
      int[] starts = new int[values.size() + 1];
      var _ = Values.locate(encoded, 0, encoded.length, starts);
      int stream = schema.streamNumber(fact.stream());
      byte[] blinded =
          blinder.blind(encoded, schema.streams().get(stream).columnsWith(Column.Role.BLINDED));
      long clock = (Long) values.get(schema.streams().get(stream).indexOf(Column.Role.CLOCK));
      for (int i = 0; i < counts.length; i++) {
        RowOrder.Wanted wanted = arrangements.get(i);
        if (clock >= wanted.since()
            && wanted.spec().stream() == stream
            && matchers.get(i).passes(encoded, starts, clock)) {
          project(values, blinded, wanted.spec(), rows.get(i));
          counts[i]++;
        }
      }
      for (int column = -1; column < values.size(); column++) {
        var guard = new Guard(fact.stream(), column, column < 0 ? "" : values.get(column));
        for (long program : guardedRemainders.getOrDefault(guard, Set.of())) {
          Remainder left = requireNonNull(remainders.get(program));
          if (clock >= left.since) {
            left.facts.add(new Encoded(stream, encoded));
          }
        }
        for (int sender : guarded.getOrDefault(guard, Set.of())) {
          if (clock >= senders.get(sender).since) {
            senders.get(sender).engine.fact(stream, encoded);
          }
        }
      }
    }
    var out = new Out();
    for (int i = 0; i < counts.length; i++) {
      new Item.Rows(arrangements.get(i).id(), position, 0, counts[i], rows.get(i).toBytes())
          .write(out);
    }
    for (Sender sender : senders) {
      sender.engine.run(Long.MAX_VALUE / 2);
      if (!sender.sent.isEmpty()) {
        new Item.Shared(sender.extract, sender.sent).write(out);
        sender.sent.clear();
      }
    }
    return out.toBytes();
  }

  private void project(List<Object> values, byte[] encoded, ArrangementSpec spec, Out out) {
    for (int column : spec.columns()) {
      int from = Values.offset(encoded, column);
      out.raw(encoded, from, Values.offset(encoded, column + 1) - from);
    }
    for (ValueFlag flag : spec.flags()) {
      if (flag.equals(ValueFlag.placeIn(schema.streams().get(spec.stream())))) {
        Values.writeNumber(out, place);
        continue;
      }
      byte[] utf8 = ((String) values.get(flag.column())).getBytes(UTF_8);
      Values.writeNumber(
          out, flagTests.computeIfAbsent(flag, FlagTest::new).holds(utf8, 0, utf8.length) ? 1 : 0);
    }
  }

  private static Guard guardOf(Literal.Atom atom) {
    for (int column = 0; column < atom.arguments().size(); column++) {
      if (atom.arguments().get(column) instanceof Term.Symbol(String value)) {
        return new Guard(atom.relation(), column, value);
      }
    }
    return new Guard(atom.relation(), -1, "");
  }
}
