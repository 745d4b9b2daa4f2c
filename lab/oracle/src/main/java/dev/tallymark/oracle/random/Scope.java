package dev.tallymark.oracle.random;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The variables that a body under construction may use. */
final class Scope {
  /** A private variable, and the variable for its depot. */
  record Secret(String value, String home) {}

  final List<Secret> secrets = new ArrayList<>();

  /** Times that an upper bound on the head's anchor would bound too. */
  final List<String> anchored = new ArrayList<>();

  private final Map<Sort, List<String>> variables = new EnumMap<>(Sort.class);

  /** For a point's body, which sees these variables and keeps its own to itself. */
  Scope inner() {
    var inner = new Scope();
    variables.forEach((sort, names) -> inner.of(sort).addAll(names));
    inner.secrets.addAll(secrets);
    inner.anchored.addAll(anchored);
    return inner;
  }

  /** Oldest first. */
  List<String> of(Sort sort) {
    return variables.computeIfAbsent(sort, _ -> new ArrayList<>());
  }

  /** Those that an enclosing scope does not have. */
  List<String> own(Sort sort, Scope outer) {
    return of(sort).stream().filter(name -> !outer.of(sort).contains(name)).toList();
  }
}
