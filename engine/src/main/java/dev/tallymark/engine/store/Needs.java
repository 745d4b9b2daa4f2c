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
 * need of one part is a word that can go to disk: a number for its stream and depots, and its time.
 */
final class Needs {
  private static final int FIRST_ROWS = 1 << 13;
  private static final int MOST_KINDS = 1 << 14;
  private static final int TIME_BITS = 48;
  private static final int OBJECT_BYTES = 32;

  private record Kind(int stream, Depots depots) {}

  private final Rows rows;
  private final Words packed;
  private final List<Kind> kinds = new ArrayList<>();
  private final Object2IntOpenHashMap<Kind> numbers = new Object2IntOpenHashMap<>(2);
  private @Nullable Need[] objects = new Need[0];
  private int objectCount;
  private Need last = Need.NOTHING;

  Needs(Rows rows) {
    this.rows = rows;
    packed = rows.margin();
  }

  Need get(int row) {
    if (row < objects.length && objects[row] instanceof Need need) {
      return need;
    }
    long word = packed.get(row);
    if (word == 0) {
      return Need.NOTHING;
    }
    Kind kind = kinds.get((int) (word >>> TIME_BITS) - 1);
    return new Need(List.of(new Need.Part(kind.stream, timeOf(word), kind.depots)));
  }

  void set(int row, Need need) {
    forget(row);
    if (row >= FIRST_ROWS && need.parts().size() == 1 && pack(row, need.parts().getFirst())) {
      return;
    }
    if (row >= objects.length) {
      objects = Arrays.copyOf(objects, row + row / 2 + 4);
    }
    // Neighbours mostly have the same need, and then share one object.
    last = last.equals(need) ? last : need;
    objects[row] = last;
    objectCount++;
  }

  void forget(int row) {
    if (row < objects.length && objects[row] != null) {
      objects[row] = null;
      objectCount--;
    } else if (row >= FIRST_ROWS && packed.get(row) != 0) {
      packed.set(row, 0);
    }
  }

  long bytes() {
    return (kinds.isEmpty() ? 0 : 8L * rows.size()) + unpagedBytes();
  }

  long unpagedBytes() {
    return (long) objectCount * OBJECT_BYTES;
  }

  private boolean pack(int row, Need.Part part) {
    var kind = new Kind(part.stream(), part.depots());
    int number = numbers.getInt(kind);
    if (timeOf(part.through()) != part.through() || (number == 0 && kinds.size() == MOST_KINDS)) {
      return false;
    }
    if (number == 0) {
      kinds.add(kind);
      number = kinds.size();
      numbers.put(kind, number);
    }
    packed.set(row, (long) number << TIME_BITS | (part.through() & (1L << TIME_BITS) - 1));
    return true;
  }

  private static long timeOf(long word) {
    return word << (Long.SIZE - TIME_BITS) >> (Long.SIZE - TIME_BITS);
  }
}
