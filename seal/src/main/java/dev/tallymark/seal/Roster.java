package dev.tallymark.seal;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The depots that a cut knows of, sorted by name. Never empty. */
public final class Roster {
  private final List<String> names;
  private final Map<String, Integer> positions = new HashMap<>();

  public Roster(Collection<String> names) {
    Invariant.check(!names.isEmpty(), "a roster has a depot");
    this.names = List.copyOf(new TreeSet<>(names));
    for (String name : this.names) {
      positions.put(name, positions.size());
    }
  }

  public List<String> names() {
    return names;
  }

  public int size() {
    return names.size();
  }

  /** The depot's position in {@link #names}, or -1. */
  public int indexOf(String depot) {
    return positions.getOrDefault(depot, -1);
  }

  public Roster and(Roster other) {
    return equals(other)
        ? this
        : new Roster(Stream.concat(names.stream(), other.names.stream()).toList());
  }

  @Override
  public boolean equals(Object other) {
    return this == other || (other instanceof Roster roster && names.equals(roster.names));
  }

  @Override
  public int hashCode() {
    return names.hashCode();
  }
}
