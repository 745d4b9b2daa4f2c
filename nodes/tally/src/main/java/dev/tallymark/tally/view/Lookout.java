package dev.tallymark.tally.view;

import dev.tallymark.node.Build;
import dev.tallymark.node.Health;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.PlacedShard;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks every tally node and every twin how it is doing, for people to look at. It asks only when
 * somebody looks, asks no depot, and reports what it has when some do not reply.
 */
public final class Lookout {
  /** What this node knows without asking. */
  public interface Here {
    Health health();

    boolean hasRoom();

    /** Replies later, and only if this node has a twin of the shard. */
    void twin(Generation generation, int shard, Consumer<TwinView> reply);

    /** Whether that twin counts as a copy in every lane. */
    boolean isGood(Generation generation, int shard);

    View.Output output(Deployment program);

    /** That node has not heard from the shard for a while. */
    void missedBy(String node, int shard);

    void heard(String node, TwinCondition twin);
  }

  private enum Kind {
    ASK_NODE,
    ASK_TWIN,
    NODE,
    TWIN,
    MISSED,
    CONDITIONS,
    ASK_ROOM,
    ROOM
  }

  private record Round(long name, View view, List<Consumer<View>> askers) {}

  private static final long RETRY_MILLIS = 500;
  private static final int TRIES = 3;

  private final Host host;
  private final Catalog catalog;
  private final SiteReports sites;
  private final Here here;
  private final RoomElsewhere room;
  private @Nullable Round open;

  public Lookout(Host host, Catalog catalog, SiteReports sites, Here here) {
    this.sites = sites;
    this.host = host;
    this.catalog = catalog;
    this.here = here;
    room = new RoomElsewhere(host, () -> tellOthers(message(0, Kind.ASK_ROOM)));
    host.network().listen(Topic.VIEW, this::receive);
  }

  /** Calls back once. Those who ask while a round is open share it. */
  public void look(Consumer<View> done) {
    if (open != null) {
      open.askers.add(done);
      return;
    }
    Fleet fleet = catalog.current();
    var shards = new ArrayList<SortedMap<String, TwinView>>();
    fleet.everyShard().forEach(_ -> shards.add(new TreeMap<>()));
    var view =
        new View(
            fleet,
            new TreeMap<>(),
            new TreeMap<>(),
            shards,
            new HashMap<>(),
            sites.troubles(),
            sites.reports(),
            new HashSet<>());
    open = new Round(host.random().nextLong(), view, new ArrayList<>(List.of(done)));
    ask(open.name, TRIES);
  }

  /** See {@link RoomElsewhere#couldCarryOn}. */
  public boolean othersHaveRoom() {
    return room.couldCarryOn(catalog.current().tallies());
  }

  /** Tells the other tally nodes that this one has not heard from the shard for a while. */
  public void tellMissed(int shard) {
    tellOthers(message(0, Kind.MISSED).natural(shard));
  }

  /** Tells the other tally nodes how this one's twins are doing. */
  public void tellConditions(List<TwinCondition> twins) {
    if (!twins.isEmpty()) {
      tellOthers(message(0, Kind.CONDITIONS).list(twins, TwinCondition::write));
    }
  }

  private void tellOthers(Out message) {
    for (String node : catalog.current().tallies()) {
      if (!node.equals(host.name())) {
        send(node, message);
      }
    }
  }

  private void ask(long name, int tries) {
    Round round = open;
    if (round == null || round.name != name) {
      return;
    }
    if (tries == 0) {
      finish(round);
      return;
    }
    View view = round.view;
    for (String node : view.fleet().tallies()) {
      if (!view.nodes().containsKey(node)) {
        send(node, message(name, Kind.ASK_NODE));
      }
    }
    List<PlacedShard> placed = view.fleet().everyShard();
    for (int shard = 0; shard < placed.size(); shard++) {
      PlacedShard one = placed.get(shard);
      for (String node : one.twins()) {
        if (!view.shards().get(shard).containsKey(node)) {
          send(
              node,
              one.generation()
                  .write(message(name, Kind.ASK_TWIN).natural(shard))
                  .natural(one.number()));
        }
      }
    }
    host.clock().after(RETRY_MILLIS, () -> ask(name, tries - 1));
  }

  private void receive(String from, byte[] body) {
    if (!catalog.current().tallies().contains(from)) {
      return;
    }
    var in = new In(body);
    long name = in.fixed();
    switch (Kind.values()[below(Kind.values().length, in)]) {
      case ASK_NODE -> {
        String trouble = here.health() instanceof Health.NotServing(var reason) ? reason : "";
        send(from, message(name, Kind.NODE).text(trouble).text(Build.NAME));
      }
      case ASK_TWIN -> {
        int asked = in.index();
        Generation generation = Generation.read(in);
        int shard = in.index();
        here.twin(
            generation,
            shard,
            twin -> {
              Out reply =
                  message(name, Kind.TWIN).natural(asked).flag(here.isGood(generation, shard));
              twin.write(reply);
              send(from, reply);
            });
      }
      case NODE -> {
        String trouble = in.text();
        Health health = trouble.isEmpty() ? new Health.Serving() : new Health.NotServing(trouble);
        note(
            name,
            view -> {
              view.builds().put(from, in.text());
              view.nodes().put(from, health);
            });
      }
      case ASK_ROOM ->
          send(
              from,
              message(0, Kind.ROOM)
                  .flag(here.health() instanceof Health.Serving && here.hasRoom()));
      case ROOM -> room.heard(from, in.flag());
      case MISSED -> here.missedBy(from, below(Generation.MOST_SHARDS, in));
      case CONDITIONS -> in.list(TwinCondition::read).forEach(twin -> here.heard(from, twin));
      case TWIN ->
          note(
              name,
              view -> {
                int shard = below(view.shards().size(), in);
                if (in.flag()) {
                  view.goodTwins().add(new TwinName(shard, from));
                }
                view.shards().get(shard).put(from, TwinView.read(in));
              });
    }
  }

  private void note(long name, Consumer<View> news) {
    Round round = open;
    if (round != null && round.name == name) {
      news.accept(round.view);
      if (isWhole(round.view)) {
        finish(round);
      }
    }
  }

  private static boolean isWhole(View view) {
    List<PlacedShard> placed = view.fleet().everyShard();
    return view.nodes().keySet().containsAll(view.fleet().tallies())
        && IntStream.range(0, placed.size())
            .allMatch(
                shard -> view.shards().get(shard).keySet().containsAll(placed.get(shard).twins()));
  }

  private void finish(Round round) {
    open = null;
    for (Deployment program : round.view.fleet().programs().values()) {
      round.view.outputs().put(program.id(), here.output(program));
    }
    round.askers.forEach(asker -> asker.accept(round.view));
  }

  static int below(int limit, In in) {
    int number = in.index();
    if (number >= limit) {
      throw new In.Malformed("a number is out of range");
    }
    return number;
  }

  private static Out message(long name, Kind kind) {
    return new Out().fixed(name).natural(kind.ordinal());
  }

  private void send(String node, Out message) {
    host.network().send(node, Topic.VIEW, message.toBytes());
  }
}
