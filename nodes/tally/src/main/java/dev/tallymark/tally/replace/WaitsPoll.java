package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.FactDeadlines;
import dev.tallymark.analyzer.lookback.TakenWaits;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.waits.OpenRows;
import dev.tallymark.analyzer.waits.PlanWaits;
import dev.tallymark.analyzer.waits.WaitingStep;
import dev.tallymark.engine.Constants;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.FleetDeadlines;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.twin.PendingRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Asks the shards which waits of some programs are open on facts that are gone. */
public final class WaitsPoll {
  /** Calls back once, with the reply of a twin of each shard, unless some shard gave none. */
  public interface Shards {
    void ask(
        Deployment run, PendingRows.Question question, Consumer<Optional<List<PendingRows>>> done);
  }

  /** By the programs' names. */
  record Result(SortedMap<String, ExpiredWaits> waits, List<String> silent) {}

  private record Run(Deployment run, Plan plan, List<WaitingStep> steps) {}

  /**
   * @param ends by output. No wait on the facts that the guards leave out lasts longer.
   * @param runs are to be asked, unless it is clear already what they could tell
   */
  private record Inquiry(
      TakenWaits guards,
      long progress,
      long seen,
      Map<String, Long> ends,
      List<Run> runs,
      Optional<ExpiredWaits> clear) {
    static Inquiry needless(ExpiredWaits waits) {
      return new Inquiry(
          new TakenWaits(Time.NEVER, false, 0),
          Time.NEVER,
          Time.NEVER,
          Map.of(),
          List.of(),
          Optional.of(waits));
    }

    static Inquiry futile(String reason) {
      return needless(new ExpiredWaits.Unknown(reason));
    }
  }

  /** {@code supposed} stands in for what the depots have told. */
  private record Asked(
      Deployment program,
      long kept,
      long progress,
      boolean hasStopped,
      Optional<FactDeadlines> supposed) {}

  private final Cutover.Context context;
  private final Fleet fleet;
  private Consumer<Result> done = _ -> {};
  private final Result result = new Result(new TreeMap<>(), new ArrayList<>());
  private int unanswered;

  WaitsPoll(Cutover.Context context, Fleet fleet) {
    this.context = context;
    this.fleet = fleet;
  }

  /** What a change at that time could do, under the present retention. On any thread. */
  RetentionForChanges.Expiry outlook(Deployment program, long now) {
    OptionalLong kept = fleet.retention().factsMillis();
    return kept.isEmpty()
        ? RetentionForChanges.Expiry.BARS_CHANGES
        : outlook(program, now, now + 1 - kept.getAsLong());
  }

  /** The same, with the facts from {@code firstKept} on. */
  RetentionForChanges.Expiry outlook(Deployment program, long now, long firstKept) {
    LongFunction<Optional<ExpiredWaits>> ifAllAreDueAt =
        due -> {
          FactDeadlines deadlines = (_, _, _) -> due;
          var asked = new Asked(program, firstKept, now, false, Optional.of(deadlines));
          return inquiryOf(asked, Optional.empty()).clear;
        };
    if (ifAllAreDueAt.apply(Time.FOR_EVER).isEmpty()) {
      return RetentionForChanges.Expiry.IS_HARMLESS;
    }
    return ifAllAreDueAt.apply(Time.NEVER).orElse(null) instanceof ExpiredWaits.Found
        ? RetentionForChanges.Expiry.MUST_FOLLOW_DEADLINES
        : RetentionForChanges.Expiry.BARS_CHANGES;
  }

  /** {@code edit} gives a program's next version, if that has other rules. */
  void start(
      List<Deployment> programs,
      Function<Deployment, Optional<ProgramVersion>> edit,
      Consumer<Result> then) {
    done = then;
    List<Asked> asked =
        programs.stream()
            .map(
                one ->
                    new Asked(
                        one,
                        MissingFacts.firstKept(fleet, one),
                        Math.max(context.answers().progress(one), one.requestedStart().start()),
                        one.versionRuns().stream().anyMatch(context.answers()::hasStopped),
                        Optional.empty()))
            .filter(one -> one.kept > one.program.requestedStart().firstFact())
            .toList();
    unanswered = asked.size();
    if (asked.isEmpty()) {
      done.accept(result);
      return;
    }
    context
        .workers()
        .map(
            asked,
            one -> inquiryOf(one, edit.apply(one.program)),
            inquiries -> {
              for (int i = 0; i < asked.size(); i++) {
                ask(asked.get(i).program.name(), inquiries.get(i), List.of());
              }
            });
  }

  /** On a worker's thread. */
  private Inquiry inquiryOf(Asked asked, Optional<ProgramVersion> edit) {
    Deployment program = asked.program;
    long kept = asked.kept;
    List<Deployment> runs =
        program.versionRuns().stream()
            .filter(run -> !run.isCatchUp() && run.tenure().until() > asked.progress)
            .toList();
    List<ProgramVersion> versions =
        Stream.concat(
                program.history().stream()
                    .filter(
                        one ->
                            runs.stream().anyMatch(run -> run.tenure().version() == one.number())),
                edit.stream())
            .toList();
    var analyses = new VersionAnalyses(context.genesis(), fleet.revisions());
    List<Optional<TakenWaits>> firsts =
        versions.stream()
            .filter(version -> analyses.lastWaitOnFactsBefore(version, kept) > asked.progress)
            .map(version -> analyses.forTakingOver(version, asked.progress, kept))
            .toList();
    if (firsts.isEmpty()) {
      return Inquiry.needless(ExpiredWaits.NOT_ASKED);
    }
    if (firsts.stream().anyMatch(Optional::isEmpty)) {
      return Inquiry.futile("its rules would read some of them for later rows too");
    }
    TakenWaits guards =
        firsts.stream().flatMap(Optional::stream).reduce(TakenWaits::and).orElseThrow();
    long first = guards.first();
    var ends = new TreeMap<String, Long>();
    for (Deployment run : runs) {
      if (!(endsOfWaits(run, asked, first, analyses, true).orElse(null)
          instanceof Map<String, Long> own)) {
        return Inquiry.futile("its rules cannot be read again");
      }
      own.forEach((output, last) -> ends.merge(output, last, Math::max));
    }
    if (edit.flatMap(next -> addedThatMayWait(next, asked, first, ends.keySet(), analyses))
            .orElse(null)
        instanceof String output) {
      return Inquiry.futile("no shard has the waits of its new output `%s`".formatted(output));
    }
    long end = lastOf(ends);
    if (end <= asked.progress) {
      return Inquiry.needless(ExpiredWaits.Found.endedBy(end, guards, asked.progress));
    }
    if (asked.hasStopped) {
      return Inquiry.futile("it is suspended, so its shards cannot tell" + untilWhen(end));
    }
    long lateness = versions.stream().mapToLong(analyses::lateness).max().orElseThrow();
    if (asked.progress < first - 1 + lateness) {
      return Inquiry.futile(
          "its shards can tell only once its progress is at " + (first - 1 + lateness));
    }
    var planned = new ArrayList<Run>();
    for (Deployment run : runs) {
      Planned loaded = Planned.of(run, context.genesis());
      PlanWaits waits = PlanWaits.of(loaded.plan(), guards, asked.progress);
      // The waits at a lost depot have gone with it.
      boolean isOpenAtDepots =
          waits.hidesAtDepots()
              && endsOfWaits(run, asked, first, analyses, false)
                  .filter(own -> lastOf(own) <= asked.progress)
                  .isEmpty();
      if (loaded.unusable().isPresent() || waits.hidesAtShards() || isOpenAtDepots) {
        return Inquiry.futile(
            "its shards cannot tell, since it waits at the depots or joins several facts"
                + untilWhen(end));
      }
      planned.add(new Run(run, loaded.plan(), waits.steps()));
    }
    return new Inquiry(
        guards, asked.progress, asked.progress - lateness, ends, planned, Optional.empty());
  }

  /** By the deadlines that the depots have seen in the facts before {@code first}. */
  private Optional<SortedMap<String, Long>> endsOfWaits(
      Deployment run, Asked asked, long first, VersionAnalyses analyses, boolean withLostSites) {
    long since = run.startPoint().scope().hasTakenWaits() ? Time.NEVER : run.since();
    Schema schema = context.genesis().atRevision(run.schemaRevision()).schema();
    FactDeadlines deadlines =
        asked.supposed.orElseGet(
            () -> new FleetDeadlines(fleet, schema, run.origin(), since, withLostSites));
    return asked.program.history().stream()
        .filter(version -> version.number() == run.tenure().version())
        .findAny()
        .flatMap(version -> analyses.endsOfWaitsBefore(version, first, deadlines));
  }

  /** An added output owes every row that is final after the change, as a new program does. */
  private Optional<String> addedThatMayWait(
      ProgramVersion next, Asked asked, long first, Set<String> running, VersionAnalyses analyses) {
    Schema schema = context.genesis().atRevision(next.schemaRevision()).schema();
    long since = asked.program.requestedStart().firstFact();
    return analyses
        .endsOfWaitsBefore(
            next, first, new FleetDeadlines(fleet, schema, asked.program.origin(), since, true))
        .stream()
        .flatMap(ends -> ends.entrySet().stream())
        .filter(end -> !running.contains(end.getKey()) && end.getValue() > asked.progress)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private static long lastOf(Map<String, Long> ends) {
    return ends.values().stream().reduce(Time.NEVER, Math::max);
  }

  private static String untilWhen(long end) {
    return end == Time.FOR_EVER
        ? ""
        : ". By the deadlines in those facts, a wait can last until " + end;
  }

  private void ask(String name, Inquiry inquiry, List<List<PendingRows>> replies) {
    if (replies.size() == inquiry.runs.size()) {
      result.waits.put(name, inquiry.clear.orElseGet(() -> merged(inquiry, replies)));
      answered();
      return;
    }
    long latestClose =
        ClosingClock.allowanceOf(fleet, context.genesis()).isPresent()
            ? context.host().clock().wallMillis()
            : Time.FOR_EVER - 1;
    context
        .shards()
        .ask(
            inquiry.runs.get(replies.size()).run,
            new PendingRows.Question(
                inquiry.guards.first(), inquiry.guards.ofAllRules(), inquiry.progress, latestClose),
            reply -> {
              if (reply.isPresent()) {
                ask(name, inquiry, Stream.concat(replies.stream(), reply.stream()).toList());
              } else {
                result.silent.add(name);
                answered();
              }
            });
  }

  private void answered() {
    if (--unanswered == 0) {
      done.accept(result);
    }
  }

  private static ExpiredWaits merged(Inquiry inquiry, List<List<PendingRows>> replies) {
    List<PendingRows> all = replies.stream().flatMap(List::stream).toList();
    if (!all.stream().allMatch(PendingRows::areAll)) {
      return new ExpiredWaits.Unknown(
          "its shards have yet to look at too many of them, which they do within a day of each. Keep facts for longer than that");
    }
    long joinsUntil = all.stream().mapToLong(PendingRows::joinsUntil).max().orElse(Time.NEVER);
    if (joinsUntil != Time.NEVER) {
      return new ExpiredWaits.Unknown(
          "later facts can still join some of them. The last of their deadlines is %d, and a change can pass once that wait has ended"
              .formatted(joinsUntil));
    }
    boolean areFew = all.stream().mapToInt(one -> one.rows().size()).sum() <= PendingRows.MOST;
    var open = new ArrayList<OpenRows>();
    for (int i = 0; i < replies.size() && areFew; i++) {
      Run run = inquiry.runs.get(i);
      var bySteps = new TreeMap<Integer, List<OpenRows.Row>>();
      replies.get(i).stream()
          .flatMap(shard -> shard.rows().stream())
          .sorted((one, other) -> Arrays.compare(one.values(), other.values()))
          .forEach(
              row ->
                  bySteps
                      .computeIfAbsent(row.step(), _ -> new ArrayList<>())
                      .add(rowOf(row, run.steps.get(row.step()))));
      bySteps.forEach((step, rows) -> open.add(new OpenRows(run.plan, step, rows)));
    }
    return new ExpiredWaits.Found(
        inquiry.guards,
        inquiry.seen,
        inquiry.progress,
        all.stream().mapToLong(PendingRows::passed).max().orElse(Time.NEVER),
        List.copyOf(open),
        all.stream().mapToLong(PendingRows::lastDue).max().orElse(Time.NEVER),
        areFew,
        inquiry.runs.stream().map(Run::plan).toList(),
        inquiry.ends.keySet().stream()
            .filter(output -> inquiry.ends.getOrDefault(output, Time.NEVER) > inquiry.progress)
            .collect(Collectors.toSet()),
        Math.min(
            lastOf(inquiry.ends),
            all.stream().mapToLong(PendingRows::latestWitness).max().orElse(Time.NEVER)));
  }

  private static OpenRows.Row rowOf(PendingRows.Row row, WaitingStep waiting) {
    return new OpenRows.Row(
        Constants.of(row.values(), waiting.step().candidate().arguments()), row.due());
  }
}
