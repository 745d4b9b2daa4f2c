package dev.tallymark.analyzer.privacy;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Which columns hold private values: those that the schema names, and those that rules copy. */
public final class PrivateColumns {
  private record Position(String relation, int column) {}

  /** For each, the schema's column that its values come from, as in {@code scan.signer}. */
  private final Map<Position, String> sources = new HashMap<>();

  public PrivateColumns(Program program) {
    for (Relation stream : program.schema().streams()) {
      for (int i = 0; i < stream.columns().size(); i++) {
        Column column = stream.columns().get(i);
        if (column.role() == Column.Role.PRIVATE) {
          sources.put(new Position(stream.name(), i), stream.name() + "." + column.name());
        }
      }
    }
    for (int before = 0; before != sources.size(); ) {
      before = sources.size();
      program.rules().forEach(this::follow);
    }
  }

  public boolean anyIn(String relation) {
    return sources.keySet().stream().anyMatch(position -> position.relation().equals(relation));
  }

  public Optional<String> source(String relation, int column) {
    return Optional.ofNullable(sources.get(new Position(relation, column)));
  }

  /** The variables that hold private values anywhere in a body, each with its source. */
  public Map<Variable, String> variables(List<Literal> body) {
    var found = new LinkedHashMap<Variable, String>();
    for (Atom atom : Literals.atoms(body)) {
      for (int i = 0; i < atom.arguments().size(); i++) {
        if (atom.arguments().get(i) instanceof Variable variable) {
          source(atom.relation(), i).ifPresent(source -> found.putIfAbsent(variable, source));
        }
      }
    }
    return found;
  }

  private void follow(Rule rule) {
    Map<Variable, String> secrets = variables(rule.body());
    List<Term> head = rule.head().arguments();
    for (int i = 0; i < head.size(); i++) {
      if (head.get(i) instanceof Variable variable && secrets.containsKey(variable)) {
        sources.putIfAbsent(new Position(rule.head().relation(), i), secrets.get(variable));
      }
    }
  }
}
