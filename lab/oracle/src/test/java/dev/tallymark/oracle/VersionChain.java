package dev.tallymark.oracle;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookback.ClockBounds;
import dev.tallymark.analyzer.lookback.Division;
import dev.tallymark.analyzer.lookback.PassedOver;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.Sequel;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookback.TableChange;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Versions of a program, as the analyzer divides and plans them, and as engines run them. */
final class VersionChain {
  private record Version(Case subject, long from, ClockBounds bounds, Division division) {}

  private final List<Version> versions = new ArrayList<>();
  private final Layout.Fleet layout;
  private final Schema schema;

  /** The tables of each later version, under the names by which the one before reads them. */
  private final Map<String, List<List<Object>>> laterTables = new TreeMap<>();

  VersionChain(Case first, Layout.Fleet layout) {
    this.layout = layout;
    schema = Language.schema(new Source("schema.dl", first.schema())).orElseThrow();
    versions.add(new Version(first, Time.NEVER, boundsOf(first), Division.NONE));
  }

  /** Gives the reasons for which a fleet would refuse it. It is made all the same. */
  List<String> change(Case next, long at, boolean handsOver) {
    var doubts = new ArrayList<String>();
    Version old = versions.getLast();
    ClockBounds bounds = boundsOf(next);
    Division division =
        handsOver
            ? Division.between(
                old.bounds,
                old.division,
                bounds,
                tableChange(old.subject, next),
                at,
                next.since(),
                doubts::add)
            : Division.givingUp(at);
    versions.add(new Version(next, at, bounds, division));
    return doubts;
  }

  void undo() {
    versions.removeLast();
  }

  List<Case> cases() {
    return versions.stream().map(Version::subject).toList();
  }

  List<Tenure.Change> changes() {
    return versions.stream()
        .map(
            one ->
                new Tenure.Change(
                    one.from,
                    one.division.clocks(),
                    Math.max(one.from, one.division.factlessUntil()),
                    one.division.givesUpEarlier(),
                    keptAt(one.division)))
        .toList();
  }

  /** The progress at which a version's run ends. */
  long lastStampOf(int place) {
    List<Version> later = versions.subList(place + 1, versions.size());
    return later.isEmpty()
        ? Time.FOR_EVER
        : Math.max(
            later.getFirst().from,
            later.stream()
                .mapToLong(one -> one.division.olderUntil())
                .reduce(later.getFirst().division.previousUntil(), Math::min));
  }

  /** What a run of a version gives, if it is planned for the stamps between two times. */
  Set<Row> run(int place, long after, long until, SplittableRandom random) {
    Version version = versions.get(place);
    Case whole = version.subject;
    Division end = place + 1 < versions.size() ? versions.get(place + 1).division : Division.NONE;
    var stretches = version.bounds.stretches(version.division, version.from, end);
    var scope = new RunScope(until, RunScope.WHOLE.tables(), List.of(), stretches);
    OptionalLong since = whole.since() == 0 ? OptionalLong.empty() : OptionalLong.of(whole.since());
    Compiler.Compiled compiled =
        Compiler.compile(schema, sourceOf(whole), layout, new StartPoint(after, since, scope))
            .orElseThrow();
    Plan plan = PlanCodec.decode(PlanCodec.encode(compiled.plan()), schema);
    var subject =
        new Case(
            whole.schema(),
            allTables(whole),
            whole.depots(),
            whole.program(),
            compiled.lookBack().earliest(),
            whole.history());
    var kept = new LinkedHashSet<Row>();
    Consumer<Answer> keep =
        answer -> {
          if (answer.stamp() == Time.NEVER || (after < answer.stamp() && answer.stamp() <= until)) {
            kept.add(answer.row());
          }
        };
    Runner runner = new Fleet(subject, plan, layout.shards(), random, keep);
    runner.announce();
    subject.history().forEach(runner::take);
    for (Relation stream : schema.streams()) {
      subject.depots().forEach(d -> runner.take(new Event.Close(stream.name(), d, Event.FOR_EVER)));
    }
    runner.settle();
    return kept;
  }

  private static Map<String, Tenure.Kept> keptAt(Division division) {
    var kept = new HashMap<String, Tenure.Kept>();
    division.passedOver().forEach((output, one) -> kept.put(output, keptOf(one)));
    return kept;
  }

  private static Tenure.Kept keptOf(PassedOver one) {
    var entries = new ArrayList<Tenure.Deadlines>();
    for (var entry : one.deadlines().entries()) {
      var row = new HashMap<Integer, Object>();
      entry.row().forEach((column, value) -> row.put(column, valueOf(value)));
      entries.add(new Tenure.Deadlines(row, entry.first(), entry.last()));
    }
    return new Tenure.Kept(
        one.lastTick(),
        new Tenure.Listed(entries, one.deadlines().isOfExceptions(), one.lastDeadline()),
        one.lastWindow().map(edge -> new Tenure.Windows(edge.column(), edge.last())),
        one.endsTicks(),
        one.readsBack(),
        one.bridge().isPresent());
  }

  private static Object valueOf(Term constant) {
    if (constant instanceof Term.Numeric(long bits, Type type)) {
      return type == Type.FLOAT ? (Object) Double.longBitsToDouble(bits) : (Object) bits;
    }
    return ((Term.Symbol) constant).value();
  }

  private TableChange tableChange(Case old, Case next) {
    var changed = new TreeSet<>(next.statics().keySet());
    changed.removeIf(
        name -> requireNonNull(next.statics().get(name)).equals(old.statics().get(name)));
    var names = new ArrayList<String>();
    for (String relation : changed) {
      names.add(RunScope.tableName(relation, laterTables.size() + 1));
      laterTables.put(names.getLast(), requireNonNull(next.statics().get(relation)));
    }
    return new TableChange(
        changed,
        probe -> answers(probe, old),
        probe -> answers(probe, next),
        new Sequel(next.program(), names));
  }

  private Map<String, List<List<Object>>> allTables(Case version) {
    var all = new TreeMap<>(laterTables);
    all.putAll(version.statics());
    return all;
  }

  private Optional<List<List<Object>>> answers(Program probe, Case old) {
    Plan plan =
        QuestionPlan.ofProbe(probe, layout, StartPoint.BEGINNING, Time.NEVER)
            .orElseThrow()
            .compiled()
            .plan();
    var tables = new Case(old.schema(), old.statics(), old.depots(), old.program(), 0, List.of());
    var rows = new ArrayList<List<Object>>();
    Runner runner =
        new Fleet(
            tables,
            plan,
            layout.shards(),
            new SplittableRandom(0),
            answer -> rows.add(answer.row().values().stream().map(VersionChain::bitsOf).toList()));
    runner.announce();
    runner.settle();
    return Optional.of(rows);
  }

  private static Object bitsOf(Object value) {
    return value instanceof Double real ? (Object) Double.doubleToLongBits(real) : value;
  }

  private ClockBounds boundsOf(Case subject) {
    return new ClockBounds(
        Language.check(schema, sourceOf(subject)).then(Analyzer::analyze).orElseThrow(),
        (relation, column) -> rangeOf(requireNonNull(allTables(subject).get(relation)), column));
  }

  private static Optional<LongSummaryStatistics> rangeOf(List<List<Object>> rows, int column) {
    return rows.stream().allMatch(row -> row.get(column) instanceof Long)
        ? Optional.of(rows.stream().mapToLong(row -> (Long) row.get(column)).summaryStatistics())
        : Optional.empty();
  }

  private static Source sourceOf(Case subject) {
    return new Source("program.dl", subject.program());
  }
}
