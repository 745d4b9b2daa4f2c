package dev.tallymark.bench.run;

import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.programs.Programs;
import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Acts the crowd: adds its programs, subscribes to each, and replaces some as the run goes on. */
final class Analysts {
  private static final int PUTS_AT_ONCE = 16;
  private static final int LISTENING_THREADS = 3;
  private static final long MINUTE = 60 * Timetable.SECOND;

  private record Change(long moment, Runnable action) {}

  private final Crowd crowd;
  private final Settings settings;
  private final Cluster cluster;
  private final Programs programs;
  private final Http control;
  private final List<Http> listening;
  private final List<Analyst> everyone = new ArrayList<>();
  private final List<CompletableFuture<?>> calls = new ArrayList<>();
  private Optional<Analyst> intruder = Optional.empty();
  private long deploying;

  Analysts(Crowd crowd, Settings settings, Cluster cluster, IntFunction<Http> threads) {
    this.crowd = crowd;
    this.settings = settings;
    this.cluster = cluster;
    programs = new Programs(settings.profile(), crowd.shapes());
    control = threads.apply(PUTS_AT_ONCE);
    listening =
        IntStream.range(0, LISTENING_THREADS)
            .mapToObj(_ -> threads.apply(2 * crowd.programs() + 100))
            .toList();
  }

  Crowd crowd() {
    return crowd;
  }

  /** In the order of their coming, without the intruder. */
  List<Analyst> everyone() {
    return everyone;
  }

  Optional<Analyst> intruder() {
    return intruder;
  }

  /** How long {@link #deploy} took. */
  long deploying() {
    return deploying;
  }

  /** Returns when the first programs are all added, and have their subscribers. */
  void deploy() {
    List<Program> first = programs.take(crowd.programs());
    long start = Timetable.now();
    var room = new Semaphore(PUTS_AT_ONCE);
    for (Program program : first) {
      room.acquireUninterruptibly();
      everyone.add(new Analyst(program, 0, _ -> Long.MIN_VALUE));
      calls.add(add(everyone.getLast()).whenComplete((_, _) -> room.release()));
    }
    calls.forEach(CompletableFuture::join);
    deploying = Timetable.now() - start;
  }

  /** Makes each change when it is due, whatever is still unanswered. */
  Analysts comeAndGo(Timetable timetable) throws InterruptedException {
    var random = new SplittableRandom(settings.seed());
    var present = new ArrayList<>(everyone);
    var changes = new ArrayList<Change>();
    if (crowd.replacedAMinute() > 0 && !present.isEmpty()) {
      long gap = MINUTE / crowd.replacedAMinute();
      for (long slot = timetable.second(1); slot + gap <= timetable.measuredUntil(); slot += gap) {
        changes.add(
            new Change(
                slot + random.nextLong(gap),
                () -> replace(present, random.nextInt(present.size()), timetable)));
      }
    }
    crowd
        .intruder()
        .ifPresent(
            plan ->
                changes.add(
                    new Change(
                        timetable.measuredFrom()
                            + plan.second() * Timetable.SECOND
                            + Timetable.SECOND / 2,
                        () -> intrude(plan, timetable))));
    changes.sort(Comparator.comparingLong(Change::moment));
    for (Change change : changes) {
      Timetable.sleepUntil(change.moment);
      change.action.run();
    }
    calls.forEach(CompletableFuture::join);
    return this;
  }

  /** Waits until each program has said that there is nothing more. */
  void drain(long through) throws InterruptedException {
    var awaited = new ArrayList<>(everyone);
    if (crowd.intruder().filter(Crowd.Intruder::isBackfill).isPresent()) {
      awaited.add(intruder.orElseThrow());
    }
    long deadline = Timetable.now() + Bench.DRAIN;
    while (Timetable.now() < deadline
        && awaited.stream().anyMatch(one -> one.mayStillHear(through))) {
      Thread.sleep(50);
    }
    everyone.forEach(Analyst::stopListening);
    intruder.ifPresent(Analyst::stopListening);
  }

  private void replace(List<Analyst> present, int index, Timetable timetable) {
    Analyst leaving = present.get(index);
    // One that is not live yet stays, so that a slow start is not hidden.
    if (leaving.live().isEmpty()) {
      return;
    }
    leaving.remove();
    // A 404 is a removal whose first reply was lost.
    calls.add(
        control
            .insist(HttpMethod.DELETE, nodes(calls.size()), path(leaving), "")
            .exceptionally(_ -> null));
    everyone.add(newcomer(programs.next(), timetable.eventTime(Timetable.now()), timetable));
    present.set(index, everyone.getLast());
  }

  private void intrude(Crowd.Intruder plan, Timetable timetable) {
    long since = plan.isBackfill() ? 0 : timetable.eventTime(Timetable.now());
    intruder =
        Optional.of(newcomer(Programs.intruder(plan.kind()).orElseThrow(), since, timetable));
  }

  private Analyst newcomer(Program program, long since, Timetable timetable) {
    var analyst =
        new Analyst(program, since, moment -> timetable.through(timetable.closeDueBy(moment)));
    calls.add(add(analyst));
    return analyst;
  }

  private CompletableFuture<?> add(Analyst analyst) {
    int turn = everyone.size();
    Http thread = listening.get(turn % listening.size());
    return control
        .insist(
            HttpMethod.PUT,
            nodes(turn),
            path(analyst) + "?since=" + analyst.since(),
            analyst.program().source())
        .thenCompose(
            _ ->
                CompletableFuture.anyOf(
                    IntStream.range(0, Math.min(settings.attach(), cluster.tallies().size()))
                        .mapToObj(copy -> analyst.listen(thread, nodes(turn + copy)))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  /** The tally nodes, each first in its turn. */
  private List<Cluster.Node> nodes(int turn) {
    var nodes = new ArrayList<>(cluster.tallies());
    Collections.rotate(nodes, -turn);
    return nodes;
  }

  private static String path(Analyst analyst) {
    return "/v1/programs/" + analyst.program().name();
  }
}
