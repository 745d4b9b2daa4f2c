package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Bounds the clocks of a depot's facts. Only the streams with facts above their closes are named,
 * so it is short, and a fact that is dated far ahead says nothing of the other streams.
 */
public final class NewestFacts {
  private final SortedMap<Integer, Long> byStream = new TreeMap<>();
  private long ofAnyStream = Time.NEVER;

  /** Of a log with these newest clocks and closes, by stream. */
  public static NewestFacts of(List<Long> clocks, List<Mark> closes) {
    var facts = new NewestFacts();
    for (int stream = 0; stream < clocks.size(); stream++) {
      if (clocks.get(stream) > Mark.of(closes, stream).through()) {
        facts.byStream.put(stream, clocks.get(stream));
      } else {
        facts.ofAnyStream = Math.max(facts.ofAnyStream, clocks.get(stream));
      }
    }
    return facts;
  }

  /** No fact of those streams has a later clock. */
  public long among(IntPredicate streams) {
    return byStream.entrySet().stream()
        .filter(one -> streams.test(one.getKey()))
        .mapToLong(one -> one.getValue())
        .reduce(ofAnyStream, Math::max);
  }

  public void write(Out out) {
    out.signed(ofAnyStream)
        .list(byStream.entrySet(), (one, o) -> o.natural(one.getKey()).signed(one.getValue()));
  }

  /** Takes in what another has written. A stream beyond the known ones may be any. */
  public void add(In in, int knownStreams) {
    ofAnyStream = Math.max(ofAnyStream, in.signed());
    for (int left = in.index(); left > 0; left--) {
      int stream = in.index();
      long clock = in.signed();
      if (stream < knownStreams) {
        byStream.merge(stream, clock, Math::max);
      } else {
        ofAnyStream = Math.max(ofAnyStream, clock);
      }
    }
  }
}
