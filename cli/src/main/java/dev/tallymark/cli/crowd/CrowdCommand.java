package dev.tallymark.cli.crowd;

import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.programs.Programs;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.cli.bench.ScratchFleet;
import dev.tallymark.client.Patience;
import dev.tallymark.client.TallyClient;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.server.config.Inputs;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code tallymark crowd}. */
@Command(
    name = "crowd",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Measures real tally nodes under many programs, with stand-ins for the depots. It checks no answer.")
public final class CrowdCommand implements Callable<Integer> {
  private static final String ECHO =
      ".decl seen(parcel: symbol, depot: symbol, at: time)\n.output seen\nseen(p, d, t) :- scan{parcel: p, depot: d, at: t}.";
  private static final int REPLACED_A_MINUTE = 10;
  private static final int DEPLOYERS = 8;

  @Option(names = "--programs", description = "How many, each with a subscriber, beside `missing`.")
  private int count = 3_000;

  @Option(names = "--depots", description = "How many depots close each second.")
  private int depots = 600;

  @Option(names = "--shards", description = "How many shards, all on the same two tally nodes.")
  private int shards = 2;

  @Option(names = "--rate", description = "Facts a second.")
  private long rate = 11_112;

  @Option(names = "--lots", description = "Each program but `missing` sees one parcel in so many.")
  private int lots = 1_000;

  @Option(
      names = "--echo",
      description =
          "Each program answers every scan that it sees, instead of an analyst's question.")
  private boolean echo;

  @Option(
      names = "--warmup",
      description = "Seconds between the last subscription and the measurement.")
  private int warmup = 30;

  @Option(names = "--seconds", description = "How long it measures.")
  private int seconds = 30;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Path examples = Path.of(System.getProperty("tallymark.home"), "examples", "northgate");
    Profile profile = Profile.of(1, depots, rate).flat().withLateShare(0);
    var traffic = new Traffic(profile);
    try (var scratch = new ScratchFleet("crowd");
        var tallies =
            new Tallies(
                scratch.directory("fleet"), examples.resolve("schema.dl"), traffic, 2, shards)) {
      Genesis genesis = Inputs.genesis(tallies.dir, tallies.config);
      var standIns = new StandIns(genesis);
      standIns.start(tallies.config);
      var sampler = new Sampler(genesis, traffic, lots);
      for (String name : tallies.config.tallies()) {
        tallies.start(name);
      }
      try (var metronome = new Metronome(sampler, standIns)) {
        for (String name : tallies.config.tallies()) {
          tallies.awaitServing(name);
        }
        var run = new Run(tallies, standIns, sampler, metronome, new Programs(profile));
        run.deploy(Files.readString(examples.resolve("programs/missing.dl")));
        run.measure();
        run.restart();
      }
    }
    return ExitCode.OK;
  }

  private static void say(String format, Object... values) {
    System.out.println(String.format(Locale.ROOT, format, values));
  }

  private static double millisSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e6;
  }

  private final class Run {
    private final Tallies tallies;
    private final StandIns standIns;
    private final Sampler sampler;
    private final Metronome metronome;
    private final Programs programs;
    private final TallyClient client;
    private final Audience audience;
    private final Deque<String> names = new ArrayDeque<>();

    Run(
        Tallies tallies,
        StandIns standIns,
        Sampler sampler,
        Metronome metronome,
        Programs programs) {
      this.tallies = tallies;
      this.standIns = standIns;
      this.sampler = sampler;
      this.metronome = metronome;
      this.programs = programs;
      client =
          new TallyClient(
              List.of(URI.create(tallies.first().http().url(false))),
              tallies.tokens.analyst(),
              Patience.DEFAULT);
      audience = new Audience(tallies.first(), tallies.tokens.analyst());
    }

    void deploy(String missing) throws IOException, InterruptedException, ExecutionException {
      client.add("missing", missing, 0);
      sampler.add(standIns.awaitProgram("missing"));
      new Audience(tallies.first(), tallies.tokens.analyst())
          .subscribe("missing", metronome::heard)
          .get();
      long start = System.nanoTime();
      try (var deployers = Executors.newFixedThreadPool(DEPLOYERS)) {
        for (Future<String> name :
            programs.take(count).stream().map(one -> deployers.submit(() -> add(one))).toList()) {
          names.add(name.get());
        }
      }
      say("deployed %d, %d at a time, in %.1f s", count, DEPLOYERS, millisSince(start) / 1e3);
      sayWaits("meanwhile");
      start = System.nanoTime();
      for (CompletableFuture<Void> live :
          names.stream().map(name -> audience.subscribe(name, _ -> {})).toList()) {
        live.get();
      }
      say("all subscribers had progress after %.1f s", millisSince(start) / 1e3);
      for (String name : names) {
        sampler.add(standIns.awaitProgram(name));
      }
      Thread.sleep(1_000L * warmup);
    }

    void measure() throws IOException, InterruptedException, ExecutionException {
      String node = tallies.first().name();
      say("measuring %s, process %d", node, tallies.process(node).pid());
      metronome.waits.reset();
      audience.answers.reset();
      double cpu = tallies.cpuSeconds(node);
      long start = System.nanoTime();
      var live = new TreeSet<Double>();
      for (long due = 0; due < 1_000L * seconds; due += 60_000 / REPLACED_A_MINUTE + 137) {
        Thread.sleep(Math.max(0, due - (long) millisSince(start)));
        live.add(replace());
      }
      Thread.sleep(Math.max(0, 1_000L * seconds - (long) millisSince(start)));
      double elapsed = millisSince(start) / 1e3;
      say(
          "%.3f cores; the others had %.0f answers a second",
          (tallies.cpuSeconds(node) - cpu) / elapsed, audience.answers.sum() / elapsed);
      sayWaits("measured");
      say(
          "%d new programs had progress after %.0f to %.0f ms",
          live.size(), live.first(), live.last());
      start = System.nanoTime();
      say("listed %d programs in %.0f ms", client.programs().size(), millisSince(start));
    }

    void restart() throws IOException, InterruptedException {
      String node = tallies.config.tallies().getLast();
      tallies.process(node).destroyForcibly().waitFor();
      long start = System.nanoTime();
      tallies.start(node);
      tallies.awaitServing(node);
      say("%s served again %.1f s after it was killed", node, millisSince(start) / 1e3);
      Thread.sleep(5_000);
      sayWaits("meanwhile");
    }

    private double replace() throws IOException, InterruptedException, ExecutionException {
      sampler.remove(names.getFirst());
      client.remove(names.removeFirst());

      long start = System.nanoTime();
      names.add(add(programs.next()));
      audience.subscribe(names.getLast(), _ -> {}).get();
      double millis = millisSince(start);
      sampler.add(standIns.awaitProgram(names.getLast()));
      return millis;
    }

    private String add(Program program) throws IOException, InterruptedException {
      client.add(program.name(), echo ? ECHO : program.source(), metronome.eventTime());
      return program.name();
    }

    private void sayWaits(String when) {
      Histogram waits = metronome.waits.getIntervalHistogram();
      say(
          "%s, the %d events of `missing` came after the last seal by: p50 %.1f ms, p99 %.1f, max %.1f",
          when,
          waits.getTotalCount(),
          waits.getValueAtPercentile(50) / 1e3,
          waits.getValueAtPercentile(99) / 1e3,
          waits.getMaxValue() / 1e3);
    }
  }
}
