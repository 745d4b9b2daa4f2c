package dev.tallymark.oracle.random;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * What the generator knows of a relation.
 *
 * @param anchor the column whose upper bound bounds every clock beneath the relation, or -1
 */
record Shape(String name, Kind kind, List<String> columns, List<Sort> sorts, int anchor) {
  enum Kind {
    STREAM,
    STATIC,
    DERIVED,
    STATE
  }

  /** The column that names the depot where a fact, or a private value, is at home; or -1. */
  int home() {
    return kind == Kind.STREAM || isPrivate() ? sorts.indexOf(Sort.DEPOT) : -1;
  }

  boolean isPrivate() {
    return sorts.contains(Sort.SIGNER);
  }

  String declaration() {
    var declared = new ArrayList<String>();
    for (int i = 0; i < columns.size(); i++) {
      declared.add(
          columns.get(i) + ": " + sorts.get(i).type + (kind == Kind.STREAM ? role(i) : ""));
    }
    String keyword = kind == Kind.DERIVED ? "decl" : kind.name().toLowerCase(Locale.ROOT);
    return ".%s %s(%s)".formatted(keyword, name, String.join(", ", declared));
  }

  /** The companion stream of late facts. */
  Shape late() {
    return new Shape(
        name + "_late",
        kind,
        Stream.concat(columns.stream(), Stream.of("recorded")).toList(),
        Stream.concat(sorts.stream(), Stream.of(Sort.TIME)).toList(),
        columns.size());
  }

  private String role(int column) {
    if (column == anchor) {
      return " clock";
    }
    return column == home() ? " owner" : sorts.get(column) == Sort.SIGNER ? " private" : "";
  }
}
