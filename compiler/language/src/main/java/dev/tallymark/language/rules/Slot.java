package dev.tallymark.language.rules;

import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.declare.Sort;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The types that an expression may still have. Expressions of one type share a root. */
final class Slot {
  static final Set<Type> ANY = Set.of(Type.NUMBER, Type.UNSIGNED, Type.FLOAT, Type.SYMBOL);
  static final Set<Type> NUMERIC = Set.of(Type.NUMBER, Type.UNSIGNED, Type.FLOAT);
  static final Set<Type> INTEGRAL = Set.of(Type.NUMBER, Type.UNSIGNED);
  static final Set<Type> SIGNED = Set.of(Type.NUMBER, Type.FLOAT);

  /** A string such as {@code "2027-01-02"}: a time where one is wanted, and otherwise a symbol. */
  static final Set<Type> TIME_OR_SYMBOL = Set.of(Type.NUMBER, Type.SYMBOL);

  /** In the order in which an open choice is settled. */
  private static final List<Type> PREFERRED =
      List.of(Type.NUMBER, Type.UNSIGNED, Type.FLOAT, Type.SYMBOL);

  private Slot parent = this;
  private Set<Type> possible;
  private Span reason;

  /** {@code reason} is the place that allows only these types. */
  Slot(Set<Type> possible, Span reason) {
    this.possible = possible;
    this.reason = reason;
  }

  Slot(Type type, Span reason) {
    this(Set.of(type == Type.TIME ? Type.NUMBER : type), reason);
  }

  /** Makes the two one type; false, with nothing changed, if they cannot be. */
  boolean unify(Slot other) {
    Slot mine = root();
    Slot theirs = other.root();
    var common = new HashSet<>(mine.possible);
    common.retainAll(theirs.possible);
    if (common.isEmpty()) {
      return false;
    }
    if (common.size() < mine.possible.size()) {
      mine.possible = common;
      mine.reason = theirs.reason;
    }
    theirs.parent = mine;
    return true;
  }

  Type type() {
    if (root().possible.equals(TIME_OR_SYMBOL)) {
      return Type.SYMBOL;
    }
    return PREFERRED.stream().filter(root().possible::contains).findFirst().orElseThrow();
  }

  Span reason() {
    return root().reason;
  }

  String describe() {
    Set<Type> types = root().possible;
    if (types.equals(TIME_OR_SYMBOL)) {
      return "a `time` or `symbol`";
    }
    if (types.size() == 1 && type() != Type.NUMBER) {
      return (type() == Type.UNSIGNED ? "an `" : "a `") + Sort.nameOf(type()) + "`";
    }
    return types.equals(INTEGRAL)
        ? "a whole number"
        : types.equals(SIGNED)
            ? "a signed number"
            : types.size() == 1 ? "a `number` or `time`" : "a number";
  }

  private Slot root() {
    Slot slot = this;
    while (slot.parent != slot) {
      slot.parent = slot.parent.parent;
      slot = slot.parent;
    }
    return slot;
  }
}
