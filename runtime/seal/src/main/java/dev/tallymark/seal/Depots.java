package dev.tallymark.seal;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;

/** Whose closes a need asks for. */
public sealed interface Depots {
  Depots ALL = new All();

  /** Stands for all the names that a roster lacked. No depot can have it. */
  String UNLISTED = "";

  record All() implements Depots {}

  /** Sorted, and without repeats. */
  record Named(List<String> names) implements Depots {}

  static Depots named(Collection<String> names) {
    return new Named(List.copyOf(new TreeSet<>(names)));
  }

  /** With one name for all that the roster lacks. Those come from facts, and have no end. */
  default Depots within(Roster roster) {
    return this instanceof Named(var names) && !names.stream().allMatch(roster::has)
        ? named(names.stream().map(name -> roster.has(name) ? name : UNLISTED).toList())
        : this;
  }

  default boolean hasUnlisted() {
    return this instanceof Named(var names)
        && !names.isEmpty()
        && names.getFirst().equals(UNLISTED);
  }

  default Depots withoutUnlisted() {
    return hasUnlisted() && this instanceof Named(var names)
        ? new Named(names.subList(1, names.size()))
        : this;
  }

  default boolean includes(Depots other) {
    return switch (this) {
      case All _ -> true;
      case Named(var names) ->
          other instanceof Named(var others)
              && others.stream().allMatch(name -> Collections.binarySearch(names, name) >= 0);
    };
  }
}
