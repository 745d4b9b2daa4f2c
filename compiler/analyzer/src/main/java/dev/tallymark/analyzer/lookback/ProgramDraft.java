package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.rewrite.Clause;
import dev.tallymark.analyzer.rewrite.UnifyEqualVariables;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A program to which a pass adds relations, and whose outputs it gives other rules. */
final class ProgramDraft {
  private static final String NEW = "/new rows";
  private static final String WHOLE = "/all rows";

  private final Program base;
  private final Map<String, Relation> relations;
  private final List<Rule> rules;

  ProgramDraft(Program base) {
    this.base = base;
    relations = new LinkedHashMap<>(base.relations());
    rules = new ArrayList<>(base.rules());
    base.outputs().forEach(output -> declareLike(output + NEW, output));
  }

  Relation relation(String name) {
    return requireNonNull(relations.get(name), name);
  }

  boolean has(String name) {
    return relations.containsKey(name);
  }

  void declare(Relation relation) {
    relations.put(relation.name(), relation);
  }

  void declareLike(String name, String model) {
    declare(derived(name, relation(model)));
  }

  /** A rule that another covers is left out. Tests of a row and of its fact are often the same. */
  void add(String relation, Rule rule) {
    Rule unified = UnifyEqualVariables.apply(new Clause(rule, rule, Optional.empty())).rule();
    var head = new Literal.Atom(relation, unified.head().arguments(), rule.head().span());
    var added = new Rule(head, List.copyOf(new LinkedHashSet<>(unified.body())), rule.span());
    if (!isContradictory(added.body()) && rules.stream().noneMatch(old -> covers(old, added))) {
      rules.removeIf(old -> covers(added, old));
      rules.add(added);
    }
  }

  private static boolean covers(Rule wide, Rule narrow) {
    return wide.head().equals(narrow.head()) && narrow.body().containsAll(wide.body());
  }

  /** Whether it equates one variable with two symbols. */
  private static boolean isContradictory(List<Literal> body) {
    var values = new HashMap<Term, Term>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Comparison(var operator, var left, var right, _)
          && operator == Literal.Operator.EQUAL
          && (left instanceof Term.Symbol) != (right instanceof Term.Symbol)) {
        Term symbol = left instanceof Term.Symbol ? left : right;
        Term other = left instanceof Term.Symbol ? right : left;
        if (!values.computeIfAbsent(other, _ -> symbol).equals(symbol)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Bodies that name the output still read all its rows. */
  void addToOutput(String output, Rule rule) {
    add(output + NEW, rule);
  }

  /** As it stands, for questions about its tables. */
  Program current() {
    return new Program(
        base.schema(), new LinkedHashMap<>(relations), List.copyOf(rules), base.outputs());
  }

  /** Without the rules that no output uses, or that can derive nothing. */
  Program finish() {
    var names = new HashMap<String, String>();
    var all = new LinkedHashMap<>(relations);
    var outputs = new ArrayList<String>();
    for (String output : base.outputs()) {
      if (relation(output).kind() instanceof Relation.Derived) {
        names.put(output, output + WHOLE);
        names.put(output + NEW, output);
        all.put(output + WHOLE, derived(output + WHOLE, relation(output)));
        all.remove(output + NEW);
      }
      outputs.add(names.getOrDefault(output + NEW, output + NEW));
    }
    return ScopedProgram.withUsedRules(
        new Program(base.schema(), all, List.of(), List.copyOf(outputs), base.directives()),
        all,
        productive(
                rules,
                name ->
                    base.relations().containsKey(name)
                        || !(relation(name).kind() instanceof Relation.Derived))
            .stream()
            .map(rule -> ScopedProgram.renamed(rule, names))
            .toList());
  }

  /** Those rules that can derive a row, if only the given relations have rows by other means. */
  static List<Rule> productive(List<Rule> rules, Predicate<String> isGiven) {
    var filled = new HashSet<String>();
    Predicate<Rule> mayDerive =
        rule ->
            rule.body().stream()
                .allMatch(
                    one ->
                        !(one instanceof Literal.Atom atom)
                            || isGiven.test(atom.relation())
                            || filled.contains(atom.relation()));
    for (int known = -1; known < filled.size(); ) {
      known = filled.size();
      rules.stream().filter(mayDerive).forEach(rule -> filled.add(rule.head().relation()));
    }
    return rules.stream().filter(mayDerive).toList();
  }

  /** A relation for rows of these terms. */
  static Relation derived(String name, List<? extends Term> row) {
    List<Column> columns =
        IntStream.range(0, row.size())
            .mapToObj(i -> new Column("column " + i, row.get(i).type(), Column.Role.PLAIN))
            .toList();
    return new Relation(name, columns, new Relation.Derived(), Span.NOWHERE);
  }

  static Relation derived(String name, Relation model) {
    List<Column> columns =
        model.columns().stream()
            .map(column -> new Column(column.name(), column.type(), Column.Role.PLAIN))
            .toList();
    return new Relation(name, columns, new Relation.Derived(), model.span());
  }
}
