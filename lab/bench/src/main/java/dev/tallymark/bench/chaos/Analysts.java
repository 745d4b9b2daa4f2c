package dev.tallymark.bench.chaos;

import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.play.Clients;
import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.run.Workload;
import dev.tallymark.client.Refused;
import dev.tallymark.client.TallyClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Northgate's programs, which run throughout, and visitors' copies of them, which come and go. */
final class Analysts implements AutoCloseable {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final int MOST_VISITORS = 3;
  private static final int LOOKS_FOR_A_SUSPENSION = 12;
  private static final int VISITS_IN_A_LONG_RUN = 60;

  private final SortedMap<String, Follower> followers = new ConcurrentSkipListMap<>();
  private final Cluster cluster;
  private final TallyClient client;
  private final TallyClient admin;
  private final Path home;
  private final Logbook logbook;
  private final SealReader seals;
  private final Random random;
  private int suspensions;

  Analysts(Clients clients, Path home, Logbook logbook, SealReader seals, Random random) {
    cluster = clients.cluster();
    client = clients.analyst();
    admin = clients.admin();
    this.home = home;
    this.logbook = logbook;
    this.seals = seals;
    this.random = random;
  }

  void addNorthgate() throws IOException, InterruptedException {
    if (!client.programs().isEmpty()) {
      throw new IOException("the fleet must be new, but it has programs");
    }
    for (String name : Workload.NORTHGATE) {
      add(name, name, 0);
    }
  }

  /** Adds and removes visitors for as long as the run goes on. The last few stay. */
  void visit(Duration length, BooleanSupplier over, LongSupplier eventTime)
      throws IOException, InterruptedException {
    long meanGap = Math.max(4_000, length.toMillis() / VISITS_IN_A_LONG_RUN);
    var present = new ArrayList<String>();
    for (int visit = 0;
        !Crew.await(Duration.ofMillis(random.nextLong(2 * meanGap)), over);
        visit++) {
      if (present.size() == MOST_VISITORS) {
        remove(present.remove(random.nextInt(present.size())));
      }
      String workload = Workload.NORTHGATE.get(random.nextInt(Workload.NORTHGATE.size()));
      // Mostly recent, but anything from the very start to a few hours ahead.
      long since =
          (long) ((eventTime.getAsLong() + 3 * HOUR) * (1 - Math.pow(random.nextDouble(), 3)));
      if (!addIfRetained(workload + "-" + visit, workload, since)) {
        continue;
      }
      present.add(workload + "-" + visit);
      String victim = present.get(random.nextInt(present.size()));
      if (random.nextInt(3) == 0 && !suspendAndResume(victim)) {
        present.remove(victim);
        remove(victim);
      }
    }
    System.out.printf("Programs suspended and resumed: %d%n", suspensions);
  }

  /**
   * With no quotas it is suspended at its first work. False if its facts have expired, so that it
   * cannot go on.
   */
  private boolean suspendAndResume(String name) throws IOException, InterruptedException {
    try {
      admin.resume(name, 0);
      boolean suspended = false;
      for (int look = 0; look < LOOKS_FOR_A_SUSPENSION && !suspended; look++) {
        Thread.sleep(250);
        suspended = client.isSuspended(name);
      }
      admin.resume(name, 1);
      suspensions += suspended ? 1 : 0;
      return true;
    } catch (Refused e) {
      if (e.status() != 422) {
        throw e;
      }
      return false;
    }
  }

  List<String> programs() {
    return List.copyOf(followers.keySet());
  }

  /** The least progress that these programs' subscribers have heard. */
  long through(List<String> programs) {
    return programs.stream()
        .mapToLong(name -> requireNonNull(followers.get(name)).through())
        .min()
        .orElseThrow();
  }

  @Override
  public void close() {
    followers.values().forEach(Follower::close);
  }

  private void add(String name, String workload, long since)
      throws IOException, InterruptedException {
    client.addSince(name, Workload.named(workload, home).source(), since);
    logbook.added(name, workload, since);
    followers.put(
        name,
        new Follower(
            name,
            "first",
            cluster,
            cluster.tallies(),
            logbook,
            id -> seals.offer(new SealReader.Seal(name, id)),
            random.nextLong()));
  }

  private boolean addIfRetained(String name, String workload, long since)
      throws IOException, InterruptedException {
    try {
      add(name, workload, since);
      return true;
    } catch (Refused e) {
      if (e.status() != 422) {
        throw e;
      }
      logbook.tooOld(name, since);
      return false;
    }
  }

  private void remove(String name) throws IOException, InterruptedException {
    requireNonNull(followers.remove(name)).close();
    logbook.removing(name);
    client.remove(name);
  }
}
