package dev.tallymark.seal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The depots that a cut knows of, sorted by name, and the streams in which they have no say. Never
 * empty. The office is no depot: its close of a reference stands at every position of a cut.
 */
public final class Roster {
  /** Thousands of saved engines name the same depots, and must not each get a copy of them. */
  private static volatile @Nullable Roster lastRead;

  private final byte[] encoded;
  private final List<String> names;
  private final Map<String, Integer> positions = new HashMap<>();

  private final List<Integer> references;

  public Roster(Collection<String> names) {
    this(names, List.of());
  }

  /** {@code references} are the numbers of the streams that the office closes. */
  public Roster(Collection<String> names, Collection<Integer> references) {
    this.references = List.copyOf(new TreeSet<>(references));
    Invariant.check(!names.isEmpty(), "a roster has a depot");
    this.names = List.copyOf(new TreeSet<>(names));
    Out bytes = new Out().list(this.names, (name, out) -> out.text(name));
    this.references.forEach(bytes::natural);
    encoded = bytes.toBytes();
    for (String name : this.names) {
      positions.put(name, positions.size());
    }
  }

  public List<String> names() {
    return names;
  }

  public List<Integer> references() {
    return references;
  }

  public boolean isReference(int stream) {
    return !references.isEmpty() && references.contains(stream);
  }

  public int size() {
    return names.size();
  }

  /** The depot's position in {@link #names}, or -1. */
  public int indexOf(String depot) {
    return positions.getOrDefault(depot, -1);
  }

  public boolean has(String depot) {
    return positions.containsKey(depot);
  }

  public Roster and(Roster other) {
    return equals(other)
        ? this
        : new Roster(
            Stream.concat(names.stream(), other.names.stream()).toList(),
            Stream.concat(references.stream(), other.references.stream()).toList());
  }

  void write(Out out) {
    out.bytes(encoded);
  }

  static Roster read(In in) {
    byte[] encoded = in.bytes();
    Roster roster = lastRead;
    if (roster == null || !Arrays.equals(roster.encoded, encoded)) {
      var fields = new In(encoded);
      List<String> names = fields.list(In::text);
      if (names.isEmpty()) {
        throw new In.Malformed("a roster with no depot");
      }
      var references = new ArrayList<Integer>();
      while (fields.hasMore()) {
        references.add(fields.index());
      }
      roster = new Roster(names, references);
      lastRead = roster;
    }
    return roster;
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof Roster roster && Arrays.equals(encoded, roster.encoded));
  }

  @Override
  public int hashCode() {
    return names.hashCode();
  }
}
