package dev.tallymark.bench.eval;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.bench.traffic.Upload;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.TallyNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The benchmark's depots and one tally node, as production code in virtual time. */
final class VirtualFleet {
  /** The depots' closes of one second arrive over this time. */
  private static final int SPREAD_MILLIS = 100;

  private static final int LIVE_SPREAD_MILLIS = 25;
  private static final long LIVE_LAG_MILLIS = 2_000;

  final World world;
  final FakeCatalog catalog;
  final Machine<TallyNode> tally;

  /** By close, the virtual time at which the last depot made it. */
  final NavigableMap<Long, Long> closedAt = new TreeMap<>();

  private final Genesis genesis;
  private final Traffic traffic;
  private final Map<String, DepotNode> owners = new TreeMap<>();
  private long closed;

  /** Each node runs on what {@code hosts} makes of its host. */
  VirtualFleet(World world, Path northgate, Profile profile, int shards, UnaryOperator<Host> hosts)
      throws IOException {
    this.world = world;
    traffic = new Traffic(profile.flat().withLateShare(0).withDisorder(0));
    Genesis founded = SharingCosts.genesis(northgate, traffic);
    var fleet = SmallFleet.fleet(traffic.geography().depots(), 0, 1, shards);
    genesis = new Genesis(founded.schema(), founded.statics(), OptionalLong.empty(), fleet);
    catalog = new FakeCatalog(world, genesis);
    world.limitSteps(Long.MAX_VALUE);
    tally =
        world.start("t0", at -> new TallyNode(hosts.apply(at), genesis, catalog.at(at), 1L << 34));
    for (var site : fleet.sites().values()) {
      for (String node : site.nodes()) {
        var machine =
            world.start(
                node,
                at -> new DepotNode(hosts.apply(at), genesis, catalog.at(at), SmallFleet.cipher()));
        owners.putIfAbsent(site.depot(), machine.node());
      }
    }
  }

  /** How far every depot has closed. */
  long closed() {
    return closed;
  }

  /** Takes a second of virtual time, whatever the event time. */
  void closeAfter(long millis) {
    closed += millis;
    traffic.until(closed, this::upload);
    closeEverywhere(closed, SPREAD_MILLIS);
  }

  /** A second as a live fleet has it: uploads all through it, and closes soon after its start. */
  void playSecond() {
    closed += 1_000;
    traffic.until(closed, one -> world.after(world.random().nextInt(1_000), () -> upload(one)));
    closeEverywhere(closed - LIVE_LAG_MILLIS, LIVE_SPREAD_MILLIS);
  }

  private void closeEverywhere(long through, int spreadMillis) {
    List<Integer> streams = IntStream.range(0, genesis.schema().streams().size()).boxed().toList();
    for (DepotNode owner : owners.values()) {
      int delay = world.random().nextInt(spreadMillis);
      closedAt.merge(through, world.now() + delay, Math::max);
      world.after(delay, () -> owner.close(through, streams, _ -> {}));
    }
    world.run(1_000);
  }

  /** For any thread. */
  Change planned(Source source, long start, LocalWork where) {
    var layout = new Layout.Fleet(genesis.fleet().shards().size(), where);
    var compiled = CompiledProgram.compile(genesis.schema(), layout, source, StartPoint.at(start));
    return new Change.AddProgram(source.name(), source.text(), Time.NEVER, false)
        .with(compiled.orElseThrow());
  }

  /** Plans them on all cores, with their work on the shards. Returns them as they now run. */
  List<Deployment> deploy(List<Source> sources, long start) {
    int before = catalog.fleet().programs().size();
    long version = catalog.fleet().version();
    IntStream.range(0, sources.size())
        .parallel()
        .mapToObj(
            i ->
                new Source(
                    sources.get(i).name().replace(".dl", "") + "_" + (before + i),
                    sources.get(i).text()))
        .map(source -> planned(source, start, LocalWork.ALL_ON_SHARDS))
        .toList()
        .forEach(catalog::apply);
    return catalog.fleet().programs().values().stream().filter(one -> one.id() > version).toList();
  }

  /** All that a subscriber would get by now. */
  List<Tally.Event> eventsOf(Deployment program) {
    Tally.Subscription subscription = tally.node().subscribe(program, Optional.empty(), () -> {});
    var events = new ArrayList<Tally.Event>();
    while (events.addAll(subscription.poll(Tally.Subscription.EVENTS_A_POLL))) {}
    subscription.cancel();
    return events;
  }

  private void upload(Upload upload) {
    upload.facts().stream()
        .collect(groupingBy(Fact::stream, TreeMap::new, toList()))
        .forEach(
            (stream, facts) ->
                requireNonNull(owners.get(upload.depot()))
                    .append(
                        genesis.schema().streamNumber(stream),
                        facts.stream().map(fact -> Values.encode(fact.values())).toList(),
                        false,
                        _ -> {}));
  }
}
