package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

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
import java.util.List;
import java.util.Map;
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

  void add(String relation, Rule rule) {
    Literal.Atom head = rule.head();
    rules.add(
        new Rule(
            new Literal.Atom(relation, head.arguments(), head.span()), rule.body(), rule.span()));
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
        productive().stream().map(rule -> ScopedProgram.renamed(rule, names)).toList());
  }

  private List<Rule> productive() {
    var filled = new HashSet<>(base.relations().keySet());
    relations.values().stream()
        .filter(relation -> !(relation.kind() instanceof Relation.Derived))
        .forEach(relation -> filled.add(relation.name()));
    Predicate<Rule> mayDerive =
        rule ->
            rule.body().stream()
                .allMatch(
                    one -> !(one instanceof Literal.Atom atom) || filled.contains(atom.relation()));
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
