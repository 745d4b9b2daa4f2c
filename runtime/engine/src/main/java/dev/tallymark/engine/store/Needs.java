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
 * and a time. A kind is some parts of a need, with their times counted from that one. Mostly all
 * parts lie at fixed distances, as a day and a day and six hours after a scan, and one word has
 * them all.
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

  private final List<List<Need.Part>> kinds = new ArrayList<>();
  private final Object2IntOpenHashMap<List<Need.Part>> numbers = new Object2IntOpenHashMap<>(2);
  private int wholeKinds;

  /** The number of the kind that was packed last, or 0. */
  private int lastKind;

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
      return word == 0 ? Need.NOTHING : new Need(partsOf(word));
    }
    var parts = new ArrayList<>(partsOf(word));
    for (int next = 1; word < 0; next++) {
      word = packed.get(next).get(row);
      parts.addAll(partsOf(word));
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
    long time = parts.getFirst().through();
    if (timeOf(time) != time) {
      return 0;
    }
    if (lastKind == 0 || !isOfKind(parts, kinds.get(lastKind - 1))) {
      lastKind = numberOf(shifted(parts, -time));
    }
    return lastKind == 0 ? 0 : (long) lastKind << TIME_BITS | (time & (1L << TIME_BITS) - 1);
  }

  private static boolean isOfKind(List<Need.Part> parts, List<Need.Part> kind) {
    boolean same = parts.size() == kind.size();
    for (int i = 0; same && i < parts.size(); i++) {
      Need.Part part = parts.get(i);
      same =
          part.stream() == kind.get(i).stream()
              && part.through() - parts.getFirst().through() == kind.get(i).through()
              && part.depots().equals(kind.get(i).depots());
    }
    return same;
  }

  /** Zero if it is new, and there is no room for it. */
  private int numberOf(List<Need.Part> kind) {
    int number = numbers.getInt(kind);
    boolean isWhole = kind.size() > 1;
    if (number != 0 || kinds.size() == MOST_KINDS || (isWhole && wholeKinds == MOST_WHOLE_KINDS)) {
      return number;
    }
    wholeKinds += isWhole ? 1 : 0;
    kinds.add(kind);
    numbers.put(kind, kinds.size());
    objectBytes += bytesOf(new Need(kind));
    return kinds.size();
  }

  private List<Need.Part> partsOf(long word) {
    return shifted(kinds.get((int) ((word & ~ANOTHER_FOLLOWS) >>> TIME_BITS) - 1), timeOf(word));
  }

  /** A time may wrap around, and does so again when it is shifted back. */
  private static List<Need.Part> shifted(List<Need.Part> parts, long millis) {
    var shifted = new Need.Part[parts.size()];
    for (int i = 0; i < shifted.length; i++) {
      Need.Part part = parts.get(i);
      shifted[i] = new Need.Part(part.stream(), part.through() + millis, part.depots());
    }
    return List.of(shifted);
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
