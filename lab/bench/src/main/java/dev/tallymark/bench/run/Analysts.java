package dev.tallymark.bench.run;

import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.programs.Programs;
import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Adds a run's programs, subscribes to each, and replaces some as the run goes on. */
final class Analysts {
  static final String MAIN_JOB = "missing";

  private static final int PUTS_AT_ONCE = 64;
  private static final int LISTENING_THREADS = 3;
  private static final long MINUTE = 60 * Timetable.SECOND;
  private static final Pattern CROWD_NAME = Pattern.compile("a\\d{4,}_\\w+");

  private record Change(long moment, Runnable action) {}

  private final Settings settings;
  private final Crowd crowd;
  private final Cluster cluster;
  private final Timetable timetable;
  private final Sample sample;
  private final Analyst.Observer observer;
  private final IntFunction<Http> threads;
  private final Programs programs;
  private final Http control;
  private final Deployer deployer;
  private final List<Http> listening;
  private final List<Analyst> everyone = new CopyOnWriteArrayList<>();
  private final List<CompletableFuture<?>> calls = new ArrayList<>();
  private long deploying;

  /** {@code threads} makes a thread that has so many connections to a node. */
  Analysts(Run run, Sample sample, Analyst.Observer observer, IntFunction<Http> threads) {
    this.sample = sample;
    this.observer = observer;
    this.threads = threads;
    settings = run.settings();
    crowd = settings.crowd().orElse(new Crowd(0, List.of(), 0, Optional.empty()));
    cluster = run.cluster();
    timetable = run.timetable();
    programs = new Programs(settings.profile(), crowd.shapes(), crowd.depotsNamed());
    control = threads.apply(PUTS_AT_ONCE);
    deployer = new Deployer(control, run);
    listening =
        Stream.generate(() -> threads.apply(settings.attach() * crowd.programs() + 1_000))
            .limit(LISTENING_THREADS)
            .toList();
  }

  /** Removes the programs that an earlier run left on the fleet. */
  static void clear(Http http, Cluster cluster, List<String> named) {
    JsonNode listed =
        http.insist(HttpMethod.GET, cluster.tallies(), "/v1/programs", "").join().json();
    listed
        .get("programs")
        .valueStream()
        .map(program -> program.get("name").asString())
        .filter(
            name ->
                CROWD_NAME.matcher(name).matches()
                    || named.contains(name)
                    || Workload.NORTHGATE.contains(name)
                    || Programs.intruder(name).isPresent())
        .toList()
        .parallelStream()
        .forEach(
            name ->
                http.insist(HttpMethod.DELETE, cluster.tallies(), Deployer.path(name), "")
                    .handle((_, _) -> true)
                    .join());
  }

  /** In the order of their coming. */
  List<Analyst> everyone() {
    return everyone;
  }

  List<Analyst> with(Analyst.Role role) {
    return everyone.stream().filter(one -> one.role() == role).toList();
  }

  /** How long {@link #deploy} took over the crowd. */
  long deploying() {
    return deploying;
  }

  /** Adds the crowd's programs and then the named ones, with the main job last of all. */
  void deploy(List<Program> named) {
    long begun = Timetable.now();
    OptionalLong beginning = OptionalLong.of(settings.history().from() - 1);
    OptionalLong start = settings.history().millis() > 0 ? OptionalLong.empty() : beginning;
    var room = new Semaphore(PUTS_AT_ONCE);
    for (Program program : programs.take(crowd.programs())) {
      room.acquireUninterruptibly();
      calls.add(add(program, Analyst.Role.CROWD, start).whenComplete((_, _) -> room.release()));
    }
    calls.forEach(CompletableFuture::join);
    deploying = Timetable.now() - begun;
    long backfill = settings.history().backfillMillis();
    for (Program program :
        named.stream().sorted(Comparator.comparing(one -> one.name().equals(MAIN_JOB))).toList()) {
      add(
              program,
              Analyst.Role.NAMED,
              backfill > 0
                  ? OptionalLong.of(timetable.eventTime(Timetable.now()) - backfill)
                  : start)
          .join();
    }
  }

  /** Makes each change when it is due, whatever is still unanswered. Call it at the warm-up. */
  Analysts comeAndGo() throws InterruptedException {
    var random = new SplittableRandom(settings.seed());
    var present = new ArrayList<>(with(Analyst.Role.CROWD));
    var changes = new ArrayList<Change>();
    if (crowd.replacedAMinute() > 0 && !present.isEmpty()) {
      long gap = MINUTE / crowd.replacedAMinute();
      for (long slot = Timetable.now(); slot + gap <= timetable.measuredUntil(); slot += gap) {
        changes.add(
            new Change(
                slot + random.nextLong(gap),
                () -> replace(present, random.nextInt(present.size()))));
      }
    }
    crowd
        .intruder()
        .ifPresent(plan -> changes.add(new Change(plan.moment(timetable), () -> intrude(plan))));
    changes.sort(Comparator.comparingLong(Change::moment));
    for (Change change : changes) {
      Timetable.sleepUntil(change.moment);
      change.action.run();
    }
    calls.forEach(CompletableFuture::join);
    return this;
  }

  /** The programs that should still reach a close. A runaway never will. */
  List<Analyst> behind(long through) {
    boolean backfill = crowd.intruder().filter(Crowd.Intruder::isBackfill).isPresent();
    return everyone.stream()
        .filter(
            one -> one.mayStillHear(through) && (backfill || one.role() != Analyst.Role.INTRUDER))
        .toList();
  }

  private void replace(List<Analyst> present, int index) {
    Analyst leaving = present.get(index);
    // One that is not live, or is suspended, stays, so that the failure is not hidden.
    if (leaving.live().isEmpty() || leaving.suspension().isPresent()) {
      return;
    }
    leaving.remove();
    calls.add(deployer.remove(nodes(calls.size()), Deployer.path(leaving.program().name())));
    calls.add(add(programs.next(), Analyst.Role.CROWD, OptionalLong.empty()));
    present.set(index, everyone.getLast());
  }

  private void intrude(Crowd.Intruder plan) {
    OptionalLong start =
        plan.isBackfill() ? OptionalLong.of(settings.history().from() - 1) : OptionalLong.empty();
    calls.add(add(Programs.intruder(plan.kind()).orElseThrow(), Analyst.Role.INTRUDER, start));
  }

  private CompletableFuture<?> add(Program program, Analyst.Role role, OptionalLong start) {
    int turn = everyone.size();
    var analyst = new Analyst(program, role, timetable, sample, observer);
    everyone.add(analyst);
    int attach = program.name().equals(MAIN_JOB) ? settings.attachMissing() : settings.attach();
    // A thread for each named program, so that reading one's answers is not another's wait.
    Http thread =
        role == Analyst.Role.CROWD ? listening.get(turn % listening.size()) : threads.apply(attach);
    return deployer
        .add(nodes(turn), program, start, program.name().equals(MAIN_JOB))
        .thenAccept(
            terms -> {
              analyst.accepted(terms);
              IntStream.range(0, Math.min(attach, cluster.tallies().size()))
                  .forEach(copy -> analyst.listen(thread, nodes(turn + copy)));
            })
        .exceptionally(
            refusal -> {
              analyst.suspended(String.valueOf(refusal.getMessage()));
              return null;
            });
  }

  /** The tally nodes, each first in its turn. */
  private List<Cluster.Node> nodes(int turn) {
    var nodes = new ArrayList<>(cluster.tallies());
    Collections.rotate(nodes, -turn);
    return nodes;
  }
}
