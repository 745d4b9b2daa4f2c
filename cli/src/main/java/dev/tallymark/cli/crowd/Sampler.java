package dev.tallymark.cli.crowd;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Does the depots' share of the programs, cheaply: `missing` sees every fact, and each other
 * program a fixed share of the parcels. So a program brings the same load, whatever runs beside it.
 */
final class Sampler {
  /** A new program sees no fact for so many closes, by when every twin has ordered it. */
  private static final int CLOSES_UNSEEN = 3;

  private record Part(Planned planned, Engine engine, long fromClose) {}

  private final Genesis genesis;
  private final Traffic traffic;
  private final Roster roster;
  private final List<Part> whole = new CopyOnWriteArrayList<>();
  private final List<List<Part>> byLot = new ArrayList<>();
  private final AtomicLong closes = new AtomicLong();
  private long closed = Time.NEVER;
  private Map<Integer, List<List<Item.Derived>>> byDepot = new TreeMap<>();
  private int owner = -1;

  /** Each program but the first sees one parcel in {@code lots}. */
  Sampler(Genesis genesis, Traffic traffic, int lots) {
    this.genesis = genesis;
    this.traffic = traffic;
    roster = new Roster(genesis.fleet().sites().keySet());
    IntStream.range(0, lots).forEach(_ -> byLot.add(new CopyOnWriteArrayList<>()));
  }

  /** From any thread. */
  void add(Deployment program) {
    Planned planned = Planned.of(program, genesis);
    Engine engine =
        Engines.create(
            planned.setup(0),
            (send, tuple) ->
                planned.route(
                    planned.send(0, send),
                    tuple,
                    shard ->
                        byDepot
                            .computeIfAbsent(senderOf(tuple), _ -> empty())
                            .get(shard)
                            .add(new Item.Derived(program.id(), 0, send, tuple))));
    (whole.isEmpty() ? whole : byLot.get((int) (program.id() % byLot.size())))
        .add(new Part(planned, engine, closes.get() + CLOSES_UNSEEN));
  }

  void remove(String name) {
    byLot.forEach(lot -> lot.removeIf(part -> part.planned.program().name().equals(name)));
  }

  /** The tuples, by depot and shard, of the uploads until this time. */
  Map<Integer, List<List<Item.Derived>>> until(long time) {
    traffic.until(time, upload -> upload.facts().forEach(this::give));
    return take();
  }

  /** The tuples that a close brings. */
  Map<Integer, List<List<Item.Derived>>> close(long through) {
    owner = -1;
    Cut cut = Cut.level(roster, genesis.schema().streams().size(), through);
    for (Part part :
        Stream.concat(Stream.of(whole), byLot.stream()).flatMap(List::stream).toList()) {
      if (hasBegun(part) && part.engine.run(Integer.MAX_VALUE) && part.engine.awaits(cut)) {
        part.engine.advance(cut);
        part.engine.run(Integer.MAX_VALUE);
      }
    }
    Map<Integer, List<List<Item.Derived>>> derived = take();
    closed = through;
    closes.incrementAndGet();
    return derived;
  }

  private boolean hasBegun(Part part) {
    return closes.get() >= part.fromClose;
  }

  /** A twin relies on a tuple's coming before the seal of its own depot. */
  private int senderOf(Tuple tuple) {
    return owner >= 0
        ? owner
        : Values.decode(tuple.values()).stream()
            .mapToInt(value -> value instanceof String name ? roster.indexOf(name) : -1)
            .filter(depot -> depot >= 0)
            .findFirst()
            .orElse(0);
  }

  private void give(Fact fact) {
    owner = roster.indexOf(fact.depot());
    int stream = genesis.schema().streamNumber(fact.stream());
    byte[] values = Values.encode(fact.values());
    int lot = Math.floorMod(fact.values().getFirst().hashCode(), byLot.size());
    for (List<Part> parts : List.of(whole, byLot.get(lot))) {
      for (Part part : parts) {
        if (hasBegun(part)) {
          part.engine.fact(stream, values);
          part.engine.run(Integer.MAX_VALUE);
        }
      }
    }
  }

  private Map<Integer, List<List<Item.Derived>>> take() {
    Map<Integer, List<List<Item.Derived>>> taken = byDepot;
    byDepot = new TreeMap<>();
    // What follows from static relations alone is older than the closes that were made meanwhile.
    taken.values().stream()
        .flatMap(List::stream)
        .forEach(items -> items.removeIf(item -> item.tuple().stamp() <= closed));
    return taken;
  }

  private List<List<Item.Derived>> empty() {
    return genesis.fleet().shards().stream()
        .<List<Item.Derived>>map(_ -> new ArrayList<>())
        .toList();
  }
}
