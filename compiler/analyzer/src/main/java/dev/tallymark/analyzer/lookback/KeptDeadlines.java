package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Writes the rules by which an old version decides the {@linkplain MovedDeadlines moved deadlines}.
 * Each relation on the way gets a copy with its derivations that use no fact, and two more columns:
 * their deadlines, which are those of the {@link Candidates}, and the ends of their ticks' periods.
 */
final class KeptDeadlines {
  private static final Variable DEADLINE = new Variable("kept deadline", Type.TIME);
  private static final Variable PERIOD_END = new Variable("kept period", Type.TIME);
  private static final Variable FIRST = new Variable("first kept", Type.TIME);
  private static final Variable LAST = new Variable("last kept", Type.TIME);

  private final Analysis analysis;
  private final Map<String, Relation> relations = new LinkedHashMap<>();
  private final List<Rule> rules = new ArrayList<>();

  KeptDeadlines(Analysis analysis) {
    this.analysis = analysis;
  }

  /** Whether it is a fact, or a threshold that facts reach. */
  static boolean isFact(Literal literal, Rule rule, Analysis analysis) {
    return StretchGuards.isThreshold(literal, rule, analysis)
        || (literal instanceof Literal.Atom atom
            && analysis.program().relation(LateUnions.withoutLateFacts(atom).relation()).kind()
                instanceof Relation.Stream);
  }

  /** Whether a derivation can rest on tables and ticks alone. */
  static boolean mayLackFacts(String relation, Analysis analysis) {
    var found = new HashSet<String>();
    for (int known = -1; known < found.size(); ) {
      known = found.size();
      analysis.program().rules().stream()
          .filter(rule -> readsOnly(atom -> found.contains(atom.relation()), rule, analysis))
          .forEach(rule -> found.add(rule.head().relation()));
    }
    return found.contains(relation);
  }

  /** Whether each subgoal that can hold a positive fact is a tick, or one of these atoms. */
  private static boolean readsOnly(Predicate<Literal.Atom> allowed, Rule rule, Analysis analysis) {
    return rule.body().stream()
        .noneMatch(
            one ->
                isFact(one, rule, analysis)
                    || (one instanceof Literal.Atom atom
                        && StretchGuards.isPositive(atom, analysis.needs())
                        && !Candidates.ticksOf(rule, analysis).contains(atom)
                        && !allowed.test(atom)));
  }

  /** The rules for the rows of an output that are kept. */
  List<Rule> of(String output, Stretch stretch) {
    List<Rule> listed = listed(output, stretch.passedOver());
    if (!stretch.passedOver().endsTicks()) {
      return listed;
    }
    long first = Math.max(stretch.lowerClock(), Candidates.NO_TIME) + 1;
    return concat(
        listed, where(output, ImpliedBounds.atLeast(PERIOD_END, first), stretch.factlessUntil()));
  }

  /** The rules for its rows with a deadline from one time to another. */
  List<Rule> between(String output, long first, long last) {
    return where(output, ImpliedBounds.atLeast(DEADLINE, first), last);
  }

  private List<Rule> where(String output, Literal test, long lastDeadline) {
    List<Literal> tests = List.of(test, ImpliedBounds.atMost(DEADLINE, lastDeadline));
    return withDeadlines(output).stream()
        .map(rule -> new Rule(rule.head(), concat(rule.body(), tests), rule.span()))
        .toList();
  }

  /** What its head computes moves into its body. */
  static Rule withPlainHead(Rule rule) {
    var body = new ArrayList<>(rule.body());
    var row = new ArrayList<>(rule.head().arguments());
    for (int i = 0; i < row.size(); i++) {
      if (row.get(i) instanceof Term.Call call) {
        row.set(i, new Variable("kept column " + i, call.type()));
        body.add(Literals.equal(row.get(i), call));
      }
    }
    return new Rule(atom(rule.head().relation(), row), List.copyOf(body), rule.span());
  }

  private List<Rule> listed(String output, PassedOver kept) {
    if (kept.deadlines().equals(DeadlineList.NONE)) {
      return List.of();
    }
    var lists = new LinkedHashMap<List<Integer>, String>();
    for (DeadlineList.Entry entry : kept.deadlines().entries()) {
      var row = new ArrayList<>(entry.row().values());
      row.add(Candidates.time(entry.first()));
      row.add(Candidates.time(entry.last()));
      String name =
          lists.computeIfAbsent(
              List.copyOf(entry.row().keySet()), _ -> "deadlines " + relations.size());
      relations.computeIfAbsent(name, _ -> Candidates.derived(name, row));
      rules.add(new Rule(atom(name, row), List.of(), Span.NOWHERE));
    }
    var made = new ArrayList<Rule>();
    for (Rule written : withDeadlines(output)) {
      Rule rule = withPlainHead(written);
      var body = new ArrayList<>(rule.body());
      body.add(ImpliedBounds.atMost(DEADLINE, kept.lastDeadline()));
      List<Term> row = rule.head().arguments();
      lists.forEach(
          (columns, name) -> {
            List<Term> key = columns.stream().map(row::get).toList();
            List<Literal> listed =
                List.of(
                    atom(name, concat(key, List.of(FIRST, LAST))),
                    atMost(FIRST, DEADLINE),
                    atMost(DEADLINE, LAST));
            if (kept.deadlines().isOfExceptions()) {
              List<Variable> outer = List.copyOf(Variables.ofTerms(concat(key, List.of(DEADLINE))));
              body.add(new Literal.Negation(outer, listed, Span.NOWHERE));
            } else {
              made.add(new Rule(atom(output, row), concat(body, listed), rule.span()));
            }
          });
      if (kept.deadlines().isOfExceptions()) {
        made.add(new Rule(atom(output, row), List.copyOf(body), rule.span()));
      }
    }
    return made;
  }

  /** Adds what those rules read. */
  void addTo(Map<String, Relation> allRelations, List<Rule> allRules) {
    allRelations.putAll(relations);
    allRules.addAll(rules);
  }

  /** The relation's rules that need no fact, each with a body that binds the deadline. */
  private List<Rule> withDeadlines(String relation) {
    var found = new ArrayList<Rule>();
    for (Rule rule : analysis.needs().dependencies().rules(relation)) {
      List<Literal.Atom> parts = Candidates.partsOf(rule, analysis);
      if (!readsOnly(
          one -> parts.contains(one) && mayLackFacts(one.relation(), analysis), rule, analysis)) {
        continue;
      }
      var ends = new ArrayList<>(Candidates.waitsOf(rule, analysis));
      var periods = new ArrayList<Term>();
      for (Literal.Atom tick : Candidates.ticksOf(rule, analysis)) {
        long period =
            ((Relation.Tick) analysis.program().relation(tick.relation()).kind()).period();
        ends.add(tick.arguments().getFirst());
        periods.add(Linear.of(ends.getLast()).plus(period - 1).toTerm());
      }
      var body = new ArrayList<>(rule.body());
      for (Literal.Atom part : parts) {
        var end = new Variable("kept part " + ends.size(), Type.TIME);
        ends.add(end);
        periods.add(new Variable("kept period " + ends.size(), Type.TIME));
        body.set(
            body.indexOf(part),
            atom(
                copyOf(part.relation()),
                concat(part.arguments(), List.of(end, periods.getLast()))));
      }
      body.add(Literals.equal(DEADLINE, Candidates.latest(ends)));
      body.add(Literals.equal(PERIOD_END, Candidates.latest(periods)));
      found.add(new Rule(rule.head(), List.copyOf(body), rule.span()));
    }
    return found;
  }

  private String copyOf(String relation) {
    String name = relation + "/with deadline";
    List<Term> columns =
        ScopedProgram.copy(analysis.program().relation(relation), "").head().arguments();
    if (relations.putIfAbsent(
            name, Candidates.derived(name, concat(columns, List.of(DEADLINE, PERIOD_END))))
        == null) {
      for (Rule rule : withDeadlines(relation)) {
        rules.add(
            new Rule(
                atom(name, concat(rule.head().arguments(), List.of(DEADLINE, PERIOD_END))),
                rule.body(),
                rule.span()));
      }
    }
    return name;
  }

  private static Literal atMost(Term low, Term high) {
    return new Literal.Comparison(Literal.Operator.LESS_OR_EQUAL, low, high, Span.NOWHERE);
  }

  private static Literal.Atom atom(String relation, List<Term> row) {
    return new Literal.Atom(relation, List.copyOf(row), Span.NOWHERE);
  }

  private static <T> List<T> concat(List<? extends T> first, List<? extends T> more) {
    return Stream.<T>concat(first.stream(), more.stream()).toList();
  }
}
