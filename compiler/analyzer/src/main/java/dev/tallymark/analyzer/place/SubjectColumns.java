package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Subjects;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the columns that hold the subject of a stream, such as a parcel. They have the name of the
 * stream's column, or their rules copy such a column, whatever the author has called them.
 */
final class SubjectColumns {
  private record Position(String relation, int column) {}

  private final Namespace names;
  private final List<Column> ofStreams;
  private final Set<Position> copies = new HashSet<>();

  SubjectColumns(Feeds feeds, Namespace names) {
    this.names = names;
    ofStreams =
        names.schema().streams().stream()
            .filter(stream -> Subjects.columnOf(stream) >= 0)
            .map(stream -> stream.columns().get(Subjects.columnOf(stream)))
            .toList();
    for (List<String> component : feeds.dependencies().components()) {
      component.forEach(relation -> feeds.dependencies().rules(relation).forEach(this::follow));
    }
  }

  boolean isSubject(Variable variable, Atom atom) {
    int column = atom.arguments().indexOf(variable);
    return column >= 0
        && (copies.contains(new Position(atom.relation(), column))
            || ofStreams.contains(names.relation(atom.relation()).columns().get(column)));
  }

  private void follow(Rule rule) {
    List<Term> head = rule.head().arguments();
    for (int column = 0; column < head.size(); column++) {
      if (head.get(column) instanceof Variable variable
          && rule.body().stream()
              .anyMatch(one -> one instanceof Atom atom && isSubject(variable, atom))) {
        copies.add(new Position(rule.head().relation(), column));
      }
    }
  }
}
