package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.node.link.RowSelection;
import dev.tallymark.oracle.Case;
import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** The depots' logs of a case, and what follows from each entry. */
final class DepotLogs {
  record Sent(int send, Tuple tuple) {}

  final Roster roster;
  private final Genesis genesis;
  private final List<List<Event>> logs = new ArrayList<>();
  private final List<List<Cut>> closes = new ArrayList<>();
  private final Map<Object, List<List<List<Sent>>>> derived = new HashMap<>();

  DepotLogs(Case subject, Genesis genesis) {
    this.genesis = genesis;
    roster = new Roster(subject.depots());
    for (String depot : roster.names()) {
      var log = new ArrayList<>(subject.history());
      log.removeIf(event -> !event.depot().equals(depot));
      for (Relation stream : genesis.schema().streams()) {
        log.add(new Event.Close(stream.name(), depot, Time.FOR_EVER));
      }
      logs.add(log);
      var cuts =
          new ArrayList<>(List.of(Cut.level(new Roster(List.of(depot)), streams(), Time.NEVER)));
      for (Event event : log) {
        cuts.add(
            event instanceof Event.Close close
                ? cuts.getLast().after(streamOf(event), depot, close.through())
                : cuts.getLast());
      }
      closes.add(cuts);
    }
  }

  int length(int depot) {
    return logs.get(depot).size();
  }

  Cut cut(int[] positions) {
    List<Cut> own =
        IntStream.range(0, positions.length)
            .mapToObj(d -> closes.get(d).get(positions[d]))
            .toList();
    long horizon = own.stream().mapToLong(Cut::horizon).max().orElseThrow();
    return new Cut(roster, streams(), horizon, (stream, depot) -> own.get(depot).through(stream));
  }

  /** All that the program's own stage sends for an entry. */
  List<Sent> own(Planned planned, int depot, int position) {
    return derived
        .computeIfAbsent("p" + planned.id(), _ -> derive(planned.setup(0)))
        .get(depot)
        .get(position);
  }

  List<Tuple> shared(Extract extract, int depot, int position) {
    List<List<List<Sent>>> all =
        derived.computeIfAbsent(
            extract.id(),
            _ ->
                derive(
                    new Engine.Setup(
                        genesis.schema(),
                        extract.form().stage(genesis.schema()),
                        genesis.statics(),
                        Time.NEVER)));
    return all.get(depot).get(position).stream().map(Sent::tuple).toList();
  }

  /** The row that an arrangement has for an entry, if it has one. */
  Optional<byte[]> row(RowOrder.Wanted wanted, int depot, int position) {
    ArrangementSpec spec = wanted.spec();
    if (!(logs.get(depot).get(position) instanceof Fact fact) || streamOf(fact) != spec.stream()) {
      return Optional.empty();
    }
    var row = new ArrayList<Object>(spec.columns().stream().map(fact.values()::get).toList());

    // These schemas have no blinded column, so a flag is the place of the fact.
    spec.flags().forEach(_ -> row.add((long) logs.get(depot).indexOf(fact)));
    long clock = (long) row.get(spec.clockIndex(genesis.schema()));
    List<RowSelection.Filter> met =
        wanted.selection().filters().stream()
            .filter(filter -> clock >= Math.max(filter.since(), wanted.since()))
            .filter(
                filter ->
                    filter.equalities().stream()
                        .allMatch(test -> fact.values().get(test.column()).equals(test.value())))
            .toList();
    List<Object> blanks = wanted.selection().blanks(genesis.schema(), spec);
    IntStream.range(0, row.size())
        .filter(at -> met.stream().allMatch(filter -> filter.unread().contains(at)))
        .forEach(at -> row.set(at, blanks.get(at)));
    return met.isEmpty() ? Optional.empty() : Optional.of(Values.encode(row));
  }

  private List<List<List<Sent>>> derive(Engine.Setup setup) {
    var all = new ArrayList<List<List<Sent>>>();
    for (int depot = 0; depot < logs.size(); depot++) {
      var byEntry = new ArrayList<List<Sent>>();
      Engine engine =
          Engines.create(setup, (send, tuple) -> byEntry.getLast().add(new Sent(send, tuple)));
      for (Event event : logs.get(depot)) {
        byEntry.add(new ArrayList<>());
        if (event instanceof Fact fact) {
          engine.fact(streamOf(fact), Values.encode(fact.values()));
        }
        engine.advance(closes.get(depot).get(byEntry.size()));
        engine.run(Long.MAX_VALUE / 2);
      }
      all.add(byEntry);
    }
    return all;
  }

  private int streams() {
    return genesis.schema().streams().size();
  }

  private int streamOf(Event event) {
    return genesis.schema().streamNumber(event.stream());
  }
}
