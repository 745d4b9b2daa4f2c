package dev.tallymark.server;

import dev.tallymark.analyzer.offsite.OffsiteLimits;
import dev.tallymark.catalog.Catalogs;
import dev.tallymark.depot.Depot;
import dev.tallymark.engine.token.TokenCipher;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Membership;
import dev.tallymark.server.access.Access;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.BlindingKeys;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Inputs;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.config.PermitFile;
import dev.tallymark.server.host.CatalogMark;
import dev.tallymark.server.host.Machines;
import dev.tallymark.server.host.RocksPlace;
import dev.tallymark.server.host.RocksSettings;
import dev.tallymark.server.host.SamplingWatchdog;
import dev.tallymark.server.host.StoreOwner;
import dev.tallymark.server.host.StoreWitness;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.server.http.Api;
import dev.tallymark.server.http.HealthProbe;
import dev.tallymark.server.http.Routes;
import dev.tallymark.server.wire.Address;
import dev.tallymark.server.wire.Credentials;
import dev.tallymark.server.wire.Loop;
import dev.tallymark.server.wire.Moves;
import dev.tallymark.server.wire.Switchboard;
import dev.tallymark.server.wire.Tls;
import dev.tallymark.server.wire.Transport;
import io.vertx.core.Future;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * One node on real sockets and a real disk. Its HTTP and its state machines share its first thread.
 * A tally node has further ones for the sockets of its peers, since every depot seals at one
 * instant.
 */
final class NodeServer {
  private static final double UNSENT_SHARE_OF_HEAP = 0.25;

  /** Time for a node that has taken the call to remove itself to reply. */
  private static final long FAREWELL_MILLIS = 2_000;

  /** The systemd units do not restart a node that exits with this. */
  private static final int REMOVED_STATUS = 78;

  private static final int NODES_PER_SOCKET_LOOP = 500;

  private final FleetDir dir;
  private final Endpoint self;
  private final FleetConfig config;
  private final Genesis genesis;
  private final boolean listedAsManual;
  private final Path data;
  private final StoreWitness witness;
  private final UpgradeCheck upgrade;
  private final Access access;
  private final Optional<Tls> tls;
  private final BlindingKeys blindingKeys;
  private final Loop loop;
  private final RecentCloses closes = new RecentCloses();
  private final Meter meter;
  private final Path keyFile;
  private final Moves moves;
  private final List<Switchboard> boards;
  private final Transport transport;
  private Optional<Supervisor<Depot>> depotSupervisor = Optional.empty();
  private Optional<Routes> served = Optional.empty();

  NodeServer(FleetDir dir, String name, Path data) throws IOException {
    this.dir = dir;
    config = dir.config();
    self = config.process(name);
    genesis = Inputs.genesis(dir, config, self);
    listedAsManual = Inputs.isListedAsManual(dir, self);
    this.data = data;
    witness = StoreWitness.of(dir, name);
    upgrade = new UpgradeCheck(dir, genesis);
    access = Access.of(dir, self);
    tls = new Keys(dir).of(self);
    blindingKeys = new BlindingKeys(dir);
    var addresses = new HashMap<String, Address>();
    config.processes().forEach(process -> addresses.put(process.name(), process.peer()));
    var credentials = new Credentials(name, config.secret(), tls);
    keyFile = new Keys(dir).fileOf(self.host(), name);
    int socketLoops =
        self.depot().isPresent()
            ? 0
            : Math.min(
                Runtime.getRuntime().availableProcessors() / 2,
                Math.ceilDiv(config.nodes().size(), NODES_PER_SOCKET_LOOP));
    loop = new Loop(Loop.threads(1 + socketLoops));
    Stream<Loop> loops =
        socketLoops == 0
            ? Stream.of(loop)
            : Stream.generate(loop::vertx).limit(socketLoops).map(Loop::new);
    Budget unsent = Budget.ofHeap(UNSENT_SHARE_OF_HEAP);
    boards =
        loops
            .map(own -> new Switchboard(own, credentials, unsent, Switchboard.TICK_MILLIS))
            .toList();
    moves = MoveFiles.open(dir, config.fingerprint(), self, data, this::isTallyOrOfThisSite);
    for (Switchboard board : boards) {
      board.heed(moves);
    }
    meter = new Meter(loop.vertx(), self.depot().isPresent(), data, closes::sealsSent);
    transport =
        new Transport(loop, boards, peer -> Optional.ofNullable(addresses.get(peer)), meter::sent);
  }

  /** A node that has come to this host since has brought a newer configuration. */
  private boolean sharesMachine(String node) {
    FleetConfig newest = config;
    try {
      newest = dir.config();
    } catch (IOException | BadConfig _) {
      // It may be being copied.
    }
    return newest.nodes().stream()
        .anyMatch(other -> other.name().equals(node) && other.host().equals(self.host()));
  }

  /** Returns once it listens. It serves when its health says so. */
  void start() throws IOException {
    if (self.depot().isPresent()) {
      String depot = self.depot().get();
      Optional<TokenCipher> cipher = blindingKeys.of(self);
      var supervisor =
          supervise(
              depot.equals(Reference.OFFICE) ? RocksSettings.OFFICE : RocksSettings.DEPOT,
              host -> Roles.depot(host, genesis, cipher));
      Routes routes =
          Api.depot(loop, self.name(), depot, genesis, supervisor, access, listedAsManual);
      Api.addDepotStats(routes, genesis, supervisor, access, meter::read);
      listen(supervisor, routes);
      depotSupervisor = Optional.of(supervisor);
    } else {
      var supervisor =
          supervise(
              RocksSettings.TALLY.purgedEvery(() -> OffsiteLimits.graceMillis(genesis.schema())),
              host -> Roles.tally(host, genesis, this::sharesMachine, moves.wasMoved()));
      var examiner = new CompilingExaminer(genesis);
      Routes routes = Api.tally(loop, self.name(), genesis, supervisor, examiner, access);
      var probe = new HealthProbe(loop, config, tls);
      Api.addWriteOff(routes, supervisor, access, probe);
      var mark = CatalogMark.of(dir, self.name());
      supervisor.catalog().tellVersionsTo(mark::note);
      List<String> voters = Catalogs.voters(genesis.fleet());
      // Unlike a site's two members, tally nodes cannot go back to stores that they have set aside.
      supervisor.keepUnreadableStoreWhile(
          () -> probe.mayNeedOwnStore(otherTallies(), voters, mark.version()).await());
      Api.addTallyStats(routes, genesis, supervisor, access, meter::read);
      listen(supervisor, routes);
    }
  }

  /** Returns once the fleet can do without this node, or cannot be made to. */
  void handOver() {
    depotSupervisor.ifPresent(this::handOver);
    // A JVM that exits stands still for 300 ms with its sockets open, and clients would wait for
    // it.
    served.ifPresent(routes -> awaitOnLoop(done -> routes.close().onComplete(_ -> done.run())));
  }

  private void handOver(Supervisor<Depot> supervisor) {
    awaitOnLoop(
        done ->
            supervisor
                .running()
                .ifPresentOrElse(
                    it -> it.life().enter(() -> it.machines().role().handOver(done)), done));
  }

  /** The task is handed what it must run when it has finished. */
  private void awaitOnLoop(Consumer<Runnable> task) {
    var done = new CompletableFuture<Boolean>();
    loop.execute(() -> task.accept(() -> done.complete(true)));
    done.completeOnTimeout(false, Depot.HAND_OVER_MILLIS, TimeUnit.MILLISECONDS).join();
  }

  private <R> Supervisor<R> supervise(RocksSettings settings, Function<Host, Machines<R>> make) {
    long staticRows = genesis.statics().values().stream().mapToLong(List::size).sum();
    var watchdog =
        new SamplingWatchdog(
            data.resolve("verdicts"), SamplingWatchdog.Limits.usual(staticRows), Halt::now);
    return new Supervisor<>(
        self.name(),
        loop,
        new Supervisor.Sender() {
          @Override
          public void send(String to, Topic topic, byte[] body) {
            transport.send(to, topic, body);
          }

          @Override
          public boolean hasReached(String peer) {
            return transport.isConnectedTo(peer);
          }
        },
        new RocksPlace(
            data,
            settings,
            upgrade::objection,
            Optional.of(witness),
            Optional.of(PermitFile.of(dir, config, self.name())),
            Optional.of(StoreOwner.of(dir, config, self))),
        host -> make.apply(host.watchedBy(watchdog).tracedBy(closes)),
        Halt::now);
  }

  private void listen(Supervisor<?> supervisor, Routes routes) throws IOException {

    Api.addRecentCloses(routes, supervisor, access, closes::json);
    boards.forEach(board -> board.heed(() -> membership(supervisor)));
    transport.intercept(supervisor::intercepts);
    transport.watchHangUps(supervisor::hungUp);
    moves.whenSuperseded(
        () ->
            supervisor.retire(
                "it has been moved to another machine, and this is the old one; see the runbook before you empty its disk"));
    loop.listen(self.peer(), () -> transport.start(self.peer(), supervisor::deliver));
    loop.listen(self.http(), () -> routes.listen(self.http(), tls));
    served = Optional.of(routes);
    loop.execute(() -> config.toCall(self).forEach(transport::stayReachableBy));
    tls.ifPresent(
        own ->
            new CertificateWatch(
                    loop,
                    keyFile,
                    self.name(),
                    own,
                    newer -> Future.all(renewForPeers(newer), routes.renew(newer)))
                .start());
    loop.execute(
        () -> supervisor.catalog().whenRemoved(() -> loop.after(FAREWELL_MILLIS, this::leave)));
    supervisor.start();
  }

  private Future<?> renewForPeers(Tls newer) {
    return Future.all(boards.stream().map(board -> board.renew(newer)).toList());
  }

  private List<String> otherTallies() {
    return config.nodes().stream()
        .filter(node -> node.depot().isEmpty() && !node.name().equals(self.name()))
        .map(Endpoint::name)
        .toList();
  }

  private boolean isTallyOrOfThisSite(String peer) {
    return config.nodes().stream()
        .filter(node -> node.name().equals(peer))
        .anyMatch(node -> node.depot().isEmpty() || node.depot().equals(self.depot()));
  }

  private static Membership membership(Supervisor<?> supervisor) {
    return supervisor.catalog().fleet().map(Fleet::membership).orElse(Membership.NONE);
  }

  /** So that its clients go elsewhere. Its disk stays as it is. */
  private void leave() {
    LoggerFactory.getLogger(NodeServer.class)
        .warn("{} has been removed from the fleet, and exits", self.name());
    Runtime.getRuntime().halt(REMOVED_STATUS);
  }
}
