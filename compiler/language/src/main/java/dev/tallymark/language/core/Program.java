package dev.tallymark.language.core;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;

/**
 * A checked program: typed, grounded, and free of sugar. Disjunctions, several heads, named
 * columns, witnesses, ticks and states have all become plain rules.
 *
 * @param relations every relation that a rule may name, the schema's too, in a fixed order
 * @param outputs names, in order of declaration
 * @param directives what the program says about files, in its own order
 */
public record Program(
    Schema schema,
    Map<String, Relation> relations,
    List<Rule> rules,
    List<String> outputs,
    List<Directive> directives) {

  /** A program that says nothing about files. */
  public Program(
      Schema schema, Map<String, Relation> relations, List<Rule> rules, List<String> outputs) {
    this(schema, relations, rules, outputs, List.of());
  }

  public Program {
    CompileBudget.spend(relations.size() + rules.size());
  }

  @Override
  public List<Rule> rules() {
    return CompileBudget.read(rules);
  }

  public Relation relation(String name) {
    return requireNonNull(relations.get(name), name);
  }
}
