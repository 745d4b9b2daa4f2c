package dev.tallymark.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Pages;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Need;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class StoreTest {
  private static final Comparator<List<Long>> BY_KEY_THEN_TIME =
      Comparator.<List<Long>, Long>comparing(List::getFirst)
          .thenComparing(List::getLast)
          .thenComparing(tuple -> tuple.get(1));

  @Property(tries = 40, seed = "1")
  void aStoreIsASortedSetThatKeepsItsStamps(@ForAll long seed) {
    var random = new Random(seed);
    var store = new Store(List.of(Type.NUMBER, Type.NUMBER, Type.TIME));
    Index index = store.index(new int[] {0}, 2);
    store.index(new int[] {1, 2}, -1);
    var stamps = new TreeMap<List<Long>, Long>(BY_KEY_THEN_TIME);
    int keys = 1 + random.nextInt(200);
    for (int step = 0; step < 4000; step++) {
      long[] tuple = {random.nextInt(keys), random.nextInt(3), random.nextInt(20) - 10};
      List<Long> boxed = List.of(tuple[0], tuple[1], tuple[2]);
      long stamp = step < 2000 ? tuple[2] : random.nextLong();
      int row = store.add(tuple, stamp, Need.NOTHING);
      assertThat(row == Rows.NONE).isEqualTo(stamps.containsKey(boxed));
      if (row != Rows.NONE) {
        store.publish(row);
        stamps.put(boxed, stamp);
      } else {
        assertThat(store.stamp(store.find(tuple))).isEqualTo(stamps.remove(boxed));
        store.remove(store.find(tuple));
      }
      var found = new ArrayList<List<Long>>();
      long[] cursor = tuple.clone();
      for (int at = index.first(cursor, tuple[2]); at != Rows.NONE; at = index.next(cursor)) {
        found.add(List.of(cursor[0], cursor[1], cursor[2]));
      }
      assertThat(found)
          .isEqualTo(
              List.copyOf(
                  stamps
                      .subMap(List.of(tuple[0], 0L, tuple[2]), List.of(tuple[0], 0L, 99L))
                      .keySet()));
    }
  }

  @Property(tries = 40, seed = "1")
  void aHeapGivesItsRowsInOrder(@ForAll long seed) {
    var random = new Random(seed);
    // So many rows wait that the runs are stowed.
    var waiting = new Rows(1, Pages.HEAP);
    IntStream.range(0, random.nextInt(2) << 17).forEach(_ -> waiting.allocate());
    var heap = new RowHeap(new SpillArea(waiting, Pages.HEAP));
    var times = new HashMap<Integer, Long>();
    for (int row = 1; row < 3000; row++) {
      long time = random.nextInt(100) == 0 ? random.nextLong() : row + random.nextInt(300);
      heap.add(time, row);
      times.put(row, time);
      if (row % 90 == 0) {
        heap.sweep(other -> other % 3 == 0 && times.remove(other) != null, 1 + random.nextInt(400));
      } else if (row % 170 == 0) {
        long through = row - 100;
        var taken = new IntArrayList();
        while (heap.size() > 0 && heap.earliest() <= through) {
          heap.takeThrough(through, taken);
        }
        taken.forEach(other -> assertThat(times.remove(other)).isLessThanOrEqualTo(through));
        assertThat(times.values()).allMatch(left -> left > through);
      } else if (row % 7 == 0) {
        assertThat(heap.earliestAfter(time, _ -> true))
            .isEqualTo(times.values().stream().mapToLong(t -> t).filter(t -> t > time).min());
        long least = Collections.min(times.values());
        assertThat(times.remove(heap.takeFirst())).isEqualTo(least);
      }
      assertThat(heap.size()).isEqualTo(times.size());
    }
    // The end of one that is under way, and a whole one.
    for (int sweeps = 0; sweeps < 2; sweeps++) {
      heap.sweep(other -> other % 3 != 0, Integer.MAX_VALUE);
    }
    assertThat(heap.size()).isEqualTo(times.keySet().stream().filter(r -> r % 3 == 0).count());
  }

  @Property(tries = 10, seed = "1")
  void aTextHasOneWordForAsLongAsItIsMarked(@ForAll long seed) {
    var random = new Random(seed);
    var symbols = new Symbols();
    var words = new LinkedHashMap<String, Long>();
    for (int round = 0; round < 4; round++) {
      for (int i = 0; i < 8000; i++) {
        String text = text(random);
        words.putIfAbsent(text, symbols.intern(text.getBytes(UTF_8)));
      }
      words.keySet().removeIf(_ -> random.nextBoolean());
      symbols.startCollecting();
      words.values().forEach(symbols::mark);
      while (!symbols.sweep(10)) {
        String text = text(random);
        words.putIfAbsent(text, symbols.intern(text.getBytes(UTF_8)));
      }
      words.forEach(
          (text, word) -> {
            assertThat(symbols.text(word)).isEqualTo(text);
            assertThat(symbols.intern(("<" + text + ">>>>>>>>").getBytes(UTF_8), 1, size(text)))
                .isEqualTo(word);
          });
    }
    symbols.startCollecting();
    assertThat(symbols.sweep(Integer.MAX_VALUE)).isTrue();
    assertThat(symbols.bytes()).isZero();
  }

  private static int size(String text) {
    return text.getBytes(UTF_8).length;
  }

  // A stem and then digits, of lengths around every boundary between the forms.
  private static String text(Random random) {
    var text = new StringBuilder();
    String letters = random.nextBoolean() ? "abXY-_09" : "a é\0";
    for (int i = random.nextInt(random.nextInt(50) == 0 ? 400 : 13); i > 0; i--) {
      text.append(letters.charAt(random.nextInt(letters.length())));
    }
    for (int i = random.nextInt(20); i > 0; i--) {
      text.append("0019".charAt(random.nextInt(4)));
    }
    return text.toString();
  }
}
