package dev.tallymark.simulator;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What the form of a program's rules says, with no help from the analyzer. */
record RuleShapes(Program program) {
  static RuleShapes of(Deployment run) {
    return new RuleShapes(
        Language.check(Revisions.schema(run.schemaRevision()), new Source(run.name(), run.source()))
            .orElseThrow());
  }

  /** Whether an output can be derived with no stream outside braces. */
  boolean mayAnswerWithNoFact() {
    var factless = new HashSet<String>();
    program.relations().values().stream()
        .filter(
            one ->
                !(one.kind() instanceof Relation.Stream || one.kind() instanceof Relation.Derived))
        .forEach(one -> factless.add(one.name()));
    for (int known = -1; known < factless.size(); ) {
      known = factless.size();
      for (Rule rule : program.rules()) {
        if (rule.body().stream()
            .allMatch(
                one -> !(one instanceof Literal.Atom atom) || factless.contains(atom.relation()))) {
          factless.add(rule.head().relation());
        }
      }
    }
    return program.outputs().stream().anyMatch(factless::contains);
  }

  /** Whether some rule that the relation rests on shows what an aggregate may have given. */
  boolean mayShowAnAggregate(String relation) {
    return rulesBeneath(relation)
        .flatMap(rule -> rule.body().stream())
        .anyMatch(Literal.Aggregate.class::isInstance);
  }

  /** Whether some rule that it rests on shows a value that none of its atoms holds. */
  boolean mayShowAComputedValue(String relation) {
    return mayShowAnAggregate(relation)
        || rulesBeneath(relation)
            .anyMatch(
                rule ->
                    !atomsOf(rule)
                        .flatMap(atom -> atom.arguments().stream())
                        .filter(Term.Variable.class::isInstance)
                        .toList()
                        .containsAll(rule.head().arguments()));
  }

  private Stream<Rule> rulesBeneath(String relation) {
    var read = new HashSet<>(List.of(relation));
    for (int known = -1; known < read.size(); ) {
      known = read.size();
      for (Rule rule : program.rules()) {
        if (read.contains(rule.head().relation())) {
          atomsOf(rule).forEach(atom -> read.add(atom.relation()));
        }
      }
    }
    return program.rules().stream().filter(rule -> read.contains(rule.head().relation()));
  }

  private static Stream<Literal.Atom> atomsOf(Rule rule) {
    return rule.body().stream()
        .flatMap(one -> one instanceof Literal.Atom atom ? Stream.of(atom) : Stream.empty());
  }

  /** The same program, with the rows of these tables written in it as facts. */
  Program withRows(Map<String, List<List<Object>>> tables) {
    var relations = new LinkedHashMap<>(program.relations());
    var rules = new ArrayList<>(program.rules());
    for (Relation table : program.schema().statics()) {
      relations.put(
          table.name(),
          new Relation(table.name(), table.columns(), new Relation.Derived(), table.span()));
      for (List<Object> row : tables.getOrDefault(table.name(), List.of())) {
        var values = new ArrayList<Term>();
        for (Object value : row) {
          values.add(
              value instanceof Long number
                  ? new Term.Numeric(number, table.columns().get(values.size()).type())
                  : new Term.Symbol((String) value));
        }
        rules.add(
            new Rule(
                new Literal.Atom(table.name(), values, table.span()), List.of(), table.span()));
      }
    }
    return new Program(program.schema(), relations, rules, program.outputs());
  }
}
