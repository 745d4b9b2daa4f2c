package dev.tallymark.tally.share;

import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;

/** Takes the tuples of one extract to one table of a reader: all of them, or those of its ways. */
final class Inlet {
  final Reader reader;
  final Door door;
  final Feed feed;
  final List<Type> types;
  final List<Way> ways = new ArrayList<>();

  /** Later tuples go to a sieve instead. */
  long upTo = Time.FOR_EVER;

  /** How many tuples have come lately for this reader alone. */
  long privateRate;

  // Where the extract has each of the table's columns. Empty if they are the same.
  private final List<Integer> columns;
  private final long bytesBefore;
  private boolean open;

  Inlet(Reader reader, Door door, Feed feed, List<Type> types, List<Integer> columns) {
    this.reader = reader;
    this.door = door;
    this.feed = feed;
    this.types = types;
    this.columns = columns;
    bytesBefore = feed.bytes;
    feed.inlets.add(this);
    setOpen(true);
  }

  void setOpen(boolean now) {
    if (now && !open) {
      feed.open.add(this);
    } else if (open && !now) {
      feed.open.remove(this);
    }
    open = now;
  }

  void hand(Tuple tuple) {
    if (reader.since <= tuple.stamp() && tuple.stamp() <= upTo) {
      reader.hand(door, columns.isEmpty() ? tuple : projected(tuple));
    }
  }

  /** A tuple that a depot has sent for this reader alone, which is behind the others there. */
  void offerPrivately(Tuple tuple) {
    privateRate++;
    if (open) {
      hand(tuple);
    }
    for (Way way : ways) {
      if (!way.isEmptying()) {
        way.shelf.offer(tuple, reader);
      }
    }
  }

  int inExtract(int column) {
    return columns.isEmpty() ? column : columns.get(column);
  }

  long rate() {
    return feed.rate + privateRate;
  }

  /** Whether it only reads a second time what another inlet of the reader does. */
  boolean isCopy() {
    return !columns.isEmpty();
  }

  long sharedBytes() {
    return isCopy() ? 0 : feed.bytes - bytesBefore;
  }

  void close() {
    setOpen(false);
    ways.forEach(Way::close);
    feed.inlets.remove(this);
  }

  private Tuple projected(Tuple tuple) {
    var out = new Out();
    for (int column : columns) {
      int from = Values.offset(tuple.values(), column);
      out.raw(tuple.values(), from, Values.offset(tuple.values(), column + 1) - from);
    }
    return new Tuple(out.toBytes(), tuple.stamp(), tuple.need());
  }
}
