package dev.tallymark.engine.store;

import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The needs of a store's rows. The first rows keep the objects, which is fastest. Beyond them a
 * need is one word or more, which can go to disk: whether another follows, the number of its kind,
 * and a time. A kind is the {@link NeedPattern} of some of its parts, and mostly of all.
 */
final class Needs {
  private static final int FIRST_ROWS = 1 << 8;
  private static final int MOST_KINDS = 1 << 14;
  private static final int MOST_PARTS = 32;

  /** Beyond so many kinds of whole needs the distances must vary, so each part takes a word. */
  private static final int MOST_WHOLE_KINDS = 1 << 6;

  private static final int TIME_BITS = 48;
  private static final long ANOTHER_FOLLOWS = Long.MIN_VALUE;

  // What the objects take. A need that was read from bytes shares none of them, nor its strings.
  private static final int OBJECT_BYTES = 72;
  private static final int PART_BYTES = 36;
  private static final int NAMED_BYTES = 48;
  private static final int NAME_BYTES = 48;

  private final Rows rows;

  /** By the position of a word in its need. */
  private final List<Words> packed = new ArrayList<>(1);

  private final List<NeedPattern> kinds = new ArrayList<>();
  private final Object2IntOpenHashMap<List<Need.Part>> numbers = new Object2IntOpenHashMap<>(2);
  private int wholeKinds;

  /** The number of the kind that was packed last, or 0. */
  private int lastKind;

  private @Nullable NeedPattern lastPattern;

  private @Nullable Need[] objects = new Need[0];
  private long objectBytes;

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
      return word == 0 ? Need.NOTHING : needOf(word);
    }
    var parts = new ArrayList<>(needOf(word).parts());
    for (int next = 1; word < 0; next++) {
      word = packed.get(next).get(row);
      parts.addAll(needOf(word).parts());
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
    objects[row] = need;
    objectBytes += bytesOf(need);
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
    long whole = wordOf(parts);
    if (whole != 0) {
      packed.getFirst().set(row, whole);
      return true;
    }
    for (int i = parts.size() - 1; i >= 0; i--) {
      long word = wordOf(parts.subList(i, i + 1));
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

  /** Zero if the parts do not fit a word. */
  private long wordOf(List<Need.Part> parts) {
    long time = NeedPattern.timeOf(parts);
    if (timeOf(time) != time) {
      return 0;
    }
    NeedPattern pattern = NeedPattern.of(parts, lastPattern);
    if (pattern != lastPattern) {
      lastPattern = pattern;
      lastKind = numberOf(pattern);
    }
    return lastKind == 0 ? 0 : (long) lastKind << TIME_BITS | (time & (1L << TIME_BITS) - 1);
  }

  /** Zero if it is new, and there is no room for it. */
  private int numberOf(NeedPattern pattern) {
    List<Need.Part> kind = pattern.parts();
    int number = numbers.getInt(kind);
    boolean isWhole = kind.size() > 1;
    if (number != 0 || kinds.size() == MOST_KINDS || (isWhole && wholeKinds == MOST_WHOLE_KINDS)) {
      return number;
    }
    wholeKinds += isWhole ? 1 : 0;
    kinds.add(pattern);
    numbers.put(kind, kinds.size());
    objectBytes += bytesOf(new Need(kind));
    return kinds.size();
  }

  private Need needOf(long word) {
    return kinds.get((int) ((word & ~ANOTHER_FOLLOWS) >>> TIME_BITS) - 1).at(timeOf(word));
  }

  private static long timeOf(long word) {
    return word << (Long.SIZE - TIME_BITS) >> (Long.SIZE - TIME_BITS);
  }

  private static long bytesOf(Need need) {
    long bytes = OBJECT_BYTES;
    for (Need.Part part : NeedPattern.withAnyTimes(need.parts())) {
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
