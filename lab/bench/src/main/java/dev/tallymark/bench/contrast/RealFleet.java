package dev.tallymark.bench.contrast;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.TallyNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The production nodes in a simulated world, with a client at each depot and subscribers. */
final class RealFleet implements Script.Audience {
  private static final long RETRY_MILLIS = 50;
  private static final long PATIENCE_MILLIS = 900_000;
  private static final int SUBSCRIBED_NODES = 2;

  private final World world;
  private final Setting setting;
  private final FakeCatalog catalog;
  private final List<Machine<TallyNode>> tallies = new ArrayList<>();
  private final Map<String, Client> clients = new TreeMap<>();
  private final Map<String, Long> progress = new TreeMap<>();

  /** {@code wiring} may put something between a node and the world. */
  RealFleet(World world, Setting setting, UnaryOperator<Host> wiring) {
    this.world = world;
    this.setting = setting;
    Genesis genesis = setting.genesis();
    catalog = new FakeCatalog(world, genesis);
    for (Site site : genesis.fleet().sites().values()) {
      List<Machine<DepotNode>> members =
          site.nodes().stream()
              .map(
                  name ->
                      world.start(
                          name,
                          host ->
                              new DepotNode(
                                  wiring.apply(host),
                                  genesis,
                                  catalog.at(host),
                                  SmallFleet.cipher())))
              .toList();
      clients.put(site.depot(), new Client(members.getFirst()));
    }
    for (String name : genesis.fleet().tallies()) {
      tallies.add(
          world.start(name, host -> new TallyNode(wiring.apply(host), genesis, catalog.at(host))));
    }
  }

  /** Adds a program, before the script starts, and subscribes to it. */
  Arrivals deploy(Source program) {
    catalog.apply(new Change.AddProgram(program.name(), program.text(), 0, true));
    world.run(500);
    Deployment deployment = requireNonNull(catalog.fleet().programs().get(program.name()));
    var arrivals = new Arrivals();
    progress.put(program.name(), Time.NEVER);
    tallies.stream()
        .limit(SUBSCRIBED_NODES)
        .forEach(node -> new Reader(node, deployment, arrivals).read());
    return arrivals;
  }

  /** Plays the script, and goes on until every program has reached the last close. */
  void play() {
    setting.script().schedule(world, this);
    int last = setting.script().seconds();
    world.run(Script.momentOf(last) - world.now());
    boolean finished =
        world.runUntil(
            () -> Collections.min(progress.values()) >= Script.through(last), PATIENCE_MILLIS);
    Invariant.check(finished, "every program reaches the last close");
  }

  @Override
  public void upload(Script.Upload upload) {
    requireNonNull(clients.get(upload.depot()))
        .ask(
            (depot, done) ->
                depot.append(
                    upload.stream(setting.genesis().schema()), upload.rows(), false, done));
  }

  @Override
  public void close(String name, long through) {
    List<Integer> streams =
        IntStream.range(0, setting.genesis().schema().streams().size()).boxed().toList();
    requireNonNull(clients.get(name)).ask((depot, done) -> depot.close(through, streams, done));
  }

  /** Makes one call at a time, each until it succeeds. */
  private final class Client {
    private final Machine<DepotNode> owner;
    private final ArrayDeque<BiConsumer<Depot, Consumer<Depot.Reply>>> calls = new ArrayDeque<>();

    Client(Machine<DepotNode> owner) {
      this.owner = owner;
    }

    void ask(BiConsumer<Depot, Consumer<Depot.Reply>> call) {
      calls.add(call);
      if (calls.size() == 1) {
        callAfter(0);
      }
    }

    private void callAfter(long millis) {
      world.after(millis, () -> owner.call(node -> calls.element().accept(node, this::replied)));
    }

    private void replied(Depot.Reply reply) {
      switch (reply) {
        case Depot.Acked _, Depot.Closed _, Depot.ClockState _, Depot.ClosedAheadReply _ -> {
          calls.remove();
          if (!calls.isEmpty()) {
            callAfter(0);
          }
        }
        case Depot.Overloaded _, Depot.Unavailable _ -> callAfter(RETRY_MILLIS);
        case Depot.Late _,
            Depot.Conflict _,
            Depot.Expired _,
            Depot.FarAhead _,
            Depot.Refused _,
            Depot.Sources _,
            Depot.SnapshotReply _,
            Depot.BehindSource _ ->
            throw new IllegalStateException("the script was refused: " + reply);
      }
    }
  }

  private final class Reader {
    private final Machine<TallyNode> node;
    private final String program;
    private final Arrivals arrivals;
    private final Tally.Subscription subscription;

    Reader(Machine<TallyNode> node, Deployment deployment, Arrivals arrivals) {
      this.node = node;
      this.arrivals = arrivals;
      program = deployment.name();
      subscription = node.node().subscribe(deployment, Optional.empty(), this::read);
    }

    void read() {
      world.after(
          0,
          () ->
              node.call(
                  _ -> {
                    List<Tally.Event> events = subscription.poll(Integer.MAX_VALUE);
                    events.forEach(this::note);
                    if (!events.isEmpty()) {
                      read();
                    }
                  }));
    }

    private void note(Tally.Event event) {
      switch (event) {
        case Tally.Answer answer -> arrivals.add(answer.values(), answer.need(), world.now());
        case Tally.Status _, Tally.Expired _ -> {}
        case Tally.Progress(long through, _, _) -> progress.merge(program, through, Math::max);
      }
    }
  }
}
