package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** The groups that a person is in, or those that may read something. */
public record Groups(SortedSet<String> names) {
  public static final Groups NONE = of(List.of());

  public static Groups of(Collection<String> names) {
    return new Groups(Collections.unmodifiableSortedSet(new TreeSet<>(names)));
  }

  boolean include(Bearer bearer) {
    return names.stream().anyMatch(bearer.groups().names::contains);
  }

  Groups sharedWith(Groups other) {
    return of(names.stream().filter(other.names::contains).toList());
  }

  public void write(Out out) {
    new TaggedFields()
        .put(1, names, (all, o) -> o.list(all, (name, each) -> each.text(name)))
        .write(out);
  }

  public static Groups read(In in) {
    return of(TaggedFields.read(in).get(1, field -> field.list(In::text)).orElse(List.of()));
  }
}
