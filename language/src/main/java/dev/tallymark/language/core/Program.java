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
 */
public record Program(
    Schema schema, Map<String, Relation> relations, List<Rule> rules, List<String> outputs) {

  public Relation relation(String name) {
    return requireNonNull(relations.get(name), name);
  }
}
