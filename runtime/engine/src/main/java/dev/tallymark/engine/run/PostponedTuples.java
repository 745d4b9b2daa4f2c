package dev.tallymark.engine.run;

import dev.tallymark.engine.Tuple;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The tuples that an engine has set aside for their stamps. */
final class PostponedTuples {
  private static final int BYTES_A_TUPLE = 64;

  private record Entry(String relation, Tuple tuple) {}

  private List<Entry> entries = new ArrayList<>();
  private long latestStamp = Time.FOR_EVER;
  private long bytes;

  /** Says whether the tuple has been set aside. */
  boolean offer(String relation, Tuple tuple) {
    boolean isLater = tuple.stamp() > latestStamp;
    if (isLater) {
      entries.add(new Entry(relation, tuple));
      bytes += BYTES_A_TUPLE + tuple.values().length;
    }
    return isLater;
  }

  /** Hands over all that it has, and takes only tuples after this stamp from now on. */
  void release(BiConsumer<String, Tuple> receiver, long newLatestStamp) {
    forEach(receiver);
    entries = new ArrayList<>();
    bytes = 0;
    latestStamp = newLatestStamp;
  }

  long bytes() {
    return bytes;
  }

  void forEach(BiConsumer<String, Tuple> reader) {
    entries.forEach(entry -> reader.accept(entry.relation, entry.tuple));
  }

  /** Up to formats 10 they ended a snapshot's header. */
  static void read(In header, BiConsumer<String, Tuple> receiver) {
    while (header.hasMore()) {
      receiver.accept(header.text(), Tuple.read(header));
    }
  }
}
