package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.ChangeChain.Step;
import dev.tallymark.oracle.change.Beginning;
import dev.tallymark.oracle.change.ChangeJudge;
import dev.tallymark.oracle.change.ChangeJudge.Reading;
import dev.tallymark.oracle.change.Goal;
import dev.tallymark.oracle.change.Goal.Breach;
import dev.tallymark.oracle.change.Succession;
import dev.tallymark.oracle.change.Version;
import dev.tallymark.oracle.naive.WaitBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ForkJoinPool;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Runs chains of changes through the compiler and the engines, twice, and holds what they give
 * against each {@link Goal}. It shrinks the first failures of each kind.
 */
final class ChangeChecker {
  private static final int SHRUNK_OF_EACH_KIND = Integer.getInteger("tallymark.shrink", 1);

  private static final Pattern GRACE = Pattern.compile("(?:y \\+|\\.late scan) (\\d+)");

  private final Map<String, Integer> counts = new ConcurrentSkipListMap<>();
  private final Map<String, NavigableSet<Long>> failures = new ConcurrentSkipListMap<>();

  private ChangeChecker() {}

  /** Gives how often each thing happened. In a run of the usual length, the expected ones must. */
  static Map<String, Integer> run(
      int usually, LongFunction<Optional<ChangeChain>> chains, String... expected) {
    var checker = new ChangeChecker();
    try (var pool = new ForkJoinPool(Runtime.getRuntime().availableProcessors())) {
      pool.submit(
              () ->
                  Campaign.seeds(usually)
                      .parallel()
                      .forEach(seed -> chains.apply(seed).ifPresent(c -> checker.note(c, seed))))
          .join();
      System.out.println(checker.counts);
      checker.failures.forEach(
          (kind, seeds) ->
              System.out.printf(
                  "  FAILED %d: %s, seeds %s%n",
                  seeds.size(), kind, seeds.stream().limit(6).toList()));
      System.out.println(pool.submit(() -> checker.report(chains)).join());
    }
    assertThat(checker.failures.keySet()).as("kinds of failure").isEmpty();
    for (String thing : Campaign.seeds(usually).count() >= usually ? expected : new String[0]) {
      assertThat(checker.counts.get(thing)).as(thing).isPositive();
    }
    return checker.counts;
  }

  /** Gives the rows that came, if no goal is broken. */
  static Set<Row> rowsOf(ChangeChain chain) {
    assertThat(new ChangeChecker().breaches(chain, 0)).as("%s", chain).isEmpty();
    return allOf(plan(chain, 0).run().given());
  }

  private void note(ChangeChain chain, long seed) {
    for (String kind : findings(chain, seed).keySet()) {
      failures
          .computeIfAbsent(kind + " in " + chain.name(), _ -> new ConcurrentSkipListSet<>())
          .add(seed);
    }
  }

  /** The first of each kind. */
  private Map<String, String> findings(ChangeChain chain, long seed) {
    try {
      return breaches(chain, seed).stream()
          .collect(Collectors.toMap(one -> one.goal().name(), Breach::detail, (first, _) -> first));
    } catch (RuntimeException | AssertionError | StackOverflowError failure) {
      var frames = Arrays.stream(failure.getStackTrace()).limit(8).toList();
      return Map.of(failure.getClass().getSimpleName(), failure + " " + frames);
    }
  }

  private List<Breach> breaches(ChangeChain chain, long seed) {
    var breaches = new ArrayList<Breach>();
    VersionChain fleet = plan(chain, seed);
    VersionChain.Outcome outcome = fleet.run();
    List<Version> versions =
        outcome.steps().stream().map(one -> Version.of(one.version(), one.beginning())).toList();
    for (String output : outcome.steps().getLast().version().oracle().outputs()) {
      // An added output begins as a program does.
      int first =
          (int)
              outcome.steps().stream()
                  .takeWhile(one -> !one.version().oracle().outputs().contains(output))
                  .count();
      List<Set<List<Object>>> given =
          outcome.given().stream().skip(first).map(rows -> valuesOf(rows, output)).toList();
      var succession = new Succession(versions.subList(first, versions.size()), output);
      Reading reading = first == 0 ? chain.reading() : new Reading(row -> row, false);
      breaches.addAll(ChangeJudge.breaches(succession, reading, given));
    }
    for (VersionChain.Refusal refusal : outcome.refused()) {
      Step step = refusal.step();
      if (chain.retention().stream().noneMatch(kept -> isRightlyRefused(refusal, kept))) {
        breaches.add(
            Goal.NO_ORDINARY_CHANGE_IS_REFUSED.breach(
                "%s: %s", step.beginning(), refusal.reason()));
      }
    }
    Set<Row> once = allOf(outcome.given());
    Set<Row> again = allOf(fleet.run().given());
    if (!once.equals(again)) {
      breaches.add(Goal.ORDER_DOES_NOT_SHOW.breach("%s, and then %s", once, again));
    }
    count(chain, outcome, once);
    return breaches;
  }

  private void count(ChangeChain chain, VersionChain.Outcome outcome, Set<Row> rows) {
    counts.merge("chains", 1, Integer::sum);
    counts.merge("changes", outcome.steps().size() - 1, Integer::sum);
    counts.merge("waits handed over", outcome.handedOver(), Integer::sum);
    counts.merge("changes before later scans", outcome.precededScans(), Integer::sum);
    counts.merge("rows", rows.size(), Integer::sum);
    counts.merge("rows that caught up", outcome.caughtUp(), Integer::sum);
    outcome
        .refused()
        .forEach(
            one ->
                counts.merge(
                    "refused: %s, as %s".formatted(chain.name(), one.reason()), 1, Integer::sum));
    for (Step step : outcome.steps()) {
      var beginning = step.beginning();
      counts.merge("suspended", beginning.from() < beginning.orderedAt() ? 1 : 0, Integer::sum);
      counts.merge("wide", beginning.isWide() ? 1 : 0, Integer::sum);
      counts.merge("told of expiry", beginning.keptFrom() == Event.NEVER ? 0 : 1, Integer::sum);
    }
  }

  /** No retention is long enough for a wait that has no beginning. */
  private static boolean readsAllHistory(Step step, long at) {
    Version version = Version.of(step.version(), step.beginning());
    return step.version().oracle().outputs().stream()
        .anyMatch(output -> version.model().waitsOf(output).mayLookBack(at, WaitBounds.LONG_AGO));
  }

  /**
   * The oracle alone must find a cause. And where that is only an old wait, the remedy, which is to
   * give it up, must succeed. Where the remedy does, the cause must be such a wait.
   */
  private static boolean isRightlyRefused(VersionChain.Refusal refusal, long retention) {
    Step step = refusal.step();
    long at = step.beginning().from();
    boolean lacksItsOwnFacts = readsAllHistory(step, at) || listsALongerWait(step, retention);
    if (!refusal.passesWithNoHandover()) {
      return lacksItsOwnFacts;
    }
    return isSuspendedBeforeADeadline(refusal, retention)
        || (waitsOnAnExpiredFact(refusal, retention)
            && (lacksItsOwnFacts
                || readsAllHistory(refusal.old(), at)
                || changesItsLateness(refusal)));
  }

  /** With another lateness, the old version's open waits say nothing of the late facts. */
  private static boolean changesItsLateness(VersionChain.Refusal refusal) {
    return refusal.step().version().program().contains(".late")
        != refusal.old().version().program().contains(".late");
  }

  private static boolean waitsOnAnExpiredFact(VersionChain.Refusal refusal, long retention) {
    Beginning change = refusal.step().beginning();
    Case old = refusal.old().version();
    Schema schema = Language.schema(new Source("schema.dl", old.schema())).orElseThrow();
    Case soFar = old.withHistory(ChangeChain.through(change.from(), old.history(), schema));
    var alone = new Succession(List.of(Version.of(soFar, Beginning.at(change.from()))), "o");
    return alone.rows(0).stream()
        .anyMatch(
            row ->
                alone.mayBeFinalAfterItBegan(0, row)
                    && alone.needsAFactBefore(0, row, change.from() - retention));
  }

  /**
   * A suspended version lists no waits. So it is enough that an expired scan is due after its
   * progress, with the longest grace that its text gives.
   */
  private static boolean isSuspendedBeforeADeadline(VersionChain.Refusal refusal, long retention) {
    Beginning change = refusal.step().beginning();
    String text = refusal.old().version().program();
    long grace =
        (text.contains("patience(") ? EverydayChanges.LONGEST_PATIENCE : 0)
            + GRACE.matcher(text).results().mapToLong(it -> Long.parseLong(it.group(1))).sum();
    return change.from() < change.orderedAt()
        && refusal.old().version().facts().stream()
            .filter(scan -> (Long) scan.values().get(2) < change.from() - retention)
            .anyMatch(scan -> (Long) scan.values().get(4) + grace > change.from());
  }

  /** With no fact at all, each listed deadline has a row. */
  private static boolean listsALongerWait(Step step, long retention) {
    Case version = step.version();
    Case bare =
        version.withHistory(
            version.history().stream().filter(Event.Close.class::isInstance).toList());
    var alone = new Succession(List.of(Version.of(bare, step.beginning())), "o");
    long firstKept = step.beginning().from() - retention;
    return alone.rows(0).stream()
        .anyMatch(row -> alone.isFinalInForce(0, row) && alone.mayReadBefore(0, row, firstKept));
  }

  private static VersionChain plan(ChangeChain chain, long seed) {
    var random = new SplittableRandom(seed);
    return VersionChain.plan(chain, new Layout.Fleet(random.nextInt(1, 4)), random);
  }

  private static Set<Row> allOf(List<Set<Row>> given) {
    return given.stream().flatMap(Set::stream).collect(Collectors.toSet());
  }

  private static Set<List<Object>> valuesOf(Set<Row> rows, String output) {
    var values = new HashSet<List<Object>>();
    rows.stream().filter(row -> row.relation().equals(output)).forEach(r -> values.add(r.values()));
    return values;
  }

  private String report(LongFunction<Optional<ChangeChain>> chains) {
    return failures.entrySet().stream()
        .flatMap(
            e ->
                e.getValue().stream().limit(SHRUNK_OF_EACH_KIND).map(s -> Map.entry(e.getKey(), s)))
        .toList()
        .parallelStream()
        .map(
            one -> shrunk(chains.apply(one.getValue()).orElseThrow(), one.getKey(), one.getValue()))
        .collect(Collectors.joining("\n"));
  }

  private static String shrunk(ChangeChain chain, String label, long seed) {
    String kind = label.substring(0, label.indexOf(' '));
    var quiet = new ChangeChecker();
    ChangeChain smallest =
        ChainShrinker.shrink(chain, one -> quiet.findings(one, seed).containsKey(kind));
    return "== seed %d, %s: %s%n%s"
        .formatted(seed, kind, quiet.findings(smallest, seed).get(kind), smallest);
  }
}
