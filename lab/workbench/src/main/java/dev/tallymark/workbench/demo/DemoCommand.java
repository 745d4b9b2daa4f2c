package dev.tallymark.workbench.demo;

import dev.tallymark.bench.play.Clients;
import dev.tallymark.bench.play.OneMachine;
import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.bench.traffic.TrafficFiles;
import dev.tallymark.client.Patience;
import dev.tallymark.workbench.bench.ScratchFleet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.ToIntFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

/** {@code tallymark demo}. */
@Command(
    name = "demo",
    description =
        "Plays four days of parcels through a small local fleet, cuts a depot off, and checks every answer.")
public final class DemoCommand implements Callable<Integer> {
  private static final int DEPOTS = 6;
  private static final long FACTS_PER_HOUR = 2_500;

  @ParentCommand private ToIntFunction<String[]> tallymark;

  @Option(names = "--seed", description = "Chooses the traffic (default: a new one).")
  private long seed = new Random().nextInt(1_000_000);

  @Option(
      names = "--day",
      paramLabel = "SECONDS",
      description = "How long a day lasts (default: 10).")
  private int daySeconds = 10;

  @Option(
      names = "--stay",
      description = "Leaves the fleet and its console up at the end, until Ctrl-C.")
  private boolean stay;

  @Override
  public Integer call() throws InterruptedException {
    Path northgate = Path.of(System.getProperty("tallymark.home"), "examples", "northgate");
    Path schema = northgate.resolve("schema.dl");
    var traffic = new Traffic(Profile.of(seed, DEPOTS, FACTS_PER_HOUR));
    var narrator = new Narrator();
    narrator.heading("Tallymark: Datalog over many sites, with answers that are final");
    narrator.say(
        """
        Northgate Freight's depots each keep their own parcel scans. Starting %d depots of two
        processes each, two tally nodes, and a proxy that delays, reorders, duplicates, drops and
        corrupts the messages between them. (Seed %d. Ctrl-C stops it and removes everything.)""",
        DEPOTS, seed);
    try (var scratch = new ScratchFleet(tallymark, "demo")) {
      Path statics = scratch.directory("static");
      TrafficFiles.writeStatics(statics, traffic.geography());
      Path cluster =
          scratch.up(
              List.of(
                  "--schema=" + schema,
                  "--static=" + statics,
                  "--depots=" + DEPOTS,
                  "--tallies=2",
                  "--clock=manual",
                  "--proxy",
                  "--depot-heap=128m",
                  "--tally-heap=512m"));
      Cluster fleet = Cluster.read(cluster);
      String console = fleet.tallies().getFirst().url() + "/#token=" + fleet.analystToken();
      narrator.say(
          "%nFollow it in the console%s:%n  %s",
          stay ? "" : " (--stay keeps it up afterwards)", console);
      var clients = new Clients(fleet, Patience.DEFAULT);
      var oneMachine =
          new OneMachine(schema, traffic.geography(), scratch.directory("one-machine"));
      boolean right =
          new Demo(
                  northgate.resolve("programs"), traffic, clients, oneMachine, narrator, daySeconds)
              .run();
      if (!right) {
        scratch.keep();
      }
      if (stay) {
        narrator.say(
            "The fleet stays up until Ctrl-C. Its nodes and tokens are in %s, and its console at%n  %s",
            cluster, console);
        Thread.currentThread().join();
      }
      return right ? ExitCode.OK : ExitCode.SOFTWARE;
    } catch (IOException e) {
      System.err.println("The demo could not go on: " + e.getMessage());
      return ExitCode.SOFTWARE;
    }
  }
}
