package dev.tallymark.depot.pair;

import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.Entries;
import dev.tallymark.depot.log.Log;
import dev.tallymark.node.Clock;
import dev.tallymark.seal.Invariant;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The owner's side of a session once the logs are equal. It sends new entries while it syncs them,
 * without waiting for earlier ones, and they are committed when both disks have them.
 */
public final class Lead extends Session {
  private static final long MIN_RESEND_MILLIS = 100;
  private static final long MAX_RESEND_MILLIS = 800;

  /** The replica needs time for what it has been sent, before silence means that it was lost. */
  private static final long WEIGHT_PER_MILLI = 10_000;

  private record Flight(long end, long weight, long since) {}

  private record Waiter(long until, Runnable task) {}

  private final Log log;
  private final Clock clock;
  private final Runnable onCommit;
  private final ArrayDeque<Flight> flights = new ArrayDeque<>();
  private final ArrayDeque<Waiter> commitWaiters = new ArrayDeque<>();
  private final ArrayDeque<Waiter> probeWaiters = new ArrayDeque<>();
  private long weightInFlight;
  private long sent;
  private long durable;
  private long replicaHeld;
  private long replicaDurable;
  private long probe;
  private long probeAnswered;
  private boolean flushDue;
  private boolean syncing;
  private boolean watching;
  private boolean spoke;

  Lead(Reconcile opening, Runnable onCommit) {
    super(opening.self, opening.peer, opening.name);
    this.onCommit = onCommit;
    log = self.log;
    clock = self.host.clock();
    sent = durable = replicaHeld = replicaDurable = log.length();
    log.commit(log.length());
  }

  public void append(List<Entry> entries) {
    Invariant.check(!ended(), "only a leading owner writes");
    log.append(entries);
    long weight = entries.stream().mapToLong(Entries::weight).sum();
    flights.add(new Flight(log.length(), weight, clock.steadyMillis()));
    weightInFlight += weight;
    if (!flushDue) {
      flushDue = true;
      after(0, this::flush); // calls that have already arrived share the message and the sync
    }
  }

  /** Runs the task once all that is now in the log is committed; never, if the session ends. */
  public void whenCommitted(Runnable task) {
    if (log.committed() == log.length()) {
      task.run();
    } else {
      commitWaiters.add(new Waiter(log.length(), task));
    }
  }

  /** Runs the task once the replica has shown that no other pair had taken over by now. */
  public void whenConfirmed(Runnable task) {
    probeWaiters.add(new Waiter(probe + 1, task));
    probe();
  }

  /** Runs the task later, unless the session has ended by then. */
  public void later(long millis, Runnable task) {
    after(millis, task);
  }

  /** The time of day, going by both members' clocks. */
  public long now() {
    return self.time.now();
  }

  public SiteClock time() {
    return self.time;
  }

  public String replica() {
    return peer;
  }

  public long weightInFlight() {
    return weightInFlight;
  }

  public int waiters() {
    return commitWaiters.size() + probeWaiters.size();
  }

  /** How long the oldest entry that is not committed has waited. */
  public long stalledMillis() {
    return flights.isEmpty() ? 0 : clock.steadyMillis() - flights.getFirst().since();
  }

  /** Asks whether the replica is there, unless something else has been sent since the last time. */
  void heartbeat() {
    if (!spoke) {
      probe();
    }
    spoke = false;
  }

  void probe() {
    probe++;
    transmit(sent, List.of());
  }

  @Override
  void receive(Message.InSession message) {
    if (message instanceof Message.Ack ack) {
      self.time.heard(ack.wallMillis());
      replicaHeld = Math.max(replicaHeld, ack.held());
      replicaDurable = Math.max(replicaDurable, ack.durable());
      probeAnswered = Math.max(probeAnswered, ack.probe());
      commit();
      release(probeWaiters, probeAnswered);
    }
  }

  private void flush() {
    flushDue = false;
    spoke = true;
    sync();
    while (sent < log.length()) {
      List<Entry> entries = log.chunk(sent, log.length());
      sent += entries.size();
      transmit(sent - entries.size(), entries);
    }
  }

  private void sync() {
    long length = log.length();
    if (!syncing && durable < length) {
      syncing = true;
      afterSync(
          () -> {
            syncing = false;
            durable = length;
            sync();
            commit();
          });
    }
  }

  private void commit() {
    long committed = Math.min(durable, replicaDurable);
    if (committed > log.committed()) {
      log.commit(committed);
      while (!flights.isEmpty() && flights.getFirst().end() <= committed) {
        weightInFlight -= flights.removeFirst().weight();
      }
      release(commitWaiters, committed);
      onCommit.run();
    }
  }

  private static void release(ArrayDeque<Waiter> waiters, long reached) {
    while (!waiters.isEmpty() && waiters.getFirst().until() <= reached) {
      waiters.removeFirst().task().run();
    }
  }

  private void transmit(long from, List<Entry> entries) {
    send(
        new Message.Append(
            name, log.point(from), entries, log.committed(), probe, clock.wallMillis()));
    if (!watching) {
      watch(MIN_RESEND_MILLIS);
    }
  }

  /** Sends again what is outstanding now, if the replica has not answered it in time. */
  private void watch(long patience) {
    long awaited = sent;
    long awaitedProbe = probe;
    long heldBefore = replicaHeld;
    watching = replicaDurable < awaited || probeAnswered < awaitedProbe;
    if (watching) {
      after(
          patience + Math.min(weightInFlight / WEIGHT_PER_MILLI, MAX_RESEND_MILLIS),
          () -> {
            boolean overdue = replicaDurable < awaited || probeAnswered < awaitedProbe;
            if (overdue) {
              transmit(replicaHeld, log.chunk(replicaHeld, awaited));
            }
            boolean stuck = overdue && replicaHeld == heldBefore;
            watch(stuck ? Math.min(2 * patience, MAX_RESEND_MILLIS) : MIN_RESEND_MILLIS);
          });
    }
  }
}
