package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lists what one version's text and tables alone say of an output: the rows that it may give, and
 * when each is decided. It evaluates the rules without their facts and without what waits, and with
 * a range of times for each tick. So it may list more rows than come, but never fewer.
 */
final class Candidates {
  /** Earlier than every clock. */
  static final long NO_TIME = -LookBack.LAST_CLOCK - 1;

  private static final int MAX_WAYS = 256;

  /** What a way to derive rows rests on. A rule's is the last that any of its subgoals has. */
  enum Basis {
    /** Tables, and ticks that they bound on both sides. */
    TABLES,
    /** A tick that recurs. Only those near the change are listed. */
    TICKS,
    /** A wait whose end the tables do not tell, or a recursion. */
    UNTOLD_WAITS,
    FACTS
  }

  /**
   * @param row the columns that the tables tell, by their positions
   * @param name those of them that are not computed from a time
   * @param subject the values, other than times, that its waits ask about
   * @param deadline it is not final before this. It is then, if it rests on tables or ticks.
   * @param tick the latest
   */
  record Candidate(
      Map<Integer, Term> row,
      Map<Integer, Term> name,
      Set<Term> subject,
      long deadline,
      long tick) {
    /** What it shares with the deadlines that differ from it only in their times. */
    Object series() {
      return List.of(name, subject);
    }

    Map<Integer, Term> shownTimes() {
      var times = new HashMap<>(row);
      times.keySet().removeAll(name.keySet());
      return times;
    }

    /** The latest, within the range of clocks. */
    long shownTime() {
      return row.values().stream()
          .filter(one -> one.type() == Type.TIME)
          .mapToLong(one -> Math.min(((Term.Numeric) one).bits(), LookBack.LAST_CLOCK))
          .reduce(NO_TIME, Math::max);
    }

    Map<Integer, Term> only(Set<Integer> columns) {
      var some = new HashMap<>(row);
      some.keySet().retainAll(columns);
      return some;
    }
  }

  /**
   * One rule, with one way chosen for each relation that it reads positively. Its relation has the
   * columns, then the subject, the deadline and the tick.
   *
   * @param text of those rules
   * @param untold the text of the waits whose ends are not known
   * @param period of a tick that recurs, or 0
   */
  record Way(
      Relation relation,
      Basis basis,
      List<Integer> columns,
      Set<Integer> timed,
      String text,
      List<String> untold,
      long period) {}

  private final Analysis analysis;
  private final Needs needs;
  private final TableChange.Probe probe;
  private final long near;
  private final long reach;
  private final long clockStep;
  private final Map<String, List<Way>> ways = new HashMap<>();
  private final Map<String, Relation> relations;
  private final List<Rule> rules;

  /** Ticks that recur are listed for {@code reach} on both sides of {@code near}. */
  Candidates(Analysis analysis, TableChange.Probe probe, long near, long reach) {
    this(analysis, probe, near, reach, 0);
  }

  /** It also supposes a fact at every {@code clockStep} of that stretch, unless that is 0. */
  Candidates(Analysis analysis, TableChange.Probe probe, long near, long reach, long clockStep) {
    this.clockStep = clockStep;
    this.analysis = analysis;
    this.probe = probe;
    this.near = near;
    this.reach = reach;
    needs = analysis.needs();
    relations = new LinkedHashMap<>(analysis.program().relations());
    rules = new ArrayList<>(analysis.program().rules());
  }

  List<Way> waysOf(String relation) {
    if (ways.get(relation) instanceof List<Way> known) {
      return known;
    }
    var found = new ArrayList<Way>();
    for (Rule rule : needs.dependencies().rules(relation)) {
      choose(rule, new ArrayList<>(), found);
    }
    ways.put(relation, found);
    return found;
  }

  boolean areAllFromTables(String relation) {
    try {
      return waysOf(relation).stream().allMatch(way -> way.basis == Basis.TABLES);
    } catch (Unproved _) {
      return false;
    }
  }

  /** A program whose one output has some columns of the listed rows, and then their deadlines. */
  Program deadlinesBy(String relation, List<Integer> columns) {
    String name = "listed deadlines";
    List<Term> shown =
        ScopedProgram.copy(analysis.program().relation(relation), "").head().arguments();
    relations.put(
        name,
        derived(
            name, Stream.concat(columns.stream().map(shown::get), Stream.of(time(0))).toList()));
    for (Way way : waysOf(relation)) {
      if (way.basis == Basis.TABLES && way.columns.containsAll(columns)) {
        Literal.Atom all = ScopedProgram.copy(way.relation, "").head();
        var row = new ArrayList<Term>();
        columns.forEach(column -> row.add(all.arguments().get(way.columns.indexOf(column))));
        row.add(all.arguments().get(all.arguments().size() - 2));
        rules.add(
            new Rule(
                new Literal.Atom(name, List.copyOf(row), Span.NOWHERE),
                List.of(all),
                Span.NOWHERE));
      }
    }
    return ScopedProgram.withUsedRules(
        new Program(analysis.program().schema(), relations, rules, List.of(name)),
        relations,
        rules);
  }

  /** Empty if they are too many. */
  Optional<List<Candidate>> of(Way way) {
    return of(way, rules);
  }

  /** The same, if no negated table ruled any out. */
  Optional<List<Candidate>> withoutExceptions(Way way) {
    return of(
        way,
        rules.stream()
            .map(
                rule ->
                    new Rule(
                        rule.head(),
                        rule.body().stream()
                            .filter(one -> !(one instanceof Literal.Negation))
                            .toList(),
                        rule.span()))
            .toList());
  }

  private Optional<List<Candidate>> of(Way way, List<Rule> rules) {
    var all =
        new Program(analysis.program().schema(), relations, rules, List.of(way.relation.name()));
    return probe
        .rows(ScopedProgram.withUsedRules(all, relations, rules))
        .map(rows -> rows.stream().map(values -> candidate(way, values)).toList());
  }

  private static Candidate candidate(Way way, List<Term> values) {
    var row = new HashMap<Integer, Term>();
    for (int i = 0; i < way.columns.size(); i++) {
      row.put(way.columns.get(i), values.get(i));
    }
    var name = new HashMap<>(row);
    name.keySet().removeAll(way.timed);
    return new Candidate(
        Map.copyOf(row),
        Map.copyOf(name),
        Set.copyOf(values.subList(way.columns.size(), values.size() - 2)),
        ((Term.Numeric) values.get(values.size() - 2)).bits(),
        ((Term.Numeric) values.getLast()).bits());
  }

  private void choose(Rule rule, List<Way> chosen, List<Way> found) {
    List<Literal.Atom> parts = partsOf(rule, analysis);
    if (found.size() > MAX_WAYS) {
      throw new Unproved("`%s` can be derived in too many ways".formatted(rule.head().relation()));
    }
    if (chosen.size() == parts.size()) {
      found.add(new Draft(rule).finished(parts, chosen));
      return;
    }
    for (Way way : waysOf(parts.get(chosen.size()).relation())) {
      chosen.add(way);
      choose(rule, chosen, found);
      chosen.removeLast();
    }
  }

  /** The atoms by which it reads derived relations positively, other than in a recursion. */
  static List<Literal.Atom> partsOf(Rule rule, Analysis analysis) {
    Dependencies order = analysis.needs().dependencies();
    return rule.body().stream()
        .flatMap(one -> one instanceof Literal.Atom atom ? Stream.of(atom) : Stream.empty())
        .filter(
            atom ->
                StretchGuards.isPositive(atom, analysis.needs())
                    && analysis.program().relation(atom.relation()).kind()
                        instanceof Relation.Derived
                    && !KeptDeadlines.isFact(atom, rule, analysis)
                    && order.componentOf(atom.relation())
                        != order.componentOf(rule.head().relation()))
        .toList();
  }

  /** The atoms of its ticks. */
  static List<Literal.Atom> ticksOf(Rule rule, Analysis analysis) {
    return rule.body().stream()
        .flatMap(one -> one instanceof Literal.Atom atom ? Stream.of(atom) : Stream.empty())
        .filter(
            atom -> analysis.program().relation(atom.relation()).kind() instanceof Relation.Tick)
        .toList();
  }

  /** When each of its own waits ends. */
  static List<Term> waitsOf(Rule rule, Analysis analysis) {
    return waiting(rule, analysis)
        .flatMap(point -> analysis.needs().need(point).stream())
        .map(wait -> StampTests.least(wait.through()))
        .distinct()
        .toList();
  }

  private static Stream<Literal.Point> waiting(Rule rule, Analysis analysis) {
    return rule.body().stream()
        .flatMap(one -> one instanceof Literal.Point point ? Stream.of(point) : Stream.empty())
        .filter(
            one ->
                !analysis.needs().timeless(one) && !StretchGuards.isThreshold(one, rule, analysis));
  }

  static Term latest(List<Term> times) {
    return times.stream()
        .reduce(time(NO_TIME), (a, b) -> new Term.Call(Functor.MAX, List.of(a, b), Type.TIME));
  }

  static Term time(long value) {
    return new Term.Numeric(value, Type.TIME);
  }

  static Relation derived(String name, List<? extends Term> row) {
    List<Column> columns =
        IntStream.range(0, row.size())
            .mapToObj(i -> new Column("c" + i, row.get(i).type(), Column.Role.PLAIN))
            .toList();
    return new Relation(name, columns, new Relation.Derived(), Span.NOWHERE);
  }

  /** Writes the rule of one way. */
  private final class Draft {
    private final Rule rule;
    private final List<Literal> body = new ArrayList<>();
    private final List<Term> ends = new ArrayList<>();
    private final List<Term> ticks = new ArrayList<>();
    private final Set<Term> subject = new LinkedHashSet<>();
    private final Set<Variable> timed = new HashSet<>();
    private final List<String> untold = new ArrayList<>();
    private final StringBuilder text;
    private Basis basis = Basis.TABLES;
    private long period;

    Draft(Rule rule) {
      this.rule = rule;
      text = new StringBuilder(Printer.print(rule));
    }

    Way finished(List<Literal.Atom> parts, List<Way> chosen) {
      List<Literal.Atom> ownTicks = ticksOf(rule, analysis);
      for (Literal literal : rule.body()) {
        if (needs.timeless(literal)) {
          body.add(literal);
        } else if (KeptDeadlines.isFact(literal, rule, analysis)) {
          restOn(Basis.FACTS);
          if (clockStep > 0 && literal instanceof Literal.Atom fact) {
            suppose(fact);
          }
        } else if (literal instanceof Literal.Atom atom
            && StretchGuards.isPositive(atom, needs)
            && !parts.contains(atom)
            && !ownTicks.contains(atom)) {
          untold.add(Printer.print(rule));
          restOn(
              KeptDeadlines.mayLackFacts(atom.relation(), analysis)
                  ? Basis.UNTOLD_WAITS
                  : Basis.FACTS);
        }
      }
      for (int i = 0; i < parts.size(); i++) {
        read(parts.get(i), chosen.get(i));
      }
      ownTicks.forEach(this::list);
      Set<Variable> known = Variables.bound(body, Set.of());
      body.removeIf(one -> !known.containsAll(Variables.of(one)));
      addWaits(known);
      return written(known);
    }

    private void suppose(Literal.Atom fact) {
      Set<Variable> shown = Variables.of(rule.head());
      var _ = definitions(shown);
      if (StretchGuards.clockOf(LateUnions.withoutLateFacts(fact), analysis.program()).orElseThrow()
              instanceof Variable clock
          && shown.contains(clock)) {
        body.add(
            new Literal.Range(
                clock,
                time(near - reach),
                time(near + reach + 1),
                Optional.of(time(clockStep)),
                Span.NOWHERE));
      }
    }

    private void restOn(Basis other) {
      basis = Collections.max(List.of(basis, other));
    }

    private void read(Literal.Atom atom, Way way) {
      var row = new ArrayList<Term>(way.columns.stream().map(atom.arguments()::get).toList());
      for (Column more :
          way.relation.columns().subList(row.size(), way.relation.columns().size())) {
        row.add(new Variable("part " + body.size() + " " + more.name(), more.type()));
      }
      body.add(new Literal.Atom(way.relation.name(), List.copyOf(row), Span.NOWHERE));
      subject.addAll(row.subList(way.columns.size(), row.size() - 2));
      ends.add(row.get(row.size() - 2));
      ticks.add(row.getLast());
      way.timed.forEach(column -> timed.addAll(Variables.of(atom.arguments().get(column))));
      untold.addAll(way.untold);
      text.append(way.text);
      period = Math.max(period, way.period);
      restOn(way.basis);
    }

    private void list(Literal.Atom atom) {
      long step = ((Relation.Tick) analysis.program().relation(atom.relation()).kind()).period();
      Term tick = atom.arguments().getFirst();
      Set<Variable> known = Variables.bound(body, Set.of());
      if (known.containsAll(Variables.of(tick))) {
        body.add(Literals.equal(Linear.of(tick).floor(step).toTerm(), tick));
      } else {
        known.retainAll(Variables.of(rule.body()));
        Optional<Linear> last = bound(known, Linear.of(tick));
        Optional<Linear> first = bound(known, Linear.of(tick).times(-1)).map(it -> it.times(-1));
        if (first.isEmpty() || last.isEmpty()) {
          first = Optional.of(Linear.of(near - reach - 2 * step));
          last = Optional.of(Linear.of(near + reach + 2 * step));
          period = Math.max(period, step);
          restOn(Basis.TICKS);
        }
        var each = new Variable("listed tick " + ticks.size(), Type.TIME);
        body.add(
            new Literal.Range(
                each,
                latest(List.of(first.orElseThrow().floor(step).toTerm())),
                latest(List.of(last.orElseThrow().plus(1).toTerm())),
                Optional.of(time(step)),
                Span.NOWHERE));
        body.add(Literals.equal(tick, each));
      }
      ticks.add(tick);
      ends.add(tick);
    }

    /** One that follows from the tables' values, and not from the range of all clocks. */
    private Optional<Linear> bound(Set<Variable> known, Linear time) {
      return needs.upperBounds(rule.body(), known, time.toTerm()).stream()
          .map(Linear::of)
          .filter(one -> !one.isConstant())
          .findFirst();
    }

    private void addWaits(Set<Variable> known) {
      for (Term end : waitsOf(rule, analysis)) {
        timed.addAll(Variables.of(end));
        if (known.containsAll(Variables.of(end))) {
          ends.add(end);
        } else {
          Set<Variable> inputs = Variables.of(end);
          untold.add(Printer.print(end) + Printer.print(definitions(inputs)));
          // So a table that alters such a wait makes another candidate of it.
          inputs.stream().filter(known::contains).forEach(subject::add);
          restOn(Basis.UNTOLD_WAITS);
        }
      }
      known.stream().filter(one -> one.type() == Type.TIME).forEach(timed::add);
      for (int before = -1; before < timed.size(); ) {
        before = timed.size();
        for (Literal literal : body) {
          if (literal instanceof Literal.Comparison(var operator, Variable left, var right, _)
              && operator == Literal.Operator.EQUAL
              && !Collections.disjoint(Variables.of(right), timed)) {
            timed.add(left);
          }
        }
      }
      waiting(rule, analysis)
          .flatMap(point -> point.outer().stream())
          .filter(one -> known.contains(one) && !timed.contains(one))
          .forEach(subject::add);
    }

    /** What these variables may be computed from. Its variables are added to them. */
    private List<Literal> definitions(Set<Variable> wanted) {
      var found = new LinkedHashSet<Literal>();
      for (int before = -1; before < found.size(); ) {
        before = found.size();
        for (Literal literal : rule.body()) {
          if (literal instanceof Literal.Comparison test
              && test.operator() == Literal.Operator.EQUAL
              && !Collections.disjoint(Variables.of(test), wanted)) {
            found.add(test);
            wanted.addAll(Variables.of(test));
          } else if (literal instanceof Literal.Aggregate fold && wanted.contains(fold.result())) {
            found.add(fold);
            wanted.addAll(fold.outer());
          }
        }
      }
      return List.copyOf(found);
    }

    private Way written(Set<Variable> known) {
      List<Term> head = rule.head().arguments();
      List<Integer> columns =
          IntStream.range(0, head.size())
              .filter(column -> known.containsAll(Variables.of(head.get(column))))
              .boxed()
              .toList();
      var row = new ArrayList<Term>(columns.stream().map(head::get).toList());
      row.addAll(subject);
      row.add(latest(ends));
      row.add(latest(ticks));
      var types = new ArrayList<Term>(row);
      List<Column> declared = analysis.program().relation(rule.head().relation()).columns();
      for (int i = 0; i < columns.size(); i++) {
        types.set(i, new Variable("column", declared.get(columns.get(i)).type()));
      }
      Relation relation = derived("candidates " + relations.size(), types);
      relations.put(relation.name(), relation);
      rules.add(
          new Rule(
              new Literal.Atom(relation.name(), List.copyOf(row), Span.NOWHERE),
              List.copyOf(body),
              rule.span()));
      Set<Integer> timedColumns =
          columns.stream()
              .filter(
                  column ->
                      declared.get(column).type() == Type.TIME
                          || !Collections.disjoint(Variables.of(head.get(column)), timed))
              .collect(Collectors.toSet());
      return new Way(
          relation, basis, columns, timedColumns, text.toString(), List.copyOf(untold), period);
    }
  }
}
