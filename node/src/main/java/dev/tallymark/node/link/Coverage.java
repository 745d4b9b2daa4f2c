package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How much of a depot's log a twin has the consequences of, program by program. Most programs share
 * one reach, so its size does not grow with their number (I6).
 *
 * @param exceptions the programs that are elsewhere: new, backfilling, or unknown to the depot
 */
public record Coverage(Reach usual, SortedMap<Long, Reach> exceptions) {
  public static Coverage nothing() {
    return new Coverage(Reach.START, new TreeMap<>());
  }

  public Reach of(long program) {
    return exceptions.getOrDefault(program, usual);
  }

  /** The position of the one that is furthest behind, of so many programs. */
  public long least(int programs) {
    long least = programs == 0 || exceptions.size() < programs ? usual.position() : Long.MAX_VALUE;
    return exceptions.values().stream().mapToLong(Reach::position).reduce(least, Math::min);
  }

  /** Whether none of so many programs has gone back. It looks only at the exceptions. */
  public boolean follows(Coverage earlier, int programs) {
    if (exceptions.isEmpty() && earlier.exceptions.isEmpty()) {
      return programs == 0 || usual.position() >= earlier.usual.position();
    }
    // One pass over both, since a seal may list thousands.
    var now = new ArrayDeque<>(exceptions.entrySet());
    var then = new ArrayDeque<>(earlier.exceptions.entrySet());
    int unusual = 0;
    for (; !now.isEmpty() || !then.isEmpty(); unusual++) {
      long program = Math.min(firstOf(now), firstOf(then));
      Reach reached = firstOf(now) == program ? now.remove().getValue() : usual;
      Reach before = firstOf(then) == program ? then.remove().getValue() : earlier.usual;
      if (reached.position() < before.position()) {
        return false;
      }
    }
    return unusual >= programs || usual.position() >= earlier.usual.position();
  }

  private static long firstOf(Deque<Map.Entry<Long, Reach>> exceptions) {
    return exceptions.isEmpty() ? Long.MAX_VALUE : exceptions.element().getKey();
  }

  public void write(Out out) {
    usual.write(out);
    // Programs that came together travel together, and their reach is written once.
    out.natural(exceptions.size());
    Reach previous = usual;
    for (var exception : exceptions.entrySet()) {
      boolean differs = !exception.getValue().equals(previous);
      previous = exception.getValue();
      out.natural(exception.getKey()).flag(differs);
      if (differs) {
        previous.write(out);
      }
    }
  }

  public static Coverage read(In in) {
    var coverage = new Coverage(Reach.read(in), new TreeMap<>());
    Reach reach = coverage.usual;
    for (int left = in.index(); left > 0; left--) {
      long program = in.natural();
      reach = in.flag() ? Reach.read(in) : reach;
      coverage.exceptions.put(program, reach);
    }
    return coverage;
  }
}
