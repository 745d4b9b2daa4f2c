package dev.tallymark.analyzer;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The columns that a program's rules compare with each other, or copy from one to another. */
final class SameValues {
  record Place(String relation, int column) {}

  private SameValues() {}

  /** Those that variables link to one, directly or through others, and that one itself. */
  static Set<Place> as(Place first, Program program) {
    List<Set<Place>> links = new ArrayList<>();
    program.rules().forEach(rule -> links.addAll(byVariable(rule).values()));
    var found = new HashSet<>(List.of(first));
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = false;
      for (Set<Place> link : links) {
        hasGrown |= link.stream().anyMatch(found::contains) && found.addAll(link);
      }
    }
    return found;
  }

  private static Map<Term, Set<Place>> byVariable(Rule rule) {
    var places = new HashMap<Term, Set<Place>>();
    for (Literal.Atom atom : Literals.atoms(Literals.concat(rule.body(), List.of(rule.head())))) {
      List<Term> arguments = atom.arguments();
      for (int column = 0; column < arguments.size(); column++) {
        if (arguments.get(column) instanceof Term.Variable variable) {
          places
              .computeIfAbsent(variable, _ -> new HashSet<>())
              .add(new Place(atom.relation(), column));
        }
      }
    }
    return places;
  }
}
