package dev.tallymark.cli.fleet;

import dev.tallymark.language.core.Reference;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Blueprint;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.FoundingDigests;
import dev.tallymark.server.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallymark up}. */
@Command(
    name = "up",
    description =
        "Starts a fleet's nodes, each as its own process, and returns when all are ready. Run again, it starts what is not running.")
public final class UpCommand extends FleetCommand {
  private static final Pattern HEAP = Pattern.compile("\\d+[mMgG]");

  @Mixin private FleetOptions options;

  @Option(
      names = "--office",
      description = "Gives a new fleet an office, which holds its references.")
  private boolean office;

  // Lets a test delay, drop, repeat and reorder the messages between nodes. It is off because all
  // of them then pass through one more process, which took 0.12 cores for 1,530 messages a second.
  // Turn it on only to test faults. The gain was not measured. See
  // journal/what-a-depot-process-costs.md.
  @Option(
      names = "--proxy",
      description = "Passes all traffic between nodes through the fault proxy.")
  private boolean proxy;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "Starts this host's share of a fleet that `configure` made.")
  private @Nullable String host;

  // Lets a host's nodes begin empty logs when their tickets have lapsed. It is off because a host
  // that is installed afresh would then pass a site that lost its disks off as a new one. Turn it
  // on
  // once, by hand, for a new host that first starts over a day after `configure` or `depot add`.
  // The
  // gain was not measured. See journal/bugs/d33-empty-and-old-sites-passed-for-whole.md.
  @Option(
      names = "--found",
      description =
          "Says that this host's nodes are of a new fleet or depot, which has never served. It is needed only from a day after `configure` or `depot add`.")
  private boolean found;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Where the nodes keep their data (default: data, in the fleet's directory).")
  private @Nullable Path data;

  @Option(
      names = "--depot-heap",
      paramLabel = "SIZE",
      description = "The most heap for a depot node (default: 2g).")
  private @Nullable String depotHeap;

  @Option(
      names = "--tally-heap",
      paramLabel = "SIZE",
      description = "The most heap for a tally node (default: half the memory, shared).")
  private @Nullable String tallyHeap;

  // Gives depots the optimizing compiler. At a hub with 3,001 programs and 5,800 facts a second,
  // the p99 of acks fell from 140 to 103 ms and the CPU from 79% to 73%, while memory rose from 344
  // to 611 MiB. It is off because a thousand quiet depots cannot afford that compiler. Turn it on
  // at a hub that runs many programs. See journal/extracts-guards-and-the-pack.md and
  // journal/a-hub-without-a-flag.md.
  @Option(
      names = "--busy-depots",
      negatable = true,
      description = "Tunes the depot nodes here for speed instead of size, as for a hub.")
  private @Nullable Boolean busyDepots;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "Gives up when no node has got further for this long (default: 120).")
  private int patienceSeconds = 120;

  // Returns before the nodes serve, which they cannot do until their partners on other hosts run.
  // It is off so that success means that they serve. Turn it on to start hosts one after another
  // (docs/operating.md). The gain was not measured, and no journal entry covers this switch.
  @Option(
      names = "--no-wait",
      description = "Returns once the nodes listen, for starting hosts one after another.")
  private boolean noWait;

  // Lets an upgrade from version 1 of the store go ahead although a program's first facts have
  // expired. It is off because that program is then suspended, and keeps only its answers. Turn it
  // on if you can add it again with a later start (docs/operating.md). The gain was not measured.
  // See journal/bugs/k10-the-upgrade-from-version-1-guessed-progress.md.
  @Option(
      names = "--accept-state-loss",
      description = "Upgrades the nodes even if programs whose facts have expired cannot go on.")
  private boolean acceptStateLoss;

  // Has systemd start the nodes, and start them again. It is off because it starts nothing by
  // itself. Turn it on for a host whose nodes must run unattended (docs/operating.md). The gain
  // was not measured: journal/metrics-are-read-when-asked-for.md records only that the units were
  // verified.
  @Option(
      names = "--systemd",
      paramLabel = "DIR",
      description = "Starts nothing, and writes a systemd unit for each process there instead.")
  private @Nullable Path units;

  // Leaves the running of the nodes to a supervisor. It is off because nothing runs without one.
  // Turn it on under a supervisor, as with the Debian package (docs/operating.md). The gain was
  // not measured, and no journal entry covers this switch.
  @Option(
      names = "--no-start",
      description =
          "Starts nothing. It installs this build, and writes run/NODE.sh for a supervisor to run.")
  private boolean noStart;

  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    var launch = start(dir);
    if (units != null) {
      System.out.printf(
          "Wrote %s services and tallymark.target to %s%n", launch.processes().size(), units);
      return;
    }
    if (noStart) {
      System.out.println(
          "Ready to start: "
              + String.join(" ", launch.processes().stream().map(Endpoint::name).toList()));
      return;
    }
    if (!noWait) {
      launch.launcher().awaitServing(launch.processes());
    }
    System.out.printf(
        "%s processes are %s; %s of them started now. See %s%n",
        launch.processes().size(),
        noWait ? "running" : "ready",
        launch.started(),
        dir.clusterFile());
  }

  private record Launch(Launcher launcher, List<Endpoint> processes, int started) {}

  private Launch start(FleetDir dir) throws IOException, InterruptedException {
    try (var _ = Folders.lock(dir.run("commands.lock"))) {
      FleetConfig config = configure(dir);
      if (!DownCommand.running(dir, config).isEmpty()) {
        RunningBuild.requireSameWire(dir);
      }
      if (acceptStateLoss) {
        FleetDir.write(dir.stateLossAcceptedFile(), new byte[0]);
      }
      Share share = askedShare().remember(dir, config);
      List<Endpoint> processes = config.processes().stream().filter(share::has).toList();
      share.admit(dir, config, processes, found);
      Image image = Image.install(dir);
      var lines = new StartLines(dir, share);
      lines.writeOptions(config, image);
      if (DownCommand.running(dir, config).isEmpty()) {
        Folders.deleteAllBut(image.directory());
      }
      ClusterFile.write(dir, config, Optional.of(lines));
      var launcher = new Launcher(lines, Duration.ofSeconds(patienceSeconds));
      if (units != null) {
        Units.write(units, lines, processes);
        return new Launch(launcher, processes, 0);
      }
      if (noStart) {
        lines.writeScripts(processes);
        return new Launch(launcher, processes, 0);
      }
      return new Launch(launcher, processes, launcher.start(processes));
    }
  }

  private FleetConfig configure(FleetDir dir) throws IOException {
    if (dir.isConfigured()) {
      FleetConfig config = dir.config();
      options.requireAgreement(dir, config);
      if (office && !config.sites().containsKey(Reference.OFFICE)) {
        throw new BadConfig(
            "This fleet was founded with no office. Start it without --office, and run `tallymark depot add office --office`.");
      }
      FleetOptions.agree(dir, "--proxy", !proxy || config.proxy().isPresent());
      FoundingDigests.recordIfAbsent(dir);
      return dir.config();
    }
    if (host != null) {
      throw new BadConfig(
          "--host needs a fleet from `tallymark configure`. Copy its `config` directory into "
              + dir.root()
              + ".");
    }
    var here = List.of(Address.LOOPBACK);
    Blueprint plain = options.blueprint(proxy, 0, here, here);
    Blueprint blueprint =
        plain.withOffice(Collections.nCopies(office ? 2 + plain.spares() : 0, here.getFirst()));
    Iterator<Integer> ports =
        Ports.ofThisUser().claim(dir.root(), "", blueprint.ports()).iterator();
    options.found(dir, blueprint, _ -> ports.next());
    return dir.config();
  }

  private Share askedShare() {
    return new Share(
        Optional.ofNullable(host),
        Optional.ofNullable(data).map(path -> path.toAbsolutePath().normalize().toString()),
        heap(depotHeap),
        heap(tallyHeap),
        Optional.ofNullable(busyDepots),
        Optional.empty());
  }

  private static Optional<String> heap(@Nullable String size) {
    if (size != null && !HEAP.matcher(size).matches()) {
      throw new BadConfig("A heap's size is written like 512m or 8g.");
    }
    return Optional.ofNullable(size);
  }
}
