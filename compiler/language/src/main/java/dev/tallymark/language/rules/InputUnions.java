package dev.tallymark.language.rules;

import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Makes an {@code .input} that also has rules a derived relation, with one more rule that copies
 * its file. So every later pass may take a relation's rules for its whole definition.
 */
public final class InputUnions {
  private static final String FILE = "/file";

  private InputUnions() {}

  public static Program expand(Program program) {
    Set<String> heads =
        program.rules().stream().map(rule -> rule.head().relation()).collect(Collectors.toSet());
    List<Relation> mixed =
        program.relations().values().stream()
            .filter(one -> one.kind() instanceof Relation.Input && heads.contains(one.name()))
            .toList();
    if (mixed.isEmpty()) {
      return program;
    }
    var relations = new LinkedHashMap<>(program.relations());
    var rules = new ArrayList<>(program.rules());
    for (Relation input : mixed) {
      var union = new Relation(input.name(), input.columns(), new Relation.Derived(), input.span());
      var file = new Relation(input.name() + FILE, input.columns(), input.kind(), input.span());
      relations.put(union.name(), union);
      relations.put(file.name(), file);
      rules.add(new Rule(everyRowOf(union), List.of(everyRowOf(file)), input.span()));
    }
    return new Program(
        program.schema(),
        Collections.unmodifiableMap(relations),
        List.copyOf(rules),
        program.outputs(),
        program.directives().stream()
            .map(one -> relations.containsKey(one.relation() + FILE) ? redirected(one) : one)
            .toList());
  }

  private static Atom everyRowOf(Relation relation) {
    List<Term> row =
        relation.columns().stream()
            .<Term>map(column -> new Term.Variable(column.name(), column.type()))
            .toList();
    return new Atom(relation.name(), row, relation.span());
  }

  private static Directive redirected(Directive directive) {
    if (directive.kind() != Directive.Kind.INPUT) {
      return directive;
    }
    var options = new TreeMap<>(directive.options());
    options.put("filename", directive.filename());
    return new Directive(directive.kind(), directive.relation() + FILE, options, directive.span());
  }
}
