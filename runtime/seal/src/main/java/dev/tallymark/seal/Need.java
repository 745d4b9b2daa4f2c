package dev.tallymark.seal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;

/**
 * The closes that an answer waits for: which streams, from which depots, through what time.
 *
 * <p>Laws: {@link #and} is idempotent, commutative and associative, with {@link #NOTHING} as its
 * unit; and a cut covers {@code a.and(b)} exactly when it covers both.
 *
 * @param parts in one canonical order; each depot is named only at its latest time for a stream
 * @param writtenOff only for an answer: the lost depots whose write-off stood in for their closes
 */
public record Need(List<Part> parts, List<String> writtenOff) {
  /** In the binary form the written-off depots are one more part, of this stream. */
  private static final int WRITTEN_OFF = 1 << 30;

  public static final Need NOTHING = new Need(List.of());

  /** {@code stream} is a number in the schema. */
  public record Part(int stream, long through, Depots depots) {}

  public Need(List<Part> parts) {
    this(parts, List.of());
  }

  public static Need of(Collection<Part> parts) {
    Part[] sorted = parts.toArray(new Part[0]);
    Arrays.sort(sorted, Need::latestFirst);
    var kept = new ArrayList<Part>(sorted.length);
    var named = new HashSet<String>();
    int stream = -1;
    boolean all = false;
    for (Part part : sorted) {
      if (part.stream() != stream) {
        stream = part.stream();
        all = false;
        named.clear();
      }
      if (all || part.through() == Time.NEVER) {
        continue;
      }
      if (!(part.depots() instanceof Depots.Named(var names))) {
        all = true;
        kept.add(part);
        continue;
      }
      var fresh = new ArrayList<>(names);
      fresh.removeIf(name -> !named.add(name));
      if (!kept.isEmpty()
          && kept.getLast() instanceof Part(int s, long through, Depots.Named(var others))
          && s == stream
          && through == part.through()) {
        fresh.addAll(others);
        kept.removeLast();
      }
      if (!fresh.isEmpty()) {
        kept.add(new Part(stream, part.through(), Depots.named(fresh)));
      }
    }
    return new Need(List.copyOf(kept));
  }

  private static int latestFirst(Part a, Part b) {
    if (a.stream != b.stream) {
      return Integer.compare(a.stream, b.stream);
    }
    return a.through != b.through
        ? Long.compare(b.through, a.through)
        : Boolean.compare(a.depots instanceof Depots.Named, b.depots instanceof Depots.Named);
  }

  /** An engine does this for each row that it decides, so it merges stream by stream. */
  public Need and(Need other) {
    if (other.parts.isEmpty() || equals(other)) {
      return this;
    }
    if (parts.isEmpty()) {
      return other;
    }
    var both = new ArrayList<Part>(parts.size() + other.parts.size());
    int mine = 0;
    int theirs = 0;
    while (mine < parts.size() || theirs < other.parts.size()) {
      int stream = Math.min(streamAt(mine), other.streamAt(theirs));
      int first = both.size();
      while (streamAt(mine) == stream) {
        both.add(parts.get(mine++));
      }
      while (other.streamAt(theirs) == stream) {
        both.add(other.parts.get(theirs++));
      }
      if (both.size() == first + 2 && both.get(first).depots.equals(both.getLast().depots)) {
        Part last = both.removeLast();
        if (last.through > both.get(first).through) {
          both.set(first, last);
        }
      } else if (both.size() > first + 1) {
        List<Part> mixed = both.subList(first, both.size());
        List<Part> kept = of(mixed).parts;
        mixed.clear();
        both.addAll(kept);
      }
    }
    return new Need(List.copyOf(both));
  }

  /** Beyond the last part it is greater than any stream. */
  private int streamAt(int part) {
    return part < parts.size() ? parts.get(part).stream : Integer.MAX_VALUE;
  }

  /** The parts that have closes to show. A name that was no depot has none. */
  public List<Part> closes() {
    if (parts.stream().allMatch(part -> part.depots.withoutUnlisted().equals(part.depots))) {
      return parts;
    }
    return of(parts.stream()
            .map(part -> new Part(part.stream, part.through, part.depots.withoutUnlisted()))
            .toList())
        .parts;
  }

  /** About how many bytes the names of its depots take. */
  public long nameBytes() {
    long bytes = 0;
    for (int i = 0; i < parts.size(); i++) {
      if (parts.get(i).depots() instanceof Depots.Named(var names)) {
        for (String name : names) {
          bytes += 1 + name.length();
        }
      }
    }
    return bytes;
  }

  public void write(Out out) {
    out.natural(parts.size() + (writtenOff.isEmpty() ? 0 : 1));
    if (!writtenOff.isEmpty()) {
      out.natural(WRITTEN_OFF).signed(0).list(writtenOff, (name, o) -> o.text(name));
    }
    for (Part part : parts) {
      out.natural(part.stream()).signed(part.through());
      // No part names nobody, so the empty list is free to mean all.
      out.list(
          part.depots() instanceof Depots.Named(var names) ? names : List.<String>of(),
          (name, o) -> o.text(name));
    }
  }

  public static Need read(In in) {
    List<Part> parts = in.list(Need::readPart);
    if (!parts.isEmpty()
        && parts.getFirst() instanceof Part(int stream, _, Depots.Named(var lost))
        && stream == WRITTEN_OFF) {
      return new Need(List.copyOf(parts.subList(1, parts.size())), lost);
    }
    return parts.isEmpty() ? NOTHING : new Need(parts);
  }

  private static Part readPart(In in) {
    int stream = in.index();
    long through = in.signed();
    List<String> names = in.list(In::text);
    return new Part(stream, through, names.isEmpty() ? Depots.ALL : Depots.named(names));
  }
}
