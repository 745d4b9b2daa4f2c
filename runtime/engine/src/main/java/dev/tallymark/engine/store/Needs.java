package dev.tallymark.engine.store;

import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The needs of a store's rows. The first rows keep the objects, which is fastest. Beyond them each
 * part of a need is a word that can go to disk: whether another follows, a number for its stream
 * and depots, and its time.
 */
final class Needs {
  private static final int FIRST_ROWS = 1 << 8;
  private static final int MOST_KINDS = 1 << 14;
  private static final int MOST_PARTS = 32;
  private static final int TIME_BITS = 48;
  private static final long ANOTHER_FOLLOWS = Long.MIN_VALUE;

  // What the objects take. A need that was read from bytes shares none of them, nor its strings.
  private static final int OBJECT_BYTES = 72;
  private static final int PART_BYTES = 36;
  private static final int NAMED_BYTES = 48;
  private static final int NAME_BYTES = 48;

  private record Kind(int stream, Depots depots) {}

  private final Rows rows;

  /** By the position of a part in its need. */
  private final List<Words> packed = new ArrayList<>(1);

  private final List<Kind> kinds = new ArrayList<>();
  private final Object2IntOpenHashMap<Kind> numbers = new Object2IntOpenHashMap<>(2);
  private @Nullable Need[] objects = new Need[0];
  private long objectBytes;
  private Need last = Need.NOTHING;

  Needs(Rows rows) {
    this.rows = rows;
    packed.add(rows.margin());
  }

  Need get(int row) {
    if (row < objects.length && objects[row] instanceof Need need) {
      return need;
    }
    long word = packed.getFirst().get(row);
    if (word >= 0) {
      return word == 0 ? Need.NOTHING : new Need(List.of(partOf(word)));
    }
    var parts = new ArrayList<>(List.of(partOf(word)));
    while (word < 0) {
      word = packed.get(parts.size()).get(row);
      parts.add(partOf(word));
    }
    return new Need(List.copyOf(parts));
  }

  void set(int row, Need need) {
    forget(row);
    if (row >= FIRST_ROWS && pack(row, need)) {
      return;
    }
    if (row >= objects.length) {
      objects = Arrays.copyOf(objects, row + row / 2 + 4);
    }
    // Neighbours mostly have the same need, and then share one object.
    last = last.equals(need) ? last : need;
    objects[row] = last;
    objectBytes += bytesOf(last);
  }

  void forget(int row) {
    if (row < objects.length && objects[row] instanceof Need need) {
      objects[row] = null;
      objectBytes -= bytesOf(need);
    } else if (row >= FIRST_ROWS && packed.getFirst().get(row) != 0) {
      packed.getFirst().set(row, 0);
    }
  }

  long bytes() {
    return (kinds.isEmpty() ? 0 : (long) Long.BYTES * packed.size() * rows.size()) + unpagedBytes();
  }

  long unpagedBytes() {
    return objectBytes + (long) Integer.BYTES * Math.max(0, objects.length - FIRST_ROWS);
  }

  /** The first word is written last, since it says that the row has a packed need. */
  private boolean pack(int row, Need need) {
    List<Need.Part> parts = need.parts();
    if (parts.size() > MOST_PARTS || !need.writtenOff().isEmpty()) {
      return false;
    }
    for (int i = parts.size() - 1; i >= 0; i--) {
      long word = wordOf(parts.get(i));
      if (word == 0) {
        return false;
      }
      while (packed.size() <= i) {
        packed.add(rows.margin());
      }
      packed.get(i).set(row, i < parts.size() - 1 ? word | ANOTHER_FOLLOWS : word);
    }
    return true;
  }

  /** Zero if the part does not fit a word. */
  private long wordOf(Need.Part part) {
    var kind = new Kind(part.stream(), part.depots());
    int number = numbers.getInt(kind);
    if (timeOf(part.through()) != part.through() || (number == 0 && kinds.size() == MOST_KINDS)) {
      return 0;
    }
    if (number == 0) {
      kinds.add(kind);
      number = kinds.size();
      numbers.put(kind, number);
      objectBytes += bytesOf(part);
    }
    return (long) number << TIME_BITS | (part.through() & (1L << TIME_BITS) - 1);
  }

  private Need.Part partOf(long word) {
    Kind kind = kinds.get((int) ((word & ~ANOTHER_FOLLOWS) >>> TIME_BITS) - 1);
    return new Need.Part(kind.stream, timeOf(word), kind.depots);
  }

  private static long timeOf(long word) {
    return word << (Long.SIZE - TIME_BITS) >> (Long.SIZE - TIME_BITS);
  }

  private static long bytesOf(Need need) {
    long bytes = OBJECT_BYTES;
    for (Need.Part part : need.parts()) {
      bytes += bytesOf(part);
    }
    return bytes;
  }

  private static long bytesOf(Need.Part part) {
    long bytes = PART_BYTES;
    if (part.depots() instanceof Depots.Named(var names)) {
      bytes += NAMED_BYTES;
      for (String name : names) {
        bytes += NAME_BYTES + name.length();
      }
    }
    return bytes;
  }
}
