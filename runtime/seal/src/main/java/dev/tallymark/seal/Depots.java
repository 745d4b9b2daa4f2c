package dev.tallymark.seal;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;

/** Whose closes a need asks for. */
public sealed interface Depots {
  Depots ALL = new All();

  /** Whom a reference waits for. */
  Depots OFFICE = named(List.of("office"));

  /** Stands for all the names that a roster lacked, which may come from facts. No depot has it. */
  String UNLISTED = "";

  record All() implements Depots {}

  /** Those that have yet to join too. A need has it only {@linkplain Cut#resolve resolved}. */
  record AllBut(List<String> excluded) implements Depots {}

  /** Sorted, and without repeats. */
  record Named(List<String> names) implements Depots {}

  static Depots named(Collection<String> names) {
    return new Named(List.copyOf(new TreeSet<>(names)));
  }

  default Depots withoutUnlisted() {
    return this instanceof Named(var names) && !names.isEmpty() && names.getFirst().equals(UNLISTED)
        ? new Named(names.subList(1, names.size()))
        : this;
  }

  default boolean includes(Depots other) {
    return switch (this) {
      case All _ -> true;
      case AllBut(var excluded) ->
          switch (other) {
            case All _ -> false;
            case AllBut(var others) -> others.containsAll(excluded);
            case Named(var names) -> Collections.disjoint(names, excluded);
          };
      case Named(var names) ->
          other instanceof Named(var others)
              && others.stream().allMatch(name -> Collections.binarySearch(names, name) >= 0);
    };
  }
}
