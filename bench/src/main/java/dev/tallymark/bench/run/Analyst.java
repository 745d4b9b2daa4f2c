package dev.tallymark.bench.run;

import dev.tallymark.bench.programs.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/** One program of the crowd, and all that its subscriber has been told. */
final class Analyst implements Listener.Ear {
  private final Program program;
  private final long since;
  private final long added = Timetable.now();
  private final LongUnaryOperator closedAt;
  private final List<Listener> listeners = new ArrayList<>();
  private final List<Heard> heard = new ArrayList<>();
  private long progress = Long.MIN_VALUE;
  private OptionalLong live = OptionalLong.empty();
  private OptionalLong stopped = OptionalLong.empty();
  private Optional<String> suspension = Optional.empty();
  private boolean removed;

  /** {@code closedAt} gives the time of the last close that was due at a moment. */
  Analyst(Program program, long since, LongUnaryOperator closedAt) {
    this.program = program;
    this.since = since;
    this.closedAt = closedAt;
  }

  Program program() {
    return program;
  }

  long since() {
    return since;
  }

  /** When its PUT was sent. */
  long added() {
    return added;
  }

  synchronized CompletableFuture<Void> listen(Http http, List<Cluster.Node> nodes) {
    listeners.add(new Listener(http, nodes, program.name(), this));
    return listeners.getLast().connected();
  }

  synchronized void stopListening() {
    listeners.forEach(Listener::stop);
  }

  synchronized void remove() {
    removed = true;
    stopListening();
  }

  @Override
  public synchronized void answer(Heard answer) {
    heard.add(answer);
  }

  @Override
  public synchronized void progress(long through) {
    progress = Math.max(progress, through);
    long now = Timetable.now();
    if (live.isEmpty()
        && through >= closedAt.applyAsLong(Math.max(added, now - Timetable.SECOND))) {
      live = OptionalLong.of(now);
    }
  }

  @Override
  public synchronized void suspended(String reason) {
    suspension = Optional.of(reason);
    stopped = OptionalLong.of(Timetable.now());
  }

  synchronized List<Heard> heard() {
    return List.copyOf(heard);
  }

  /** When its progress first had every close that was due before its PUT, or a second ago. */
  synchronized OptionalLong live() {
    return live;
  }

  synchronized OptionalLong stopped() {
    return stopped;
  }

  synchronized Optional<String> suspension() {
    return suspension;
  }

  /** If it was removed: how far it had promised every answer by then. */
  synchronized OptionalLong removedAt() {
    return removed ? OptionalLong.of(progress) : OptionalLong.empty();
  }

  synchronized boolean mayStillHear(long through) {
    return !removed && suspension.isEmpty() && progress < through;
  }
}
