package dev.tallymark.fuzz;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.catalog.Catalogs;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.LenientWatchdog;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Network;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.tally.TallyNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Real nodes in a fake world: one to send messages to, or a fleet to take examples from. */
final class Stage {
  private static final Path NORTHGATE =
      Path.of(System.getProperty("tallymark.home"), "examples/northgate");
  static final Genesis GENESIS = genesis();

  private final World world = new World(1);
  private final Map<String, Network> networks = new HashMap<>();

  /** A tally node whose neighbours say only what {@link #tell} makes them. */
  Stage() {

    var catalog = new FakeCatalog(world, GENESIS);
    world.start(
        "t0",
        host -> new TallyNode(host.watchedBy(new LenientWatchdog()), GENESIS, catalog.at(host)));
    for (String name : List.of("t1", "d000-a")) {
      world.start(name, host -> networks.computeIfAbsent(name, _ -> host.network()));
    }
    world.run(1_000);
  }

  static byte[] encodedPlan() {
    var source = new Source("p", read("benchmark/missing_unless_contained.dl"));
    return PlanCodec.encode(
        Compiler.compile(GENESIS.schema(), source, new Layout.Fleet(2)).orElseThrow());
  }

  void tell(Envelope message) {
    requireNonNull(networks.get(message.from())).send("t0", message.topic(), message.body());
    world.run(5);
  }

  /** What a fleet says while it is founded, answers, is asked how it is doing, and loses a disk. */
  static List<Envelope> traffic() {
    var world = new World(1);
    var heard = new ArrayList<Envelope>();
    world.network().tap(heard::add);
    var catalogs = new TreeMap<String, Catalog>();
    List<Machine<TallyNode>> tallies =
        GENESIS.fleet().tallies().stream()
            .map(
                name ->
                    world.start(
                        name,
                        host -> {
                          catalogs.put(name, Catalogs.member(host, GENESIS));
                          return new TallyNode(host, GENESIS, requireNonNull(catalogs.get(name)));
                        }))
            .toList();
    List<Machine<DepotNode>> members =
        GENESIS.fleet().sites().values().stream()
            .flatMap(site -> site.nodes().stream())
            .map(
                name ->
                    world.start(
                        name,
                        host ->
                            new DepotNode(
                                host,
                                GENESIS,
                                Catalogs.follower(host, GENESIS),
                                SmallFleet.cipher())))
            .toList();
    world.run(10_000);
    Catalog catalog = catalogs.firstEntry().getValue();
    for (String name : List.of("missing", "worst_depot")) {
      catalog.propose(
          new Change.AddProgram(name, read("programs/" + name + ".dl"), 0, true), _ -> {});
    }
    world.run(5_000);
    for (Machine<DepotNode> member : members) {
      List<byte[]> rows =
          IntStream.range(0, 20)
              .mapToObj(
                  i ->
                      Values.encode(
                          List.of(
                              "P" + i,
                              member.name().substring(0, 4),
                              1L + i,
                              "r",
                              "arrive",
                              0L,
                              "")))
              .toList();
      member.call(node -> node.append(0, rows, false, _ -> {}));
      world.run(500);
    }
    members.forEach(member -> member.call(node -> node.close(200_000_000, List.of(0), _ -> {})));
    world.run(30_000);
    tallies
        .getFirst()
        .call(node -> node.waiting(catalog.current().programs().firstEntry().getValue(), _ -> {}));
    for (Machine<?> loser : List.of(tallies.get(1), members.getFirst())) {
      loser.wipe();
      loser.start();
    }
    world.run(30_000);
    return heard;
  }

  private static Genesis genesis() {
    // Blinding would refuse many of the attacks before they ran.
    String text = read("schema.dl").replace(" blinded,", ",");
    var schema = Language.schema(new Source("schema.dl", text)).orElseThrow();
    return new Genesis(
        schema,
        Map.of(
            "route_stop",
            List.of(Values.encode(List.of("R1", "d000"))),
            "region",
            List.of(Values.encode(List.of("d000", "north")))),
        OptionalLong.empty(),
        SmallFleet.genesis(schema, 2, 0, 3, 2).fleet());
  }

  private static String read(String file) {
    try {
      return Files.readString(NORTHGATE.resolve(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
