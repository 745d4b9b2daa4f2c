package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.node.Host;
import dev.tallymark.node.Kennel;
import dev.tallymark.node.Leash;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;

/**
 * The parts of all programs at a leading member. A turn does a bounded amount, for those that have
 * something to do, however many programs there are and whatever they are.
 */
final class Parts {
  private static final long WORK_A_TURN = 128_000;
  private static final long WORK_A_VISIT = 100;
  private static final int STARTS_A_TURN = 8;

  private final Host host;
  private final Genesis genesis;
  private final String depot;
  private final CommittedLog log;
  private final Unclaimed unclaimed;
  private final Runnable again;
  private final Kennel kennel;
  private final Map<Long, Part> running = new TreeMap<>();

  /** Compiling takes milliseconds, so they start a few in each turn. */
  private final TreeMap<Long, Deployment> unstarted = new TreeMap<>();

  private final Set<Long> stateful = new TreeSet<>();
  private final LinkedHashSet<Long> awake = new LinkedHashSet<>();
  private long logLength;
  private long turns;

  /** {@code again} asks for another turn. */
  Parts(
      Host host,
      Genesis genesis,
      String depot,
      CommittedLog log,
      Unclaimed unclaimed,
      Runnable again) {
    this.unclaimed = unclaimed;
    this.host = host;
    this.genesis = genesis;
    this.depot = depot;
    this.log = log;
    this.again = again;
    kennel = new Kennel(genesis.quotas().atDepot());
  }

  /** By program. It changes as they do. */
  Map<Long, Part> running() {
    return running;
  }

  void follow(Fleet fleet) {
    LongPredicate removed = fleet.removed();
    // Only stateful parts write. With none known, an earlier life may have left something.
    if (running.isEmpty() || stateful.stream().anyMatch(removed::test)) {
      Space.dropRemoved(host.disk(), Space.FEED.key().toBytes(), removed);
    }
    drop(removed);
    for (Deployment program : fleet.programs().values()) {
      if (!running.containsKey(program.id())) {
        unstarted.put(program.id(), program);
      }
    }
  }

  void drop(LongPredicate gone) {
    for (long program : running.keySet().stream().filter(gone::test).toList()) {
      requireNonNull(running.remove(program)).leash().release();
      stateful.remove(program);
      awake.remove(program);
    }
    unstarted.keySet().removeIf(gone::test);
  }

  void work() {
    turns++;
    for (int left = Math.min(STARTS_A_TURN, unstarted.size()); left > 0; left--) {
      start(Planned.of(unstarted.pollFirstEntry().getValue(), genesis));
    }
    if (logLength != log.length()) {
      logLength = log.length();
      awake.addAll(stateful);
    }

    long work = 0;
    for (int left = awake.size(); left > 0 && work < WORK_A_TURN; left--) {
      if (running.get(awake.removeFirst()) instanceof Part part) {
        long before = part.leash().work();
        part.work();
        work += WORK_A_VISIT + part.leash().work() - before;
      }
    }
    if (!awake.isEmpty() || !unstarted.isEmpty()) {
      again.run();
    }
  }

  private void start(Planned planned) {
    var berth = new Lent(planned.program());
    if (planned.plan().stages().getFirst().stateless()) {
      running.put(planned.id(), new StatelessPart(planned, log, unclaimed, berth));
    } else {
      running.put(planned.id(), new StatefulPart(planned, log, host, depot, berth));
      stateful.add(planned.id());
      awake.add(planned.id());
    }
  }

  private final class Lent implements Berth {
    private final long program;
    private final Leash leash;

    Lent(Deployment deployment) {
      program = deployment.id();
      leash = kennel.leash(deployment, host.clock(), this::wake);
    }

    @Override
    public Leash leash() {
      return leash;
    }

    @Override
    public long turn() {
      return turns;
    }

    @Override
    public void wake() {
      awake.add(program);
      again.run();
    }
  }
}
