package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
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

  public void write(Out out) {
    usual.write(out);
    out.list(
        exceptions.entrySet(),
        (exception, o) -> exception.getValue().write(o.natural(exception.getKey())));
  }

  public static Coverage read(In in) {
    var coverage = new Coverage(Reach.read(in), new TreeMap<>());
    for (int left = in.index(); left > 0; left--) {
      coverage.exceptions.put(in.natural(), Reach.read(in));
    }
    return coverage;
  }
}
