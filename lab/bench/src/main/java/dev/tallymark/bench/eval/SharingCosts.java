package dev.tallymark.bench.eval;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.bench.programs.Programs;
import dev.tallymark.bench.programs.Shape;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Hot;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.arrange.ArrangementLimits;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.ArrangementMemory;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.tally.arrange.Arrangements;
import dev.tallymark.tally.arrange.ExtractRouter;
import dev.tallymark.tally.arrange.RowIntake;
import dev.tallymark.tally.exchange.PerProgram;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one twin's thread pays for programs once their windows are full: {@code SharingCosts
 * NORTHGATE-DIR PROGRAMS COUNT FACTS-A-DAY HOURS [hot] [start] [shards]}. {@code PROGRAMS} is
 * {@code missing}, for copies with different bounds; {@code variants}, for it and the twenty other
 * ways to write it, or {@code variants:PATTERN} for some of them; or a pattern for the names of
 * analysts' shapes, and of Northgate's programs, such as {@code northgate_reached.dl}; a set such
 * as {@code practice-broad}; or {@code FOLDER:PATTERN}, for the files {@code NAME_SHAPE.dl} there
 * whose shapes match. With {@code hot}, one parcel has a tenth of the scans. With {@code start},
 * programs start where the last sixth of the hours does, so that what comes before is their
 * backfill. With {@code shards}, the work of single depots is planned on the shards, and with
 * {@code all} their plain selections too. With {@code chosen}, each program gets the plan that a
 * fleet of the target's size would choose.
 *
 * <p>Programs are planned for four shards, and one twin does the work of all four. There are 600
 * depots. The first five sixths of the hours come as a backfill does, an hour of each depot at a
 * time, and their figures are marked "before". The others are for up to 300 closes of the last
 * sixth. They run from decoding messages to deriving answers. Flows, outboxes and the disk are left
 * out. One engine stands for a program's engines at all depots, and is counted with the program.
 */
public final class SharingCosts {
  /** One second of one node's facts at the full size. */
  private static final long FACTS_PER_CLOSE = 2_778;

  private static final int MOST_LIVE_CLOSES = 300;
  private static final long HOUR = 3_600_000;
  private static final int SHARDS = 4;

  private final List<Tenant> tenants = new ArrayList<>();
  private final ExtractRouter extracts = new ExtractRouter();
  private final Arrangements arrangements;
  private long sharedNanos;
  private long earlierSharedNanos;
  private long earlierFacts;

  private SharingCosts(Schema schema) {
    Host host = new World(1).start("twin", given -> given).node();
    arrangements =
        new Arrangements(
            new Host(
                host.name(),
                host.clock(),
                host.random(),
                host.network(),
                new NoDisk(),
                host.threads()),
            schema,
            new LaneShard(Lane.founding(Priority.NORMAL), 0),
            new ArrangementMemory(Long.MAX_VALUE),
            ArrangementLimits.DEFAULT);
  }

  public static void main(String[] arguments) throws IOException {
    Path northgate = Path.of(arguments[0]);
    long factsPerHour = Long.parseLong(arguments[3]) / 24;
    List<String> flags = List.of(arguments).subList(5, arguments.length);
    Profile profile =
        Profile.of(1, 600, factsPerHour)
            .flat()
            .withLateShare(0)
            .with(flags.contains("hot") ? Hot.PARCEL : Hot.NONE);
    Genesis genesis = genesis(northgate, new Traffic(profile));
    long end = Long.parseLong(arguments[4]) * HOUR;
    var start = flags.contains("start") ? StartPoint.at(end - end / 6) : StartPoint.BEGINNING;
    LocalWork asked =
        flags.contains("all")
            ? LocalWork.ALL_ON_SHARDS
            : flags.contains("shards") ? LocalWork.ON_SHARDS : LocalWork.AT_DEPOTS;
    Optional<BurstPlanner> fleet =
        flags.contains("chosen") ? Optional.of(new BurstPlanner(genesis, start)) : Optional.empty();
    var programs = new ArrayList<Planned>();
    for (Source source :
        sources(northgate, arguments[1], profile).limit(Integer.parseInt(arguments[2])).toList()) {
      LocalWork where =
          fleet
              .flatMap(planner -> planner.deploy(source))
              .map(BurstPlanner.Chosen::where)
              .orElse(asked);
      programs.add(
          planned(programs.size() + 1, source, start, new Layout.Fleet(SHARDS, where), genesis));
    }
    var costs = new SharingCosts(genesis.schema());
    for (Planned planned : programs) {
      costs.tenants.add(
          new Tenant(planned.program().name(), planned, costs.arrangements, costs.extracts));
    }
    costs.play(profile, genesis, new Extracted(genesis, programs), end);
  }

  private static Planned planned(
      long id, Source source, StartPoint start, Layout.Fleet layout, Genesis genesis) {
    var compiled = CompiledProgram.compile(genesis.schema(), layout, source, start).orElseThrow();
    long since = compiled.lookBack().earliest();
    ProgramOptions options = ProgramOptions.DEFAULT.withCompiled(compiled);
    return Planned.of(
        new Deployment(id, source.name(), source.text(), since, id, 1, "", 0, options), genesis);
  }

  static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void play(Profile profile, Genesis genesis, Extracted depots, long end) {
    var traffic = new Traffic(profile);
    var roster = new Roster(traffic.geography().depots());
    long step = Math.max(1, FACTS_PER_CLOSE * HOUR / profile.factsPerHour());
    long measuredFrom = end - end / 6;
    long last = Math.min(end, measuredFrom + MOST_LIVE_CLOSES * step);
    long facts = 0;
    for (long time = 0; time < last; ) {
      time = time < measuredFrom ? Math.min(time + HOUR, measuredFrom) : time + step;
      var byDepot = new TreeMap<String, List<Fact>>();
      traffic.until(
          time,
          upload ->
              byDepot
                  .computeIfAbsent(upload.depot(), _ -> new ArrayList<>())
                  .addAll(upload.facts()));
      List<Fact> uploaded = byDepot.values().stream().flatMap(List::stream).toList();
      facts += uploaded.size();
      byte[] body = depots.of(uploaded, arrangements.intake().order("").arrangements(), time);
      turn(
          depots,
          body,
          Cut.level(roster, genesis.schema().streams().size(), profile.closableAt(time)));
      if (time == measuredFrom) {
        earlierSharedNanos = sharedNanos;
        earlierFacts = facts;
        sharedNanos = 0;
        facts = 0;
        tenants.forEach(Tenant::startMeasuring);
      }
    }
    report(facts);
  }

  private void turn(Extracted depots, byte[] body, Cut cut) {
    long ofTenants = sum(tenants, tenant -> tenant.nanos);
    long start = cpuNanos();
    List<Item> items = Item.readAll(body);
    RowIntake intake = arrangements.intake();
    intake.take("", items);

    for (Item item : items) {
      if (item instanceof Item.Shared shared) {
        extracts.take(shared);
      }
    }
    var reach = new Reach(cut.horizon() + HOUR, 0, List.of(), cut.horizon(), List.of());
    intake.sealed("", DepotClaim.ofBackfill(new Coverage(reach, new TreeMap<>()), true), 0);
    intake.restrict(new PerProgram<>(cut), new PerProgram<>(cut));
    arrangements.poll();
    sharedNanos += cpuNanos() - start - (sum(tenants, tenant -> tenant.nanos) - ofTenants);
    tenants.forEach(tenant -> tenant.workAtDepots(depots, cut));
    tenants.forEach(tenant -> tenant.work(cut));
    start = cpuNanos();
    arrangements.review();
    while (arrangements.dropSome()) {}
    sharedNanos += cpuNanos() - start;
  }

  private void report(long facts) {
    tenants.stream().collect(Collectors.groupingBy(tenant -> tenant.shape)).values().stream()
        .sorted(Comparator.comparingLong(like -> -sum(like, tenant -> tenant.nanos)))
        .forEach(
            like ->
                System.out.printf(
                    "%5d %-26s %6d ns a fact before, %6d since, %6d MiB. Each: %7.1f ns a fact, %9d KiB, %6.2f%% of facts handed over, %8d answers%n",
                    like.size(),
                    like.getFirst().shape,
                    sum(like, tenant -> tenant.earlierNanos) / earlierFacts,
                    sum(like, tenant -> tenant.nanos) / facts,
                    sum(like, Tenant::bytes) >> 20,
                    (double) sum(like, tenant -> tenant.nanos) / facts / like.size(),
                    sum(like, Tenant::bytes) / like.size() >> 10,
                    100.0 * sum(like, tenant -> tenant.handed) / facts / like.size(),
                    sum(like, tenant -> tenant.answers) / like.size()));
    long[] each = tenants.stream().mapToLong(tenant -> tenant.nanos).sorted().toArray();
    Arrangements.Census census = arrangements.census();
    System.out.printf(
        "%d arrangements: %d rows, %d MiB, %d ns a fact before, %d since. The median program: %.1f ns a fact.%n",
        census.arrangements(),
        census.rows(),
        census.bytes() >> 20,
        earlierSharedNanos / earlierFacts,
        sharedNanos / facts,
        (double) each[each.length / 2] / facts);
    System.out.printf(
        "In all %d ns a fact before, %d since, %d MiB, %d answers%n",
        (earlierSharedNanos + sum(tenants, tenant -> tenant.earlierNanos)) / earlierFacts,
        (sharedNanos + sum(tenants, tenant -> tenant.nanos)) / facts,
        (census.bytes() + sum(tenants, Tenant::bytes)) >> 20,
        sum(tenants, tenant -> tenant.answers));
  }

  /** Each is named after its shape. */
  static Stream<Source> sources(Path northgate, String which, Profile profile) throws IOException {
    String missing = Files.readString(northgate.resolve("programs/missing.dl"));
    if (which.equals("missing")) {
      return Stream.iterate(0, i -> i + 1)
          .map(i -> new Source(which, missing.replace("t + 24h", "t + 24h - " + i * 10 + "m")));
    }
    if (which.contains(":") && !which.startsWith("variants")) {
      String[] parts = which.split(":", 2);
      var found = new ArrayList<Source>();
      try (Stream<Path> files = Files.list(Path.of(parts[0]))) {
        for (Path file : files.sorted().toList()) {
          String shape = file.getFileName().toString().replaceAll("^[^_]*_|\\.dl$", "");
          found.add(new Source(shape, Files.readString(file)));
        }
      }
      return found.stream().filter(source -> source.name().matches(parts[1]));
    }
    if (which.startsWith("variants")) {
      String names = which.equals("variants") ? ".*" : which.substring("variants:".length());
      return Stream.concat(
          Stream.of(new Source("missing", missing)),
          Programs.missingVariants().stream()
              .filter(program -> program.name().matches(names))
              .map(program -> new Source(program.name(), program.source())));
    }
    if (Shape.SETS.contains(which)) {
      return Stream.generate(new Programs(profile, List.of(which))::next)
          .map(program -> new Source(program.shape().name(), program.source()));
    }
    var examples = new ArrayList<Source>();
    try (Stream<Path> files = Files.list(northgate.resolve("programs"))) {
      for (Path file : files.sorted().toList()) {
        Path variant = northgate.resolve("benchmark").resolve(file.getFileName());
        String text = Files.readString(Files.exists(variant) ? variant : file);
        examples.add(new Source("northgate_" + file.getFileName(), text));
      }
    }
    return Stream.concat(
            examples.stream(),
            Stream.generate(new Programs(profile)::next)
                .map(program -> new Source(program.shape().name(), program.source())))
        .filter(source -> source.name().matches(which));
  }

  /** Takes every write, and keeps nothing. */
  private static final class NoDisk implements Disk {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return null;
    }

    @Override
    public List<Disk.Item> scan(byte[] from, byte[] to, int maxItems, int maxBytes) {
      return List.of();
    }

    @Override
    public void write(Batch batch) {}

    @Override
    public void sync(Runnable done) {
      done.run();
    }
  }

  static Genesis genesis(Path northgate, Traffic traffic) throws IOException {
    var schema = new Source("schema", Files.readString(northgate.resolve("schema.dl")));
    var statics = new TreeMap<String, List<byte[]>>();
    traffic
        .geography()
        .statics()
        .forEach((name, rows) -> statics.put(name, rows.stream().map(Values::encode).toList()));
    return new Genesis(
        Language.schema(schema).orElseThrow(),
        statics,
        OptionalLong.empty(),
        SmallFleet.fleet(traffic.geography().depots(), 0, 2 * SHARDS, SHARDS));
  }

  private static long sum(List<Tenant> some, ToLongFunction<Tenant> figure) {
    return some.stream().mapToLong(figure).sum();
  }
}
