package dev.tallymark.bench.run;

import dev.tallymark.bench.programs.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** One program of a run, and what its subscriber has been told. It keeps the sampled answers. */
final class Analyst implements Listener.Ear {
  enum Role {
    /** One of the programs that the run names, such as {@code missing}. */
    NAMED,
    CROWD,
    INTRUDER
  }

  /** Is told of each event as it comes. */
  interface Observer {
    /** For the first copy of an answer. */
    void answered(Analyst analyst, Heard answer);

    void progressed(Analyst analyst, long from, long through);
  }

  private final Program program;
  private final Role role;
  private final Timetable timetable;
  private final Sample sample;
  private final Observer observer;
  private final long added = Timetable.now();
  private final List<Listener> listeners = new ArrayList<>();
  private final List<Heard> heard = new ArrayList<>();

  /** With several subscriptions: how many copies have come of each row that some still owe. */
  private final Map<String, Integer> copies = new HashMap<>();

  private Optional<Deployer.Terms> terms = Optional.empty();
  private long progress = Long.MIN_VALUE;
  private OptionalLong live = OptionalLong.empty();
  private OptionalLong stopped = OptionalLong.empty();
  private Optional<String> suspension = Optional.empty();
  private boolean removed;

  Analyst(Program program, Role role, Timetable timetable, Sample sample, Observer observer) {
    this.program = program;
    this.role = role;
    this.timetable = timetable;
    this.sample = sample;
    this.observer = observer;
  }

  Program program() {
    return program;
  }

  Role role() {
    return role;
  }

  /** When its PUT was sent. */
  long added() {
    return added;
  }

  synchronized void accepted(Deployer.Terms given) {
    terms = Optional.of(given);
  }

  /** Empty unless the fleet has accepted it. */
  synchronized Optional<Deployer.Terms> terms() {
    return terms;
  }

  synchronized void listen(Http http, List<Cluster.Node> nodes) {
    listeners.add(new Listener(http, nodes, program.name(), this));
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
    if (decides(answer.row())) {
      heard.add(answer);
    }
    if (listeners.size() < 2 || isFirstCopy(answer.row())) {
      observer.answered(this, answer);
    }
  }

  @Override
  public synchronized void progress(long through) {
    if (through > progress) {
      observer.progressed(this, progress, through);
      progress = through;
    }
    long now = Timetable.now();
    long current = timetable.closeDueBy(Math.max(added, now - Timetable.SECOND));
    if (live.isEmpty() && through >= timetable.through(current)) {
      live = OptionalLong.of(now);
    }
  }

  @Override
  public synchronized void suspended(String reason) {
    suspension = Optional.of(reason);
    stopped = OptionalLong.of(Timetable.now());
  }

  /** Whether the sample decides this answer. */
  boolean decides(String row) {
    return sample.decides(program, row);
  }

  synchronized List<Heard> heard() {
    return List.copyOf(heard);
  }

  /** How far it has promised every answer. */
  synchronized long promised() {
    return progress;
  }

  /** When its progress first had every close that was due before its PUT, or a second ago. */
  synchronized OptionalLong live() {
    return live;
  }

  synchronized OptionalLong stopped() {
    return stopped;
  }

  /** Why it was suspended or refused. */
  synchronized Optional<String> suspension() {
    return suspension;
  }

  synchronized boolean isRemoved() {
    return removed;
  }

  synchronized boolean mayStillHear(long through) {
    return !removed && suspension.isEmpty() && progress < through;
  }

  private boolean isFirstCopy(String row) {
    int count = copies.merge(row, 1, Integer::sum);
    copies.remove(row, listeners.size());
    return count == 1;
  }
}
