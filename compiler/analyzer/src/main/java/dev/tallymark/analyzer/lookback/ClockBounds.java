package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What can be proved of one version about the clocks of a derivation's {@linkplain StretchGuards
 * positive facts} and the time at which it is final.
 *
 * <p>Each question is put to the analysis of needs, as "which closes settle this whole output?",
 * about a copy of the rules that has the question's premises. Those copies are never run.
 */
public final class ClockBounds {
  private static final String COPY = "bounded/";

  /** A tick of every millisecond. Its need is the time that it is asked about. */
  private static final Relation INSTANT =
      new Relation(
          COPY + "/instant",
          List.of(new Column("at", Type.TIME, Column.Role.PLAIN)),
          new Relation.Tick(1),
          Span.NOWHERE);

  private final Analysis analysis;
  private final TableRanges ranges;
  private final Optional<FixedRanges> fixedRanges;
  private int variables;

  /** The rules name each static relation as the schema does, and the ranges are of their tables. */
  public ClockBounds(Analysis analysis, TableRanges ranges) {
    this(analysis, ranges, Optional.empty());
  }

  private ClockBounds(Analysis analysis, TableRanges ranges, Optional<FixedRanges> fixedRanges) {
    this.analysis = analysis;
    this.ranges = ranges;
    this.fixedRanges = fixedRanges;
  }

  /** One that proves more, at the cost of evaluating what its rules take from these tables. */
  ClockBounds evaluating(TableChange.Probe tables) {
    return new ClockBounds(
        analysis, ranges, Optional.of(new FixedRanges(new FixedRules(analysis, tables))));
  }

  Analysis analysis() {
    return analysis;
  }

  List<String> outputs() {
    return analysis.program().outputs();
  }

  /**
   * The guards that the version needs between two divisions, if only its answers that are stamped
   * after {@code from}, and up to the second one's {@link Division#previousUntil}, are kept. Those
   * stamps often make a guard needless, and a run can then go on through a change with its plan.
   */
  public SortedMap<String, Stretch> stretches(Division begin, long from, Division end) {
    var stretches = new TreeMap<String, Stretch>();
    for (String output : outputs()) {
      Optional<WindowEdge> edge = begin.windowOf(output);
      long after = edge.isPresent() ? Time.NEVER : begin.clockOf(output);
      boolean readsBack = begin.readsBack(output);
      Stretch upper =
          end.endsPreviousByClocks()
              ? upTo(output, readsBack ? Time.NEVER : after, end)
              : Stretch.ALL;
      // A join can pass over a short stretch, with one fact before it and one after.
      boolean mayPassOver = upper.through() != Time.FOR_EVER && upper.usesLaterFacts();
      if (after != Time.NEVER && lastStamp(output, after, mayPassOver) <= from) {
        after = Time.NEVER;
      }
      stretches.put(
          output,
          new Stretch(
              after,
              upper.through(),
              upper.usesLaterFacts(),
              upper.factlessUntil(),
              upper.passedOver(),
              edge.filter(
                  one ->
                      lastStamp(output, Time.FOR_EVER, true, PassedOver.windowsUpTo(one)) > from),
              readsBack && after != Time.NEVER ? Time.NEVER : Time.FOR_EVER));
    }
    stretches.values().removeIf(Stretch.ALL::equals);
    return Collections.unmodifiableSortedMap(stretches);
  }

  /** The outputs for which the version, once it has ended so, uses no fact after their clocks. */
  public List<String> unboundedJoins(Division end) {
    return outputs().stream()
        .filter(
            output ->
                end.endsPreviousByClocks()
                    && end.windowOf(output).isEmpty()
                    && !hasBoundedSpan(output, end.clockOf(output)))
        .toList();
  }

  /** The latest time that the rules can wait for, with no fact or tick after this one. */
  public long lastWait(long newest) {
    long last = newest;
    if (analysis.points().stream().anyMatch(Analysis.Waits.class::isInstance)) {
      for (String output : outputs()) {
        last = Math.max(last, lastStamp(output, newest, false));
        last = Math.max(last, factless(output).map(it -> settled(it, output)).orElse(last));
      }
    }
    return last;
  }

  /**
   * How to read from the facts when a version with these stretches ends.
   *
   * @param rules as {@link LastWaitRules} writes them
   * @param through no candidate that they look at has a fact that is recorded later
   * @param atLeast the version ends at this time, unless they give a later one
   */
  public record LastWaitQuestion(Program rules, long through, long atLeast) {}

  /**
   * Empty if the candidates do not tell that either. Those that facts up to {@code closed} refute
   * are left out.
   */
  public Optional<LastWaitQuestion> lastWaitQuestion(
      SortedMap<String, Stretch> stretches, long closed) {
    if (withBoundsAwaited().orElse(null) instanceof ClockBounds plain) {
      return plain.questionOn(stretches, closed).or(() -> questionOn(stretches, closed));
    }
    return questionOn(stretches, closed);
  }

  /** Its rows are the same, and none is final sooner. A minimum's witness is no join there. */
  private Optional<ClockBounds> withBoundsAwaited() {
    return analysis.withBoundsAwaited().map(plain -> new ClockBounds(plain, ranges, fixedRanges));
  }

  private Optional<LastWaitQuestion> questionOn(SortedMap<String, Stretch> stretches, long closed) {
    var refuting =
        new LastWaitRules.Refuting(
            stretches.values().stream().mapToLong(Stretch::after).max().orElse(Time.NEVER), closed);
    var endless = new ArrayList<String>();
    long through = closed;
    long atLeast = Time.NEVER;
    for (var entry : stretches.entrySet()) {
      String output = entry.getKey();
      Stretch stretch = entry.getValue();
      long clock = Math.min(stretch.through(), LookBack.LAST_CLOCK);
      PassedOver kept = stretch.passedOver();
      long last = lastStamp(output, clock, stretch.usesLaterFacts(), kept);
      if (last == Time.FOR_EVER) {
        endless.add(output);
        last =
            withAFactUpTo(output, clock, stretch.usesLaterFacts(), kept)
                .map(rules -> lastRecorded(rules, output))
                .orElse(Time.FOR_EVER);
        through = Math.max(through, last);
      }
      if (kept.bridge().orElse(null) instanceof Bridge bridge) {
        Analysis rules = bridged(output, bridge, stretch.factlessUntil());
        long end = settled(rules, output);
        if (end == Time.FOR_EVER) {
          endless.remove(output);
          endless.add(output);
          end = lastRecorded(rules, output);
          through = Math.max(through, end);
        }
        last = Math.max(last, end);
      }
      atLeast = Math.max(atLeast, Math.max(last, kept.lastDeadline()));
    }
    boolean isWhole =
        outputs().stream()
            .allMatch(one -> stretches.containsKey(one) || analysis.needs().timeless(one));
    if (!isWhole
        || endless.isEmpty()
        || atLeast == Time.FOR_EVER
        || !(LastWaitRules.of(StretchGuards.apply(analysis, stretches), endless, atLeast, refuting)
                .orElse(null)
            instanceof Program rules)) {
      return Optional.empty();
    }
    return Optional.of(new LastWaitQuestion(rules, through, atLeast));
  }

  /**
   * The latest positive fact of a derivation that is final by a time, and at most that time. A tick
   * counts by the end of its period. It is {@link Time#NEVER} if the output has no positive facts.
   */
  long latestFact(String output, long finalBy, TableChange tables) {
    var fixed = new FixedRules(analysis, tables.before());
    return Math.min(finalBy, latestFact(analysis, output, finalBy, true, fixed::alwaysHolds));
  }

  /** The latest stamp that the version gives an output, if that is divided at this clock. */
  long lastStamp(String output, long clock, PassedOver kept) {
    return lastStamp(output, clock, hasBoundedSpan(output, clock), kept);
  }

  /** The latest stamp of a row that a bridge gives, after a change at a time. */
  long lastStamp(String output, Bridge bridge, long at) {
    return settled(bridged(output, bridge, at), output);
  }

  /** The latest positive fact of such a row. */
  long latestFact(String output, Bridge bridge, long at) {
    return latestFact(bridged(output, bridge, at), output, Time.FOR_EVER, false);
  }

  private Analysis bridged(String output, Bridge bridge, long at) {
    Stretch stretch =
        new Stretch(Time.NEVER, bridge.clock(), true, at)
            .with(PassedOver.NONE.with(Optional.of(bridge)));
    return Analyzer.analyzeGuarded(StretchGuards.bridged(analysis, output, stretch))
        .value()
        .orElseThrow(() -> BridgeRules.notTogether(output));
  }

  /** The greatest value that a column of windows has in a row that is final by a time. */
  long lastWindowFinalBy(String output, int column, long time) {
    return lastWindow(analysis, output, column, time);
  }

  long lastWindowWithAFactUpTo(String output, int column, long clock, boolean usesLaterFacts) {
    return withAFactUpTo(output, clock, usesLaterFacts, PassedOver.NONE)
        .map(rules -> lastWindow(rules, output, column, Time.FOR_EVER))
        .orElse(Time.FOR_EVER);
  }

  /** The latest positive fact of the windows up to an edge. */
  long latestFactUpTo(String output, WindowEdge edge) {
    return withAFactUpTo(output, Time.FOR_EVER, true, PassedOver.windowsUpTo(edge))
        .map(rules -> latestFact(rules, output, Time.FOR_EVER, false))
        .orElse(Time.FOR_EVER);
  }

  private long lastWindow(Analysis rules, String output, int column, long finalBy) {
    Program copy =
        copy(
            rules,
            output,
            (body, literal) -> {
              if (literal instanceof Literal.Point point) {
                return knownOnceDecided(rules.needs(), point, body, finalBy, _ -> false);
              }
              var atom = (Literal.Atom) literal;
              var known = new ArrayList<>(positiveFacts(rules, atom, false));
              if (finalBy != Time.FOR_EVER && !known.isEmpty()) {
                StretchGuards.clockOf(atom, rules.program())
                    .ifPresent(clock -> known.add(ImpliedBounds.atMost(clock, finalBy)));
              }
              return known;
            });
    Needs needs = Needs.of(copy);
    List<Rule> written = rules.needs().dependencies().rules(output);
    List<Rule> copied = needs.dependencies().rules(COPY + output);
    return IntStream.range(0, written.size())
        .mapToLong(
            i ->
                finite(
                    new ImpliedBounds(needs, copied.get(i).body())
                        .upperBound(WindowColumns.timeOf(written.get(i), column))))
        .max()
        .orElse(Candidates.NO_TIME);
  }

  /** What this version must keep of an output that a change at a time divides at a clock. */
  MovedDeadlines.Found passedOverBy(
      ClockBounds next,
      TableChange tables,
      String output,
      long clock,
      long at,
      boolean hasFacts,
      SharedFacts facts) {
    long lastTick = Time.NEVER;
    List<TickWindow> windows = tickWindows(output, clock);
    var fixed = new FixedRules(analysis, tables.before());
    for (TickWindow window :
        ticksOnlyTimeDeadlines(output, windows, tables) ? List.<TickWindow>of() : windows) {
      List<TickWindow> following = next.tickWindows(output, clock);
      // Picked ticks that a timetable replaces are paired with its deadlines.
      if (!following.isEmpty()
          || window.filters().isEmpty()
          || !new Candidates(next.analysis, tables.after(), 0, 0).areAllFromTables(output)) {
        lastTick = Math.max(lastTick, window.lastTickBefore(following, clock, fixed));
      }
    }
    // The wait of a window was found for one tick, which a filter may have ruled out.
    boolean hasOpenTicks =
        windows.stream()
            .anyMatch(
                one ->
                    one.after() > at - (clock - Math.floorMod(clock, one.period()))
                        || (!one.filters().isEmpty() && lastStamp(output, clock, false) > at));
    var cut = new MovedDeadlines.Cut(at, clock, lastTick, hasFacts, hasOpenTicks);
    return new MovedDeadlines(analysis, next.analysis, tables, output, cut, facts).find(windows);
  }

  /** Such an output reports on no stretch of time, so none can be skipped. */
  private boolean ticksOnlyTimeDeadlines(
      String output, List<TickWindow> windows, TableChange tables) {
    Dependencies order = analysis.needs().dependencies();
    return !windows.isEmpty()
        && windows.stream().allMatch(one -> one.before() == Time.FOR_EVER)
        && KeptDeadlines.mayLackFacts(output, analysis)
        && order.beneath(List.of(output), order::timeless).stream()
            .flatMap(relation -> order.rules(relation).stream())
            .flatMap(rule -> rule.body().stream())
            .noneMatch(one -> one instanceof Literal.Aggregate && !order.timeless(one))
        && new Candidates(analysis, tables.before(), 0, 0).areAllFromTables(output);
  }

  private Stretch upTo(String output, long after, Division end) {
    long clock = end.clockOf(output);
    long until = end.previousUntil();
    if (end.windowOf(output).orElse(null) instanceof WindowEdge edge) {
      return lastWindowFinalBy(output, edge.column(), until) <= edge.last()
          ? Stretch.ALL
          : Stretch.ALL.with(PassedOver.windowsUpTo(edge));
    }
    // A tick belongs to a stretch that its period only touches, unless that is empty.
    long latest = Math.min(until, latestFact(analysis, output, until, after >= clock));
    PassedOver kept =
        end.passedOver().getOrDefault(output, PassedOver.NONE).readingBack(false).widening(false);
    return latest <= clock
            && (kept.equals(PassedOver.NONE)
                || (kept.equals(PassedOver.NONE.endingTicks()) && until == end.factlessUntil()))
            && (until == end.factlessUntil() || factless(output).isEmpty())
        ? Stretch.ALL
        : new Stretch(Time.NEVER, clock, hasBoundedSpan(output, clock), end.factlessUntil())
            .with(kept);
  }

  /** One for each period of which a tick can be a positive fact, as it is around a time. */
  private List<TickWindow> tickWindows(String output, long near) {
    var filters = new LinkedHashMap<String, List<TickWindow.Filter>>();
    var points = new LinkedHashSet<Literal>();
    if (near >= 0
        && analysis.program().relations().values().stream()
            .anyMatch(one -> one.kind() instanceof Relation.Tick)) {
      var _ =
          copy(
              analysis,
              output,
              (body, literal) -> {
                if (literal instanceof Literal.Atom atom) {
                  filters
                      .computeIfAbsent(atom.relation(), _ -> new ArrayList<>())
                      .addAll(TickWindow.filterOf(atom, body, analysis.needs()).stream().toList());
                } else {
                  points.add(literal);
                }
                return List.of(literal);
              });
    }
    var windows = new ArrayList<TickWindow>();
    filters.forEach(
        (name, filter) -> {
          if (analysis.program().relation(name).kind() instanceof Relation.Tick(long period, _)) {
            long tick = near - near % period + period;
            long first = firstRead(output, tick);
            long last = lastRead(output, name, tick, points);
            long before = first < -LookBack.LAST_CLOCK / 2 ? Time.FOR_EVER : tick - first;
            long after = last == Time.FOR_EVER ? last : Math.max(last, tick) - tick;
            long lag =
                before > 0 && points.size() > 1 ? lagOf(output, name, tick, period, points) : 0;
            windows.add(new TickWindow(period, before, after, lag, filter));
          }
        });
    return windows;
  }

  /** The least clock that the derivations with a positive fact from this time on can read. */
  private long firstRead(String output, long from) {
    var later = new Stretch(from - 1, Time.FOR_EVER, true, Time.NEVER);
    Program rules = StretchGuards.withFacts(analysis, output, later);
    return LookBackAnalysis.of(rules, Needs.of(rules), -LookBack.LAST_CLOCK)
        .map(
            found ->
                found.inputAtoms().entrySet().stream()
                    .filter(
                        read ->
                            rules.relation(read.getKey().relation()).kind()
                                instanceof Relation.Stream)
                    .map(Map.Entry::getValue)
                    .reduce(from, Math::min))
        .orElse(Time.NEVER);
  }

  /** How long before its tick the window of one of these points ends, at most. */
  private long lagOf(String output, String ticks, long tick, long period, Set<Literal> points) {
    long lag = 0;
    for (Literal point : points) {
      long end = lastRead(output, ticks, tick, Set.of(point));
      // A window about a fixed date does not move with the tick.
      if (end < tick && lastRead(output, ticks, tick + period, Set.of(point)) > end) {
        lag = Math.max(lag, tick - Math.max(end, -LookBack.LAST_CLOCK));
      }
    }
    return lag;
  }

  /** The latest close that these points wait for, if this is the only tick of its relation. */
  private long lastRead(String output, String ticks, long tick, Set<Literal> points) {
    var time = new Term.Numeric(tick, Type.TIME);
    return settled(
        copy(
            analysis,
            output,
            (_, literal) ->
                literal instanceof Literal.Point && !points.contains(literal)
                    ? List.of()
                    : List.of(
                        literal instanceof Literal.Atom atom && atom.relation().equals(ticks)
                            ? Literals.equal(atom.arguments().getFirst(), time)
                            : literal)),
        output);
  }

  boolean hasBoundedSpan(String output, long clock) {
    return isStream(output)
        || withAFactUpTo(output, clock, true, PassedOver.NONE)
            .filter(rules -> latestFact(rules, output, Time.FOR_EVER, false) != Time.FOR_EVER)
            .isPresent()
        || withBoundsAwaited().filter(plain -> plain.hasBoundedSpan(output, clock)).isPresent();
  }

  private long lastStamp(String output, long clock, boolean usesLaterFacts) {
    return lastStamp(output, clock, usesLaterFacts, PassedOver.NONE);
  }

  private long lastStamp(String output, long clock, boolean usesLaterFacts, PassedOver kept) {
    return isStream(output)
        ? clock
        : withAFactUpTo(output, clock, usesLaterFacts, kept)
            .map(rules -> settled(rules, output))
            .orElse(Time.FOR_EVER);
  }

  private boolean isStream(String output) {
    return analysis.program().relation(output).kind() instanceof Relation.Stream;
  }

  private Optional<Analysis> withAFactUpTo(
      String output, long clock, boolean usesLaterFacts, PassedOver kept) {
    Stretch stretch =
        (kept.lastWindow().isPresent()
                ? Stretch.ALL
                : new Stretch(Time.NEVER, clock, usesLaterFacts, Time.NEVER))
            .with(kept);
    return Analyzer.analyzeGuarded(StretchGuards.withFacts(analysis, output, stretch)).value();
  }

  /** The rules for the derivations with no positive fact, unless none of those has a stamp. */
  private Optional<Analysis> factless(String output) {
    return Optional.of(StretchGuards.withoutFacts(analysis, output))
        .filter(rules -> !isStream(output) && !Dependencies.of(rules).timeless(output))
        .map(rules -> Analyzer.analyzeGuarded(rules).value().orElse(analysis));
  }

  private long settled(Analysis rules, String output) {
    return settled(copy(rules, output, (_, literal) -> List.of(literal)), output);
  }

  private long latestFact(Analysis rules, String output, long finalBy, boolean wholePeriods) {
    return latestFact(rules, output, finalBy, wholePeriods, _ -> false);
  }

  /** With nothing left in the rules but positive facts, the closes that settle them bound those. */
  private long latestFact(
      Analysis rules,
      String output,
      long finalBy,
      boolean wholePeriods,
      Predicate<List<Literal>> alwaysHolds) {
    return settled(
        copy(
            rules,
            output,
            (body, literal) ->
                literal instanceof Literal.Point point
                    ? knownOnceDecided(rules.needs(), point, body, finalBy, alwaysHolds)
                    : positiveFacts(rules, (Literal.Atom) literal, wholePeriods)),
        output);
  }

  /** The close after which no positive fact can come. A late one comes after its own clock. */
  private long lastRecorded(Analysis rules, String output) {
    long own = latestFact(rules, output, Time.FOR_EVER, false);
    long lateness =
        LateUnions.latenessIn(analysis.program()).values().stream().reduce(0L, Math::max);
    return own == Time.FOR_EVER || own == Time.NEVER ? own : own + lateness;
  }

  private List<Literal> positiveFacts(Analysis rules, Literal.Atom atom, boolean wholePeriods) {
    if (!StretchGuards.isPositive(atom, rules.needs())) {
      return List.of();
    }
    if (LateUnions.ownClock(atom, rules.program().schema()).isPresent()) {
      return List.of(LateUnions.asPunctual(atom, rules.program().schema()));
    }
    if (!wholePeriods
        || !(rules.program().relation(atom.relation()).kind() instanceof Relation.Tick tick)) {
      return List.of(atom);
    }
    var end = new Term.Variable("end of period " + variables++, Type.TIME);
    return List.of(
        atom,
        Literals.equal(
            end, Linear.of(atom.arguments().getFirst()).plus(tick.period() - 1).toTerm()),
        new Literal.Atom(INSTANT.name(), List.of(end), Span.NOWHERE));
  }

  /** Comparisons that hold of a body's bindings in which a point has been decided by a time. */
  private static List<Literal> knownOnceDecided(
      Needs needs,
      Literal.Point point,
      List<Literal> body,
      long time,
      Predicate<List<Literal>> alwaysHolds) {
    var known = new ArrayList<Literal>();
    for (Wait wait : time == Time.FOR_EVER ? List.<Wait>of() : needs.need(point)) {
      List<Literal> group = AwaitedDepots.bodyOf(wait, point.outer());
      boolean isTheSameForAll = Collections.disjoint(Variables.of(group), point.outer());
      if (!ExactStamps.mayHaveNoTime(wait)
          && (AwaitedDepots.exist(wait, point.outer(), body, needs)
              || (isTheSameForAll && alwaysHolds.test(group)))) {
        EndedWait.implies(wait, time).ifPresent(known::add);
      }
    }
    if (point instanceof Literal.Aggregate fold && Linear.isInteger(fold.result().type())) {
      for (Term side : List.of(fold.result(), Linear.of(fold.result()).times(-1).toTerm())) {
        for (Term most : needs.upperBounds(List.of(fold), Set.copyOf(fold.outer()), side)) {
          known.add(
              new Literal.Comparison(Literal.Operator.LESS_OR_EQUAL, side, most, Span.NOWHERE));
        }
      }
    }
    return known;
  }

  private static long settled(Program copy, String output) {
    Relation relation = copy.relations().getOrDefault(COPY + output, copy.relation(output));
    Literal.Atom row = ScopedProgram.copy(relation, output).head();
    long last = Time.NEVER;
    for (Wait wait : Needs.of(copy).settle(List.of(row), Set.of())) {
      long through =
          wait.through().stream()
              .map(Linear::of)
              .filter(Linear::isConstant)
              .mapToLong(Linear::constant)
              .min()
              .orElse(Time.FOR_EVER);
      last = Math.max(last, finite(through));
    }
    return last;
  }

  /** A bound that only the range of all clocks gives is none. */
  private static long finite(long bound) {
    return bound < LookBack.LAST_CLOCK / 2
        ? Math.max(bound, -LookBack.LAST_CLOCK - 1)
        : Time.FOR_EVER;
  }

  /**
   * The program, followed by copies of the output and of the relations that it reads positively.
   * Only those get the ranges of the tables, so each point waits as it does when the rules run.
   *
   * @param change replaces each fact, tick, read of a state and point that waits, given its body
   */
  private Program copy(
      Analysis of, String output, BiFunction<List<Literal>, Literal, List<Literal>> change) {
    var copier = new Copier(of, change);
    var _ = copier.copyOf(output);
    var rules = new ArrayList<>(of.program().rules());
    while (!copier.pending.isEmpty()) {
      for (Rule rule : of.needs().dependencies().rules(copier.pending.remove())) {
        rules.add(copier.copyOf(rule));
      }
    }
    return new Program(of.program().schema(), copier.relations, rules, List.of());
  }

  private final class Copier {
    private final Analysis of;
    private final BiFunction<List<Literal>, Literal, List<Literal>> change;
    private final Map<String, Relation> relations;
    private final ArrayDeque<String> pending = new ArrayDeque<>();

    Copier(Analysis of, BiFunction<List<Literal>, Literal, List<Literal>> change) {
      this.of = of;
      this.change = change;
      relations = new LinkedHashMap<>(of.program().relations());
      relations.put(INSTANT.name(), INSTANT);
    }

    String copyOf(String name) {
      Relation model = of.program().relation(name);
      if (!(model.kind() instanceof Relation.Derived)) {
        return name;
      }
      var copy = new Relation(COPY + name, model.columns(), model.kind(), model.span());
      if (relations.putIfAbsent(copy.name(), copy) == null) {
        pending.add(name);
      }
      return copy.name();
    }

    Literal.Atom copyOf(Literal.Atom atom) {
      return new Literal.Atom(copyOf(atom.relation()), atom.arguments(), atom.span());
    }

    /** What its head computes moves into the body, where {@link PeriodEnds} sees it. */
    Rule copyOf(Rule rule) {
      var body = new ArrayList<>(rule.body());
      var row = new ArrayList<>(rule.head().arguments());
      for (int i = 0; i < row.size(); i++) {
        if (row.get(i) instanceof Term.Call call) {
          row.set(i, new Term.Variable("computed column " + i, call.type()));
          body.add(Literals.equal(row.get(i), call));
        }
      }
      fixedRanges.ifPresent(fixed -> body.addAll(fixed.impliedBy(body, of.needs())));
      body.addAll(PeriodEnds.quotientsIn(body));
      var head = new Literal.Atom(copyOf(rule.head().relation()), List.copyOf(row), rule.span());
      return new Rule(head, copyOf(rule, body), rule.span());
    }

    List<Literal> copyOf(Rule rule, List<Literal> body) {
      var copy = new ArrayList<Literal>();
      for (Literal literal : body) {
        if (literal instanceof Literal.Atom atom && isTableOrDerived(atom)) {
          copy.add(copyOf(atom));
          copy.addAll(rangesOf(atom));
        } else if (of.needs().timeless(literal)) {
          copy.add(literal);
        } else if (literal instanceof Literal.Point point
            && StretchGuards.isThreshold(point, rule, of)) {
          copy.add(Points.with(point, copyOf(rule, point.body())));
        } else {
          copy.addAll(change.apply(body, literal));
        }
      }
      List.copyOf(copy).forEach(literal -> copy.addAll(PeriodEnds.impliedBy(literal)));
      return List.copyOf(copy);
    }

    private boolean isTableOrDerived(Literal.Atom atom) {
      return of.needs().timeless(atom)
          || (StretchGuards.isPositive(atom, of.needs())
              && of.program().relation(atom.relation()).kind() instanceof Relation.Derived);
    }

    private List<Literal> rangesOf(Literal.Atom atom) {
      var known = new ArrayList<Literal>();
      if (of.program().relation(atom.relation()).kind() instanceof Relation.Static) {
        for (int i = 0; i < atom.arguments().size(); i++) {
          if (atom.arguments().get(i) instanceof Term.Variable column
              && Linear.isInteger(column.type())
              && ranges.of(atom.relation(), i).orElse(null)
                  instanceof LongSummaryStatistics range) {
            known.add(ImpliedBounds.atLeast(column, range.getMin()));
            known.add(ImpliedBounds.atMost(column, range.getMax()));
          }
        }
      }
      return known;
    }
  }
}
