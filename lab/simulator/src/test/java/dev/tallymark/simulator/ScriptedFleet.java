package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.catalog.Catalogs;
import dev.tallymark.depot.Depot;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.token.TokenCipher;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Host;
import dev.tallymark.node.Network;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.node.link.LinkText;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.TallyNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** A small Northgate fleet of production nodes, for tests that spell out one execution. */
final class ScriptedFleet {
  static final long HOUR = 3_600_000;

  /** Decided at each depot, so an answer reaches a twin ahead of the seal that it needs. */
  static final String QUIET =
      """
      .decl quiet(parcel: symbol)
      .output quiet
      quiet(p) :- scan{parcel: p, depot: d, at: t},
                  !{ scan{parcel: p, depot: d, at: u}, t < u, u <= t + 1h }.
      """;

  private static final Path NORTHGATE =
      Path.of(System.getProperty("tallymark.home"), "examples", "northgate");

  /** Nothing is blinded, so that tests can read the wire and compute from parcel numbers. */
  static final Schema SCHEMA =
      Language.schema(new Source("schema.dl", read("schema.dl").replace(" blinded,", ",")))
          .orElseThrow();

  private static final long PATIENCE_MILLIS = 60_000;

  final World world;
  final FakeCatalog catalog;
  final BusyThreads busyThreads = new BusyThreads();

  /** Each other tally node has a machine of its own. */
  final List<String> onOneMachine = new ArrayList<>();

  /** The tally nodes that start as on a new machine. */
  final Set<String> moved = new HashSet<>();

  private final boolean realCatalog;
  private final Map<String, Catalog> catalogs = new TreeMap<>();
  private final Genesis genesis;
  private final ToLongFunction<String> tallyHeapBytes;
  private final Map<String, Machine<DepotNode>> members = new TreeMap<>();
  private final Map<String, Machine<TallyNode>> tallies = new TreeMap<>();
  private final Map<String, Optional<TokenCipher>> keys = new TreeMap<>();
  private final Map<String, Network> networks = new TreeMap<>();

  private long wallOffset;

  private Catalog watchedCatalogAt(Host host) {
    Catalog own = catalogAt(host);
    own.watch(this::keepUpWithTheOnlyDepot);
    return own;
  }

  /** Every depot is a stop of route {@code r}. */
  ScriptedFleet(int depots, int tallyNodes, int shards) {
    this(depots, tallyNodes, shards, Quotas.DEFAULT, _ -> 1 << 30);
  }

  ScriptedFleet(
      int depots,
      int tallyNodes,
      int shards,
      Quotas quotas,
      ToLongFunction<String> tallyHeapBytes) {
    this(1, depots, tallyNodes, shards, quotas, tallyHeapBytes, false);
  }

  private ScriptedFleet(
      long seed,
      int depots,
      int tallyNodes,
      int shards,
      Quotas quotas,
      ToLongFunction<String> tallyHeapBytes,
      boolean realCatalog) {
    this(SCHEMA, seed, depots, tallyNodes, shards, quotas, tallyHeapBytes, realCatalog);
  }

  private ScriptedFleet(
      Schema schema,
      long seed,
      int depots,
      int tallyNodes,
      int shards,
      Quotas quotas,
      ToLongFunction<String> tallyHeapBytes,
      boolean realCatalog) {
    world = new World(seed);
    this.realCatalog = realCatalog;
    this.tallyHeapBytes = tallyHeapBytes;
    Fleet fleet = SmallFleet.genesis(schema, depots, 0, tallyNodes, shards).fleet();
    List<byte[]> stops =
        fleet.sites().keySet().stream().map(depot -> Values.encode(List.of("r", depot))).toList();
    genesis =
        new Genesis(
            schema,
            Map.of("route_stop", stops, "region", List.of()),
            OptionalLong.empty(),
            fleet,
            quotas);
    catalog = new FakeCatalog(world, genesis);
    fleet.sites().keySet().forEach(this::startDepot);
    fleet.tallies().forEach(name -> tallies.put(name, world.start(name, this::bootTally)));
    settle();
  }

  /** It is changed through {@link #propose}, and {@link #catalog} is idle. */
  static ScriptedFleet withRealCatalog(int depots, int tallyNodes) {
    return new ScriptedFleet(1, depots, tallyNodes, 1, Quotas.DEFAULT, _ -> 1 << 30, true);
  }

  /** Its scans must have the columns of the example's. */
  static ScriptedFleet withSchema(Schema schema, int depots, int tallyNodes) {
    return new ScriptedFleet(schema, 1, depots, tallyNodes, 1, Quotas.DEFAULT, _ -> 1 << 30, false);
  }

  /** Parcel numbers are blinded, as the example's schema says. */
  static ScriptedFleet blinded(int depots, int tallyNodes, int shards) {
    Schema schema = Language.schema(new Source("schema.dl", read("schema.dl"))).orElseThrow();
    return new ScriptedFleet(
        schema, 1, depots, tallyNodes, shards, Quotas.DEFAULT, _ -> 1 << 30, false);
  }

  static ScriptedFleet seeded(Schema schema, long seed, int depots, int tallyNodes, int shards) {
    return new ScriptedFleet(
        schema, seed, depots, tallyNodes, shards, Quotas.DEFAULT, _ -> 1 << 30, false);
  }

  /** Restarts a depot's node with another blinding key, or with none. */
  void restartWithKey(String node, Optional<TokenCipher> key) {
    keys.put(node, key);
    member(node).crash();
    member(node).start();
    settle();
  }

  static ScriptedFleet seeded(long seed, int depots, int tallyNodes, int shards) {
    return new ScriptedFleet(seed, depots, tallyNodes, shards, Quotas.DEFAULT, _ -> 1 << 30, false);
  }

  /** At the first tally node, whose copy it gives back. */
  Fleet propose(Change change) {
    var outcomes = new ArrayList<Catalog.Outcome>();
    tally("t0").call(_ -> requireNonNull(catalogs.get("t0")).propose(change, outcomes::add));
    settle();
    assertThat(outcomes).containsExactly(Catalog.Outcome.CHANGED);
    return requireNonNull(catalogs.get("t0")).current();
  }

  Catalog catalogOf(String node) {
    return requireNonNull(catalogs.get(node));
  }

  Genesis genesis() {
    return genesis;
  }

  static String example(String program) {
    return read("programs/" + program + ".dl");
  }

  /**
   * It has the answers of {@code missing}. Its tests of a private column keep it from reading an
   * arrangement, so the depots send it extracts and its engine keeps them.
   */
  static String unarrangedMissing() {
    return example("missing")
        .replace("status: s},", "status: s, signer: n}, n != \"nobody\",")
        .replace("at: u},", "at: u, signer: m}, m != \"nobody\",");
  }

  static List<String> site(String depot) {
    return SmallFleet.nodes(depot, 0);
  }

  void startDepot(String depot) {
    site(depot).forEach(this::startDepotNode);
  }

  void startDepotNode(String name) {
    members.put(
        name,
        world.start(
            name,
            host ->
                new DepotNode(
                    host,
                    genesis.atRevision(0),
                    watchedCatalogAt(host),
                    keys.getOrDefault(name, SmallFleet.cipher()))));
  }

  void startTally(String name) {
    tallies.put(name, world.start(name, this::bootTally));
  }

  Machine<TallyNode> tally(String name) {
    return requireNonNull(tallies.get(name));
  }

  void wipeAndStart(String name) {
    tally(name).wipe();
    tally(name).start();
  }

  Machine<DepotNode> member(String name) {
    return requireNonNull(members.get(name));
  }

  /** Its data still gets through. Running the result mends this. */
  Runnable loseSeals(String depot) {
    return world
        .network()
        .lose(
            message ->
                site(depot).contains(message.from())
                    && LinkText.isSeal(message.topic(), message.body()));
  }

  /** A copy of a tally node's message turns up. */
  void repeat(Envelope message) {
    requireNonNull(networks.get(message.from()))
        .send(message.to(), message.topic(), message.body());
  }

  Deployment deploy(String name, String source) {
    catalog.apply(new Change.AddProgram(name, source, 0, true));
    settle();
    return requireNonNull(catalog.fleet().programs().get(name));
  }

  /** A scan on route {@code r} that was due at time 0. */
  void scan(String parcel, String depot, long at, String status) {
    scans(List.of(parcel), depot, at, status);
  }

  void scans(List<String> parcels, String depot, long at, String status) {
    dueScans(parcels, depot, at, status, 0);
  }

  /** Scans that are due at a time. */
  void dueScans(List<String> parcels, String depot, long at, String status, long due) {
    List<byte[]> rows =
        parcels.stream()
            .map(parcel -> Values.encode(List.of(parcel, depot, at, "r", status, due, "a signer")))
            .toList();
    call(depot, (node, done) -> node.append(0, rows, false, done), Depot.Acked.class);
  }

  /** The depot keeps it as a late fact. */
  void lateScan(String parcel, String depot, long at, String status) {
    byte[] row = Values.encode(List.of(parcel, depot, at, "r", status, 0L, "a signer"));
    call(depot, (node, done) -> node.append(0, List.of(row), true, done), Depot.Acked.class);
  }

  void pack(String item, String container, String depot, long at) {
    var rows = List.of(Values.encode(List.of(item, container, depot, at)));
    int packed = SCHEMA.streamNumber("packed");
    call(depot, (node, done) -> node.append(packed, rows, false, done), Depot.Acked.class);
  }

  void signedScan(String parcel, String depot, long at, String signer) {
    var rows = List.of(Values.encode(List.of(parcel, depot, at, "r", "arrive", 0L, signer)));
    call(depot, (node, done) -> node.append(0, rows, false, done), Depot.Acked.class);
  }

  void close(long through, String... depots) {
    List<Integer> streams = IntStream.range(0, SCHEMA.streams().size()).boxed().toList();
    for (String depot : depots) {
      call(depot, (node, done) -> node.close(through, streams, done), Depot.Closed.class);
    }
  }

  void closeOneStream(String stream, long through, String depot) {
    List<Integer> streams = List.of(SCHEMA.streamNumber(stream));
    call(depot, (node, done) -> node.close(through, streams, done), Depot.Closed.class);
  }

  /** Returns once the depot says that it may be switched off. */
  void closeAhead(long through, String depot) {
    List<Integer> streams = IntStream.range(0, SCHEMA.streams().size()).boxed().toList();
    var replies = new ArrayList<Depot.Reply>();
    member(site(depot).getLast()).call(node -> node.closeAhead(through, streams, replies::add));
    world.runUntil(() -> !replies.isEmpty(), PATIENCE_MILLIS);
    assertThat(replies)
        .containsExactly(new Depot.ClosedAheadReply(new Depot.Closed(through), true, true));
  }

  /** Lets everything happen that can. */
  void settle() {
    world.run(5_000);
  }

  List<Tally.Event> events(String node, Deployment program, Optional<String> cursor) {
    Tally.Subscription subscription = tally(node).node().subscribe(program, cursor, () -> {});
    var events = new ArrayList<Tally.Event>();
    while (events.addAll(subscription.poll(Integer.MAX_VALUE))) {
      // One poll reads a bounded number of bytes.
    }
    subscription.cancel();
    return events;
  }

  /** The latest progress that a node tells. */
  long progressOf(String node, Deployment program) {
    return events(node, program, Optional.empty()).stream()
        .filter(Tally.Progress.class::isInstance)
        .mapToLong(event -> ((Tally.Progress) event).through())
        .max()
        .orElse(Time.NEVER);
  }

  /** The rows that a node has, once everything has happened that can. */
  List<List<Object>> answers(String node, Deployment program) {
    settle();
    return rowsOf(events(node, program, Optional.empty()));
  }

  static List<List<Object>> rowsOf(List<Tally.Event> events) {
    return events.stream()
        .filter(Tally.Answer.class::isInstance)
        .map(event -> Values.decode(((Tally.Answer) event).values()))
        .toList();
  }

  private Catalog catalogAt(Host host) {
    if (!realCatalog) {
      catalogs.put(host.name(), catalog.at(host));
      return catalogOf(host.name());
    }
    boolean atTally = host.name().startsWith("t");
    Catalog real = atTally ? Catalogs.member(host, genesis) : Catalogs.follower(host, genesis);
    catalogs.put(host.name(), real);
    return real;
  }

  /**
   * The only depot's closes age nothing past the time of day. So that keeps up with them, unless
   * the test has set it.
   */
  private void keepUpWithTheOnlyDepot(Fleet fleet) {
    long closed = fleet.sites().firstEntry().getValue().status().closes().plain();
    if (fleet.sites().size() == 1
        && fleet.retention().spans().findAny().isPresent()
        && world.wallMillis() - world.now() == wallOffset
        && closed > world.wallMillis()) {
      world.setWallMillis(closed);
      wallOffset = closed - world.now();
    }
  }

  private TallyNode bootTally(Host host) {
    Catalog own = watchedCatalogAt(host);
    networks.put(host.name(), host.network());
    return new TallyNode(
        busyThreads.in(host),
        genesis.atRevision(0),
        own,
        tallyHeapBytes.applyAsLong(host.name()),
        other -> onOneMachine.containsAll(List.of(host.name(), other)),
        moved.contains(host.name()));
  }

  private void call(
      String depot, BiConsumer<Depot, Consumer<Depot.Reply>> request, Class<?> success) {
    var replies = new ArrayList<Depot.Reply>();
    long deadline = world.now() + PATIENCE_MILLIS;
    while (replies.stream().noneMatch(success::isInstance)) {
      assertThat(world.now())
          .as("waiting for %s, which said %s", depot, replies)
          .isLessThan(deadline);
      replies.clear();
      requireNonNull(members.get(site(depot).getFirst()))
          .call(node -> request.accept(node, replies::add));
      world.runUntil(() -> !replies.isEmpty(), PATIENCE_MILLIS);
      world.run(10);
    }
  }

  static String read(String file) {
    try {
      return Files.readString(NORTHGATE.resolve(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
