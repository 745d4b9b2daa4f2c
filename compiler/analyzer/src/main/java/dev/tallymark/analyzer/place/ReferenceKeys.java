package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Says by what a reference's rows may be spread over the shards: by one column of its key, or not
 * at all. A key's changes must lie together, or a purge could not tell which of them holds.
 */
final class ReferenceKeys {
  private final Division division;
  private final Namespace names;
  private final Map<String, Optional<StreamSelection>> selections = new HashMap<>();

  ReferenceKeys(Division division, Namespace names) {
    this.division = division;
    this.names = names;
  }

  boolean areIn(List<Atom> atoms) {
    return atoms.stream().anyMatch(atom -> selection(atom).isPresent());
  }

  boolean allow(List<Variable> key, List<Atom> atoms) {
    return key.isEmpty()
        || !areIn(atoms)
        || (key.size() == 1 && atoms.stream().allMatch(atom -> allows(key.getFirst(), atom)));
  }

  private boolean allows(Variable key, Atom atom) {
    int column = atom.arguments().indexOf(key);
    return selection(atom).map(rows -> column >= 0 && rows.isOfReferenceKey(column)).orElse(true);
  }

  private Optional<StreamSelection> selection(Atom atom) {
    return names.schema().references().isEmpty()
        ? Optional.empty()
        : selections.computeIfAbsent(
            atom.relation(),
            relation ->
                StreamSelection.of(relation, division.atDepots(), division.feeds(), names)
                    .filter(rows -> rows.stream().isReference()));
  }
}
