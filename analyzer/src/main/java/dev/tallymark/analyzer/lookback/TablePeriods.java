package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lets one copy of a text's rules stand for its copies under many earlier tables.
 *
 * <p>Each relation that differs between those copies gets a further column, which names the period
 * of a table by its end. A rule joins only rows of one period, so it derives for each period what
 * that period's own copy would.
 */
final class TablePeriods {
  /**
   * @param bound a further time of the period that rules compare with. For a hand-over, the old
   *     rules' candidates follow from the facts up to it.
   */
  record Period(Map<String, String> tables, long end, long bound) {}

  private static final Variable END = new Variable("end of period", Type.TIME);
  private static final Variable BOUND = new Variable("bound of period", Type.TIME);

  private final List<Period> periods;
  private final Map<String, Relation> relations;
  private final String prefix;
  private final Literal.Atom eachPeriod;
  private final List<Rule> rules = new ArrayList<>();

  /** For each table that differs between the periods, the relation with the rows of them all. */
  private final Map<String, String> unions = new HashMap<>();

  /** The relations that have the further column. */
  private final Set<String> widened = new LinkedHashSet<>();

  /** The new relations have the prefix, and are declared in {@code relations}. */
  TablePeriods(List<Period> periods, String prefix, Map<String, Relation> relations) {
    this.periods = periods;
    this.relations = relations;
    this.prefix = prefix;
    String name = prefix + "/periods";
    eachPeriod = new Literal.Atom(name, List.of(END, BOUND), Span.NOWHERE);
    declare(name, List.of(columnOf(END), columnOf(BOUND)));
    for (Period period : periods) {
      List<Term> row = List.of(endOf(period), new Term.Numeric(period.bound, Type.TIME));
      rules.add(new Rule(new Literal.Atom(name, row, Span.NOWHERE), List.of(), Span.NOWHERE));
    }
  }

  /**
   * False if a wait lists a whole table, since only such a wait is for every depot when the table
   * is empty.
   */
  static boolean suit(Analysis old) {
    for (Analysis.Verdict verdict : old.points()) {
      if (verdict instanceof Analysis.Waits waits) {
        for (Wait wait : waits.need()) {
          if (wait instanceof Wait.Close(_, Wait.Group group, _)
              && Wait.Group.isWholeTable(group.body(), waits.point().outer()::contains)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /**
   * The rules for all periods, from those for one that has the latest of their bounds.
   *
   * @param old the old rules
   * @param open their copies for the candidates that are taken over
   * @param early the later version's copies for the facts up to the period's end
   */
  List<Rule> rulesFrom(List<Rule> old, List<Rule> open, List<Rule> early) {
    for (Rule rule : old) {
      Literals.atoms(rule.body()).forEach(atom -> unite(atom.relation()));
    }
    List<Rule> whole = old.stream().map(rule -> ScopedProgram.renamed(rule, unions)).toList();
    for (int known = -1; known < widened.size(); ) {
      known = widened.size();
      whole.stream()
          .filter(rule -> readsAPeriod(rule.body()))
          .forEach(rule -> widen(rule.head().relation()));
    }
    Stream.concat(open.stream(), early.stream()).forEach(rule -> widen(rule.head().relation()));
    for (Rule rule : whole) {
      rules.add(widened.contains(rule.head().relation()) ? inEachPeriod(rule) : rule);
    }
    for (Rule rule : open) {
      rules.add(inEachPeriod(withFactsUpTo(BOUND, ScopedProgram.renamed(rule, unions))));
    }
    early.forEach(rule -> rules.add(inEachPeriod(withFactsUpTo(END, rule))));
    return rules;
  }

  /** A body over tables alone, in any one period. It binds that period's end and its bound. */
  List<Literal> inPeriod(List<Literal> body, Variable end, Variable bound) {
    return Substitution.of(Map.of(END, end, BOUND, bound))
        .body(plus(inOnePeriod(ScopedProgram.renamed(body, unions)), eachPeriod));
  }

  /** From now on this table stands for that of each period. */
  void unite(String table) {
    Relation model = requireNonNull(relations.get(table));
    if (!(model.kind() instanceof Relation.Static) || unions.containsKey(table)) {
      return;
    }
    String relation = RunScope.relationOf(table);
    if (periods.stream().allMatch(period -> tableIn(period, relation).equals(table))) {
      return;
    }
    String union = prefix + "/tables of " + relation;
    unions.put(table, union);
    declare(union, model.columns());
    for (Period period : periods) {
      String name = tableIn(period, relation);
      relations.putIfAbsent(name, new Relation(name, model.columns(), model.kind(), model.span()));
      Rule copy = ScopedProgram.copy(requireNonNull(relations.get(union)), name);
      rules.add(new Rule(with(copy.head(), endOf(period)), copy.body(), copy.span()));
    }
    widen(union);
  }

  private String tableIn(Period period, String relation) {
    boolean isTaken =
        relations.get(relation) instanceof Relation named
            && named.kind() instanceof Relation.Derived;
    return period.tables.getOrDefault(
        relation, isTaken ? RunScope.foundingTable(relation) : relation);
  }

  private void widen(String relation) {
    if (widened.add(relation)) {
      declare(relation, plus(requireNonNull(relations.get(relation)).columns(), columnOf(END)));
    }
  }

  private boolean readsAPeriod(List<Literal> body) {
    return Literals.atoms(body).stream().anyMatch(atom -> widened.contains(atom.relation()));
  }

  private Rule withFactsUpTo(Variable last, Rule rule) {
    var body = new ArrayList<>(rule.body());
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom atom) {
        int clock = LookBackAnalysis.clockOf(requireNonNull(relations.get(atom.relation())));
        if (clock >= 0) {
          Term time = atom.arguments().get(clock);
          body.add(
              new Literal.Comparison(Literal.Operator.LESS_OR_EQUAL, time, last, Span.NOWHERE));
        }
      }
    }
    return new Rule(rule.head(), List.copyOf(body), rule.span());
  }

  private Rule inEachPeriod(Rule rule) {
    List<Literal> body = inOnePeriod(rule.body());
    return new Rule(with(rule.head(), END), plus(body, eachPeriod), rule.span());
  }

  private List<Literal> inOnePeriod(List<Literal> body) {
    return body.stream()
        .map(
            literal ->
                switch (literal) {
                  case Literal.Atom atom when widened.contains(atom.relation()) -> with(atom, END);
                  case Literal.Point point when readsAPeriod(point.body()) -> inOnePeriod(point);
                  default -> literal;
                })
        .toList();
  }

  private Literal inOnePeriod(Literal.Point point) {
    List<Variable> outer = plus(point.outer(), END);
    List<Literal> body = inOnePeriod(point.body());
    return switch (point) {
      case Literal.Negation negation -> new Literal.Negation(outer, body, negation.span());
      case Literal.Aggregate(var result, var fold, var target, var over, _, _, var span) ->
          new Literal.Aggregate(result, fold, target, over, outer, body, span);
    };
  }

  private void declare(String name, List<Column> columns) {
    relations.put(name, new Relation(name, columns, new Relation.Derived(), Span.NOWHERE));
  }

  private static Literal.Atom with(Literal.Atom atom, Term period) {
    return new Literal.Atom(atom.relation(), plus(atom.arguments(), period), atom.span());
  }

  private static Term endOf(Period period) {
    return new Term.Numeric(period.end, Type.TIME);
  }

  private static Column columnOf(Variable variable) {
    return new Column(variable.name(), variable.type(), Column.Role.PLAIN);
  }

  private static <T> List<T> plus(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
