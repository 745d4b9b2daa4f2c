package dev.tallymark.depot.pair;

import static dev.tallymark.depot.pair.SiteTimes.TIMES;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.Entries;
import dev.tallymark.depot.log.Log;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.CloseTrace;
import dev.tallymark.node.Pace;
import dev.tallymark.seal.Invariant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The owner's side of a session once the logs are equal. It sends new entries while it syncs them,
 * without waiting for earlier ones, and they are committed when both disks have them.
 */
public final class Lead extends Session {
  private static final long SECOND = 1000;
  private static final long MIN_RESEND_MILLIS = 100;
  private static final long MAX_RESEND_MILLIS = 800;

  /** The replica needs time for what it has been sent, before silence means that it was lost. */
  private static final long WEIGHT_PER_MILLI = 10_000;

  /** More than this is sent again only if it was lost, or its copies could fill a slow line. */
  private static final long LIGHT_WEIGHT = 8 << 10;

  /** An answer to this probe shows whether the entries before {@code end} have come. */
  private record Doubt(long probe, long end) {}

  private record Flight(long end, long weight, long since) {}

  private record Waiter(long until, Runnable task) {}

  /** What was outstanding when the wait for the replica began, and how much it held then. */
  private record Awaited(long end, long probe, long held, long patience) {}

  private final Log log;
  private final Clock clock;

  /** Is told the weight of what has been committed. */
  private final LongConsumer onCommit;

  private final Runnable onQuestion;
  private final long outageMillis;
  private final Alarm resend;
  private final Pace pace = new Pace();
  private final ArrayDeque<Flight> flights = new ArrayDeque<>();
  private final ArrayDeque<Waiter> commitWaiters = new ArrayDeque<>();
  private final ArrayDeque<Waiter> probeWaiters = new ArrayDeque<>();
  private CommittedLog.Prefix lastClose;
  private long weightInFlight;
  private long sent;
  private long durable;
  private long replicaHeld;
  private long replicaDurable;
  private long probe;
  private long probeAnswered;
  private long lastAckAt;
  private boolean flushDue;
  private boolean syncing;
  private @Nullable Awaited awaited;
  private @Nullable Doubt doubt;
  private boolean spoke;

  Lead(Reconcile opening, long outageMillis, LongConsumer onCommit, Runnable onQuestion) {
    super(opening.self, opening.peer, opening.name);
    this.onCommit = onCommit;
    this.onQuestion = onQuestion;
    this.outageMillis = outageMillis;
    log = self.log;
    clock = self.host.clock();
    sent = durable = replicaHeld = replicaDurable = log.length();
    lastAckAt = clock.steadyMillis();
    log.commit(log.length());
    lastClose = log.origin();
    resend = new Alarm(clock, this::resendIfOverdue);
  }

  public void append(List<Entry> entries) {
    Invariant.check(!ended(), "only a leading owner writes");
    log.append(entries);
    if (entries.getLast() instanceof Entry.Close) {
      lastClose = log.prefix(log.length());
      self.host.trace().passed(CloseTrace.Step.LOGGED, lastClose.horizon());
    }
    long weight = entries.stream().mapToLong(Entries::weight).sum();
    flights.add(new Flight(log.length(), weight, clock.steadyMillis()));
    weightInFlight += weight;
    self.meter.logGrew(weight);
    if (!flushDue) {
      flushDue = true;
      after(0, this::flush); // calls that have already arrived share the message and the sync
    }
    checkInvariants();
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

  /**
   * How long this process had been out of step when the session began. Ages, if it has just
   * started.
   */
  public long outageMillis() {
    return outageMillis;
  }

  public long committed() {
    return log.committed();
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

  /** How long entries take to be committed. */
  public Pace pace() {
    return pace;
  }

  /** For people to look at: the replica has replied of late, and no entry has waited long. */
  public boolean canCommit() {
    return clock.steadyMillis() - lastAckAt < TIMES.inStepMillis() && !isTooSlow();
  }

  /** Whether commits take so long that calls are given up. */
  boolean isTooSlow() {
    return Math.max(stalledMillis(), flights.isEmpty() ? 0 : pace.usualMillis())
        >= TIMES.inStepMillis();
  }

  void start() {
    probe();
    after(SECOND - Math.floorMod(clock.wallMillis(), SECOND), this::heartbeat);
  }

  /**
   * Asks whether the replica is there, unless something else has been sent since the last time. It
   * runs on each second, so that an idle process wakes once for this and for its close.
   */
  private void heartbeat() {
    if (!spoke) {
      probe();
    }
    spoke = false;
    long late = Math.floorMod(clock.wallMillis() + SECOND / 2, SECOND) - SECOND / 2;
    after(SECOND - late, this::heartbeat);
  }

  boolean awaitsReply() {
    return !isAnswered(sent, probe);
  }

  void probe() {
    probe++;
    transmit(sent, List.of());
  }

  @Override
  void receive(Message.InSession message) {
    if (message instanceof Message.Ack ack) {
      lastAckAt = clock.steadyMillis();
      self.time.heard(ack.wallMillis());
      replicaHeld = Math.max(replicaHeld, ack.held());
      replicaDurable = Math.max(replicaDurable, ack.durable());
      probeAnswered = Math.max(probeAnswered, ack.probe());
      resendIfLost();
      commit();
      release(probeWaiters, probeAnswered);
      if (isAnswered(sent, probe)) {
        awaited = null;
        resend.cancel();
      }
      checkInvariants();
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
    checkInvariants();
  }

  private void sync() {
    long length = log.length();
    if (!syncing && durable < length) {
      syncing = true;
      afterSync(
          () -> {
            syncing = false;
            traceClose(CloseTrace.Step.SYNCED, durable, length);
            durable = length;
            sync();
            commit();
            checkInvariants();
          });
    }
  }

  private void commit() {
    long committed = Math.min(durable, replicaDurable);
    if (committed > log.committed()) {
      traceClose(CloseTrace.Step.COMMITTED, log.committed(), committed);
      log.commit(committed);
      long weightBefore = weightInFlight;
      while (!flights.isEmpty() && flights.getFirst().end() <= committed) {
        pace.note(flights.getFirst().since(), clock.steadyMillis());
        weightInFlight -= flights.removeFirst().weight();
      }
      long weight = weightBefore - weightInFlight;
      release(commitWaiters, committed);
      onCommit.accept(weight);
    }
  }

  /** After each step. A task that the step has released may have ended the session. */
  private void checkInvariants() {
    if (ended()) {
      return;
    }
    long length = log.length();
    Invariant.check(
        log.committed() <= Math.min(durable, replicaDurable), "what is committed is on both disks");
    Invariant.check(durable <= length && sent <= length, "only the owner's entries are counted");
    Invariant.check(
        replicaDurable <= replicaHeld && replicaHeld <= sent,
        "the replica has only what it was sent");
    Invariant.check(probeAnswered <= probe, "the replica answers only what it was asked");
    Invariant.check(flushDue || sent == length, "every entry is sent, or about to be");
    Invariant.check(flushDue || syncing || durable == length, "and synced");
    Invariant.check(
        (flights.isEmpty() ? log.committed() : flights.getLast().end()) == length,
        "each entry is committed or in flight");
  }

  private void traceClose(CloseTrace.Step step, long from, long to) {
    if (from < lastClose.position() && lastClose.position() <= to) {
      self.host.trace().passed(step, lastClose.horizon());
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
    onQuestion.run();
    if (awaited == null) {
      watch(MIN_RESEND_MILLIS);
    }
  }

  /** Sends again what is outstanding now, if the replica has not answered it in time. */
  private void watch(long patience) {
    awaited = isAnswered(sent, probe) ? null : new Awaited(sent, probe, replicaHeld, patience);
    if (awaited != null) {
      resend.within(patience + Math.min(weightInFlight / WEIGHT_PER_MILLI, MAX_RESEND_MILLIS));
    }
  }

  private void resendIfOverdue() {
    if (!ended() && awaited instanceof Awaited before) {
      boolean overdue = !isAnswered(before.end, before.probe);
      if (overdue) {
        repeatOrAsk(before.end);
      }
      boolean stuck = overdue && replicaHeld == before.held;
      watch(stuck ? Math.min(2 * before.patience, MAX_RESEND_MILLIS) : MIN_RESEND_MILLIS);
    }
  }

  private void repeatOrAsk(long end) {
    if (doubt == null) {
      List<Entry> entries = log.chunk(replicaHeld, end);
      if (entries.stream().mapToLong(Entries::weight).sum() <= LIGHT_WEIGHT) {
        transmit(replicaHeld, entries);
        return;
      }
      doubt = new Doubt(probe + 1, end);
    }
    probe();
  }

  private void resendIfLost() {
    if (doubt instanceof Doubt(long asked, long end) && probeAnswered >= asked) {
      doubt = null;
      if (replicaHeld < end) {
        transmit(replicaHeld, log.chunk(replicaHeld, end));
      }
    }
  }

  private boolean isAnswered(long end, long asked) {
    return replicaDurable >= end && probeAnswered >= asked;
  }
}
