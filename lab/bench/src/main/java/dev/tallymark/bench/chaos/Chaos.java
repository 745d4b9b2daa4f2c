package dev.tallymark.bench.chaos;

import dev.tallymark.bench.play.Clients;
import dev.tallymark.bench.play.Player;
import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.run.Workload;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.client.Patience;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;

/**
 * One run: traffic, analysts and faults against a new fleet with a manual clock. It leaves a record
 * for the {@link Checker}.
 */
public final class Chaos {
  private static final Duration BEAT = Duration.ofMillis(250);
  private static final Duration ATTEMPT = Duration.ofSeconds(5);
  private static final long BEATS_BETWEEN_NEWS = 120;

  private final Scenario scenario;
  private final Cluster cluster;
  private final Path record;
  private final Logbook logbook;
  private final Traffic traffic;
  private final Random random;
  private final SealReader seals;
  private final Clients stubborn;
  private final Analysts analysts;
  private volatile long eventTime;
  private volatile boolean calm;
  private volatile boolean striking;
  private volatile boolean over;

  /** {@code home} is the repository, and {@code record} an empty directory. */
  public Chaos(Scenario scenario, Cluster cluster, Path home, Path record) {
    this.scenario = scenario;
    this.cluster = cluster;
    this.record = record;
    logbook = new Logbook(record, System::nanoTime);
    traffic = new Traffic(scenario.profile());
    random = new Random(scenario.seed());
    seals = new SealReader(cluster, logbook);
    // A fault from outside may last for most of the run.
    Duration longest = scenario.faults() ? scenario.patience() : scenario.length();
    stubborn =
        new Clients(
            cluster, new Patience(ATTEMPT, longest.plus(scenario.patience()), scenario.patience()));
    analysts = new Analysts(stubborn, home, logbook, seals, fork());
  }

  /** Copies of nodes' disks go to {@code scratch}. */
  public void run(Path scratch) throws IOException, InterruptedException, SQLException {
    try (logbook) {
      logbook.fleet(
          traffic.geography(), cluster.tallies().stream().map(Cluster.Node::name).toList());
      try (analysts) {
        analysts.addNorthgate();
        if (scenario.retention().isPresent()) {
          logbook.retention(scenario.retention().get());
          stubborn.admin().retain(scenario.retention(), Optional.empty());
        }
        endure(scratch);
        logbook.deadline(eventTime, scenario.patience());
        var _ =
            Crew.await(
                scenario.patience(), () -> analysts.through(analysts.programs()) >= eventTime);
      }
      System.out.println("Asking every node for its facts, answers and seals...");
      var inventory =
          new Inventory(
              new Clients(cluster, new Patience(ATTEMPT, scenario.patience(), scenario.patience())),
              logbook);
      inventory.audit();
      for (String program : analysts.programs()) {
        inventory.subscribeAnew(program, eventTime);
      }
      inventory.readSeals(analysts.programs(), seals, record);
    }
  }

  private void endure(Path scratch) throws IOException, InterruptedException {
    Random sampling = fork();
    Random dealing = fork();
    Random moving = fork();
    try (var player = new Player(traffic, stubborn, logbook);
        var crew = new Crew(logbook);
        var sampler = new Crew(logbook)) {
      sampler.start("sampling seals", () -> seals.readSample(sampling));
      crew.start("a visitor", () -> analysts.visit(scenario.length(), () -> over, () -> eventTime));
      crew.start("a move", () -> new Mover(stubborn, moving).run(() -> calm));
      if (scenario.faults()) {
        striking = true;
        crew.start(
            "a fault",
            () -> strike(new Nemesis(stubborn, new Processes(scratch), logbook, dealing)));
      }
      play(player);
      over = true;
      player.finish(eventTime);
      logbook.ended(eventTime);
      crew.join();
    }
  }

  private void strike(Nemesis nemesis) throws IOException, InterruptedException {
    try {
      nemesis.run(() -> calm, this::recovery);
      System.out.println(nemesis.report());
    } finally {
      striking = false;
    }
  }

  // The last episode, too, is under load until the fleet has recovered from it.
  private void play(Player player) throws IOException, InterruptedException {
    long began = System.nanoTime();
    long beats = scenario.length().dividedBy(BEAT);
    long calmFrom = beats - scenario.calm().dividedBy(BEAT);
    for (long beat = 1; beat <= beats || striking; beat++) {
      Thread.sleep(BEAT.multipliedBy(beat).minusNanos(System.nanoTime() - began));
      eventTime = beat * BEAT.toMillis() * scenario.speed();
      long closed = player.play(eventTime);
      calm = beat >= calmFrom;
      if (beat == calmFrom && !scenario.faults()) {
        logbook.deadline(closed, scenario.patience());
      }
      if (beat % BEATS_BETWEEN_NEWS == 0 && !scenario.faults()) {
        long behind = closed - Math.max(0, analysts.through(Workload.NORTHGATE));
        System.out.printf(
            Locale.ROOT,
            "%6d s  the slowest program is %.1f s behind%n",
            BEAT.multipliedBy(beat).toSeconds(),
            behind / 1e3 / scenario.speed());
      }
    }
  }

  /** A close that is sent after the healing has reached every subscriber, and every node serves. */
  private boolean recovery() throws InterruptedException {
    long close = traffic.profile().closableAt(eventTime) + 1;
    logbook.deadline(close, scenario.patience());
    var ailing = new ArrayList<>(cluster.nodes());
    boolean whole =
        Crew.await(
            scenario.patience(),
            () -> {
              if (analysts.through(Workload.NORTHGATE) >= close) {
                ailing.removeIf(stubborn::serves);
              }
              return ailing.isEmpty();
            });
    if (!whole) {
      ailing.removeIf(stubborn::serves);
      logbook.complain(
          "the fleet did not recover. Not serving: "
              + ailing.stream().map(Cluster.Node::name).toList());
    }
    return whole;
  }

  private Random fork() {
    return new Random(random.nextLong());
  }
}
