package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.oracle.random.Variants;
import dev.tallymark.oracle.random.WindowedPrograms;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.NewSource;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** In some runs, programs are replaced and static relations get new tables, at any time. */
final class NewVersions {
  private static final Pattern WRITTEN_OFF =
      Pattern.compile("from (?:the beginning|(-?\\d+)) on, but those of (\\S+) .*are written off");

  private static final Pattern NUMBER = Pattern.compile("(?<![\\w.\"])\\d{1,2}(?![\\d\"]|\\.\\d)");
  private static final Pattern LOST_WAITS = Pattern.compile("were written off with (\\w+)");
  private static final Pattern SCHEDULED = Pattern.compile("^these rules are to begin at (\\d+)");
  private static final Pattern TOTALS = Pattern.compile("^the totals of `(\\w+)`");
  private static final Pattern WINDOWS = Pattern.compile("^the windows of `(\\w+)`");
  private static final Pattern FORGOTTEN =
      Pattern.compile("gave up to (-?\\d+), but those answers");
  static final long FIRST_ADDING_SEED = 8_000_000;
  private static final String WIDE = "its rules cannot be tested row by row";
  private static final int TRIES = 20;

  /** The names of the programs whose windows begin long and are always shortened. */
  static final String SHRINKING = "w";

  /** The end of a window within a negation or an aggregate. */
  private static final Pattern WINDOW = Pattern.compile("(\\{ [^.]*?<=? \\w+ \\+ )\\d+");

  /** It comes first in the text, and must come last among the outputs. */
  private static final String ADDED =
      """
      .decl added(parcel: symbol, at: time)
      .output added
      added(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 3 }.
      """;

  private static final int LONG_WINDOW = 9;

  /** The catalog's version at a call, and the time that it named, or else the latest close. */
  private record Asked(long version, long time, Optional<String> source) {}

  private final Dice dice;
  private final Cluster cluster;
  private final Workload workload;
  private final Operator operator;
  private final Shape shape;
  private final List<Judge> judges;
  private final Consumer<String> tell;
  private final boolean replacing;
  private final boolean addsOutputs;
  private final Map<String, Long> counts = new TreeMap<>();

  NewVersions(
      long seed,
      Cluster cluster,
      Workload workload,
      Operator operator,
      Shape shape,
      List<Judge> judges,
      Consumer<String> tell) {
    this.judges = judges;
    dice = new Dice(new SplittableRandom(seed ^ 0x7E25105));
    this.cluster = cluster;
    this.workload = workload;
    this.operator = operator;
    this.shape = shape;
    this.tell = tell;
    addsOutputs = seed % 10_000_000 / 1_000_000 == FIRST_ADDING_SEED / 1_000_000;
    replacing = dice.percent(Integer.getInteger("tallymark.replacing", 25)) || addsOutputs;
  }

  void scheduleTables() {
    for (int left = replacing && dice.percent(50) ? dice.between(1, 3) : 0; left > 0; left--) {
      String relation = dice.among(List.copyOf(workload.statics().keySet()));
      List<List<Object>> rows =
          requireNonNull(RandomCases.of(dice.random().nextLong()).statics().get(relation));
      var table = StaticTable.Rows.of(relation, rows.stream().map(Values::encode).toList());
      long delay = dice.between(0, shape.millis());
      var request = new NewTable(table, timeNear(delay), "admin", 0, false);
      ask(
          delay,
          "tables",
          relation + " " + rows,
          Optional.empty(),
          request.at(),
          (node, done) -> node.tally().replacements().replace(node.catalog(), request, done));
    }
  }

  /** Several requests may be under way at once. */
  void perhapsReplace(Deployment program) {
    boolean shrinks = program.name().startsWith(SHRINKING);
    for (int left = shrinks || (replacing && dice.percent(70)) ? dice.between(1, 3) : 0;
        left > 0;
        left--) {
      long delay = dice.upToOneOf(100, shape.millis() / 3, shape.millis());
      var request =
          new NewSource(
              program.name(),
              program.origin(),
              edited(
                  program,
                  shrinks ? text -> withWindows(text, dice.between(1, 4)) : this::withOtherRules),
              program.schemaRevision(),
              program.options().localWork(),
              shrinks && dice.percent(70)
                  ? OptionalLong.of(workload.eventTime(dice.between(6, Workload.LAST)))
                  : timeNear(delay),
              "admin",
              0);
      ask(
          delay,
          "replacements",
          program.name() + " " + request.source(),
          Optional.of(request.source()),
          request.at(),
          (node, done) -> node.tally().replacements().replace(node.catalog(), request, done));
    }
  }

  /** The runs of earlier versions, and the fences. */
  Stream<?> leftOver() {
    Fleet fleet = cluster.newestFleet();
    return Stream.concat(
        fleet.programs().values().stream().flatMap(program -> program.earlierRuns().stream()),
        fleet.revisions().fences().values().stream());
  }

  void report(Map<String, Long> seen) {
    for (String kind : List.of("replacements", "tables")) {
      List.of(" made", " too late", " that cannot start")
          .forEach(fate -> seen.put(kind + fate, counts.getOrDefault(kind + fate, 0L)));
    }
  }

  private void ask(
      long delay,
      String kind,
      String what,
      Optional<String> source,
      OptionalLong at,
      BiConsumer<Node.AtTally, Consumer<ReplaceOutcome>> call) {
    var asked = new AtomicReference<>(new Asked(0, Time.NEVER, source));
    operator.<ReplaceOutcome>call(
        delay,
        (node, done) -> {
          asked.set(
              new Asked(node.catalog().current().version(), at.orElse(cluster.horizon()), source));
          call.accept(node, done);
        },
        outcome ->
            !(outcome instanceof ReplaceOutcome.Silent
                || outcome instanceof ReplaceOutcome.Unsure
                || outcome instanceof ReplaceOutcome.Unlisted
                || outcome instanceof ReplaceOutcome.TooFewDepots
                || outcome instanceof ReplaceOutcome.SwitchedOff
                || outcome instanceof ReplaceOutcome.Unknown
                || outcome instanceof ReplaceOutcome.Refused),
        outcome -> {
          tell.accept("%s at %s: %s".formatted(what, at, outcome));
          Asked last = requireNonNull(asked.get());
          switch (outcome) {
            case ReplaceOutcome.Done(long time, var programs, var warnings) -> {
              for (String name : programs) {
                if (warnings.stream().anyMatch(one -> one.startsWith("`" + name + "`: " + WIDE))) {
                  cluster.wideCatchUpsOf(name).add(time);
                }
                Violation.check(
                    warnings.stream()
                        .filter(one -> one.startsWith("`" + name + "` is suspended"))
                        .allMatch(one -> mayKeepFromStarting(name, one, last)),
                    "a table suspends only a reader whose facts are gone",
                    warnings);
              }
              Violation.check(
                  at.orElse(time) == time, "a version begins when it was asked to", outcome);
              counts.merge(kind + " made", 1L, Long::sum);
            }
            case ReplaceOutcome.TooLate _, ReplaceOutcome.Closed _, ReplaceOutcome.FarAhead _ ->
                counts.merge(kind + " too late", 1L, Long::sum);
            case ReplaceOutcome.CannotStart(var reasons) -> {
              Violation.check(
                  reasons.entrySet().stream()
                      .allMatch(
                          one ->
                              mayKeepFromStarting(one.getKey(), one.getValue(), last)
                                  || putsOffAnEdit(one.getKey(), one.getValue(), at)
                                  || source
                                      .filter(
                                          text ->
                                              putsOffATotal(one.getKey(), one.getValue(), text, at))
                                      .isPresent()),
                  "a good version is not refused",
                  reasons);
              counts.merge(kind + " that cannot start", 1L, Long::sum);
            }
            default -> {}
          }
        });
  }

  private boolean mayKeepFromStarting(String name, String reason, Asked asked) {
    if (reason.contains("which `local_work=depots` forbids")) {
      return cluster.fleets().values().stream()
          .flatMap(fleet -> Stream.ofNullable(fleet.programs().get(name)))
          .anyMatch(program -> program.options().localWork() == LocalWork.AT_DEPOTS);
    }
    if (reason.contains("but not drop or change one")) {
      return cluster.fleets().values().stream()
          .flatMap(fleet -> Stream.ofNullable(fleet.programs().get(name)))
          .anyMatch(program -> program.source().contains(".output added"));
    }
    Matcher forgotten = FORGOTTEN.matcher(reason);
    if (forgotten.find()
        && judgesOf(name)
            .anyMatch(judge -> judge.wasRebuiltAfter(Long.parseLong(forgotten.group(1))))) {
      return true;
    }
    Matcher lost = WRITTEN_OFF.matcher(reason);
    if (lost.find()) {
      long since = lost.group(1) == null ? Time.NEVER : Long.parseLong(lost.group(1));
      return cluster.isWrittenOff(lost.group(2))
          && cluster.fleets().values().stream()
              .flatMap(fleet -> Stream.ofNullable(fleet.programs().get(name)))
              .anyMatch(
                  program ->
                      cluster.fleets().tailMap(asked.version).values().stream()
                          .anyMatch(
                              fleet -> cluster.changeReadsWrittenOffFacts(program, since, fleet)));
    }
    Matcher awaited = LOST_WAITS.matcher(reason);
    if (awaited.find()
        && cluster.isWrittenOff(awaited.group(1))
        && mayWaitOnLostFacts(name, asked)) {
      return true;
    }
    Retention retention = cluster.newestFleet().retention();
    return reason.contains("expired")
        && (retention.expiredThrough() != Time.NEVER || retention.answersMillis().isPresent());
  }

  /**
   * By the oracle, from the texts and the tables. The site's facts are not for the fleet to know.
   */
  private boolean mayWaitOnLostFacts(String name, Asked asked) {
    Fleet fleet = requireNonNull(cluster.fleets().floorEntry(asked.version)).getValue();
    return judgesOf(name)
        .anyMatch(
            judge -> {
              long lost = cluster.mayLackFactsThrough(judge.program().origin(), fleet);
              return judge.models().mayNeedFactsThrough(lost, asked.time, asked.source);
            });
  }

  private boolean putsOffAnEdit(String name, String reason, OptionalLong at) {
    Matcher scheduled = SCHEDULED.matcher(reason);
    return scheduled.find()
        && cluster.fleets().values().stream()
            .flatMap(fleet -> Stream.ofNullable(fleet.programs().get(name)))
            .map(Deployment::sourceInForceFrom)
            .anyMatch(
                from -> from == Long.parseLong(scheduled.group(1)) && from < at.orElse(Time.NEVER));
  }

  /** Longer windows bar only a time that the caller has named, unless they never begin together. */
  private boolean putsOffATotal(String name, String reason, String source, OptionalLong at) {
    Matcher totals = TOTALS.matcher(reason);
    Matcher windows = WINDOWS.matcher(reason);
    return totals.find()
        ? judgesOf(name).anyMatch(judge -> judge.mayPutOffATotal(source, totals.group(1)))
        : windows.find()
            && (at.isPresent() || !reason.contains("Give the `start`"))
            && judgesOf(name).anyMatch(judge -> judge.mayLengthenWindows(source, windows.group(1)));
  }

  private Stream<Judge> judgesOf(String name) {
    return judges.stream().filter(judge -> judge.program().name().equals(name));
  }

  /** A little before or after the time that the scripts will have reached, or none. */
  private OptionalLong timeNear(long delay) {
    long reached = (cluster.world().now() + delay) * Workload.LAST / shape.millis();
    return dice.percent(35)
        ? OptionalLong.empty()
        : OptionalLong.of(
            workload.eventTime(Math.clamp(reached + dice.between(-8, 4), 0, Workload.LAST + 2)));
  }

  /** A program for {@link #SHRINKING}. */
  Change.AddProgram withLongWindows(String name) {
    while (true) {
      String drawn =
          workload.perhapsLate(
              dice.percent(50)
                  ? Variants.member(dice.among(Variants.SILENCES), 6, dice.random())
                  : WindowedPrograms.of(dice.random()),
              dice);
      String text = withWindows(drawn, LONG_WINDOW);
      var add = new Change.AddProgram(name, text, 0, true);
      if (!text.equals(drawn)
          && !(shape.wallClock() && text.contains("tick("))
          && compiles(name, text, LocalWork.AT_DEPOTS)) {
        return add;
      }
    }
  }

  private static String withWindows(String text, int length) {
    return WINDOW.matcher(text).replaceAll("$1" + length);
  }

  private String withOtherRules(String text) {
    return withOtherNumbers(addsOutputs && dice.percent(70) ? ADDED + text : text);
  }

  private String withOtherNumbers(String text) {
    return NUMBER
        .matcher(text)
        .replaceAll(
            number ->
                dice.percent(40)
                    ? Long.toString(Math.abs(Long.parseLong(number.group()) + dice.between(-2, 2)))
                    : number.group());
  }

  /** The source with some of its numbers changed, and perhaps a further output. */
  private String edited(Deployment program, UnaryOperator<String> edit) {
    for (int left = TRIES; left > 0; left--) {
      String text = edit.apply(program.source());
      if (!text.equals(program.source())
          && compiles(program.name(), text, program.options().localWork())) {
        return text;
      }
    }
    return program.source() + "\n";
  }

  private boolean compiles(String name, String text, LocalWork localWork) {
    var layout = new Layout.Fleet(shape.shards(), localWork);
    var source = new Source(name, text);
    return new CompileBudget()
        .limit(source, () -> Compiler.compile(workload.schema(), source, layout))
        .value()
        .isPresent();
  }
}
