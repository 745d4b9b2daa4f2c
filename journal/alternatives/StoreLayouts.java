import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Selection;
import dev.tallymark.bench.traffic.Traffic;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * {@code StoreLayouts SHARE}: keeps one in SHARE of the benchmark's journeys, over 50 hours, in
 * several layouts, and searches each as programs do. Only the scans' keys and clocks are kept, in
 * heap arrays, so it counts probes and copies of keys, and not page faults.
 */
public final class StoreLayouts {
  private static final int HOUR = 3_600_000;
  private static final int HOURS = 50;
  private static final LongArrayList KEYS = new LongArrayList();
  private static final IntArrayList CLOCKS = new IntArrayList();

  /** How many rows had come by the end of each hour. */
  private static final int[] ARRIVED = new int[HOURS + 1];

  interface Layout {
    /** Counts a key's rows with clocks in a range, and stops at {@code enough}. */
    int count(long key, int from, int through, int enough);

    long storedKeys();
  }

  /** Order of arrival. Key tables of the same size merge, as the digits of a binary counter do. */
  static final class Linked implements Layout {
    final List<Long2IntOpenHashMap> tables = new ArrayList<>(List.of(new Long2IntOpenHashMap()));
    final int[] previous = new int[KEYS.size()];

    Linked(int first, int bufferRows) {
      for (int row = first; row < previous.length; row++) {
        previous[row] = lastRow(KEYS.getLong(row));
        tables.getLast().put(KEYS.getLong(row), row);
        if ((row + 1) % bufferRows == 0) {
          for (int n = Integer.numberOfTrailingZeros((row + 1) / bufferRows); n > 0; n--) {
            Long2IntOpenHashMap newer = tables.removeLast();
            tables.getLast().putAll(newer);
          }
          tables.add(new Long2IntOpenHashMap());
        }
      }
    }

    int lastRow(long key) {
      int row = -1;
      for (int i = tables.size() - 1; i >= 0 && row < 0; i--) {
        row = tables.get(i).getOrDefault(key, -1);
      }
      return row;
    }

    public int count(long key, int from, int through, int enough) {
      int found = 0;
      for (int row = lastRow(key); row >= 0 && found < enough; row = previous[row]) {
        found += from <= CLOCKS.getInt(row) && CLOCKS.getInt(row) <= through ? 1 : 0;
      }
      return found;
    }

    public long storedKeys() {
      return tables.stream().mapToLong(Long2IntOpenHashMap::size).sum();
    }
  }

  /** One run for each bucket of clocks, sorted by key, with a hash table of where keys start. */
  static final class Sorted implements Layout {
    record Run(LongArrayList keys, LongArrayList clocks, Long2IntOpenHashMap starts) {}

    final List<Run> runs = new ArrayList<>();
    final int width;

    Sorted(int rows, int hours) {
      width = hours * HOUR;
      for (int i = 0; i <= HOURS / hours + 1; i++) {
        runs.add(new Run(new LongArrayList(), new LongArrayList(), new Long2IntOpenHashMap()));
      }
      for (int row = 0; row < rows; row++) {
        Run run = runs.get(bucket(CLOCKS.getInt(row)));
        run.keys.add(KEYS.getLong(row));
        run.clocks.add(CLOCKS.getInt(row));
      }
      for (Run run : runs) {
        LongArrays.radixSort(run.keys.elements(), run.clocks.elements(), 0, run.keys.size());
        for (int i = run.keys.size() - 1; i >= 0; i--) {
          run.starts.put(run.keys.getLong(i), i);
        }
      }
    }

    int bucket(int clock) {
      return Math.clamp(clock / width, 0, runs.size() - 1);
    }

    public int count(long key, int from, int through, int enough) {
      int found = 0;
      for (int bucket = bucket(from); bucket <= bucket(through) && found < enough; bucket++) {
        Run run = runs.get(bucket);
        int i = run.starts.getOrDefault(key, Integer.MAX_VALUE);
        for (; i < run.keys.size() && run.keys.getLong(i) == key && found < enough; i++) {
          found += from <= run.clocks.getLong(i) && run.clocks.getLong(i) <= through ? 1 : 0;
        }
      }
      return found;
    }

    public long storedKeys() {
      return runs.stream().mapToLong(run -> run.starts.size()).sum();
    }
  }

  record HotOverCold(Layout hot, Layout cold) implements Layout {
    public int count(long key, int from, int through, int enough) {
      int found = cold.count(key, from, through, enough);
      return found == enough ? found : found + hot.count(key, from, through, enough - found);
    }

    public long storedKeys() {
      return hot.storedKeys() + cold.storedKeys();
    }
  }

  public static void main(String[] arguments) {
    int share = Integer.parseInt(arguments[0]);
    Profile profile = Profile.of(1, 600, 11_112L * 3600).flat().withLateShare(0);
    var traffic = new Traffic(profile, Selection.ofJourneys(journey -> journey % share == 0));
    for (int hour = 1; hour <= HOURS; hour++) {
      traffic.until((long) hour * HOUR, upload -> upload.facts().forEach(StoreLayouts::keep));
      ARRIVED[hour] = KEYS.size();
    }
    int rows = KEYS.size();
    int all = Integer.MAX_VALUE;
    int cold = ARRIVED[HOURS - 8];
    System.out.println(rows + " scans");
    measure("linked, one key table", () -> new Linked(0, all));
    // 1,365 buffers leave six runs, as a full-size node has on average.
    measure("linked, merged key runs", () -> new Linked(0, rows / 1365));
    measure("sorted, 1 h", () -> new Sorted(rows, 1));
    measure("sorted, 6 h", () -> new Sorted(rows, 6));
    measure("hot 8 h, cold 6 h", () -> new HotOverCold(new Linked(cold, all), new Sorted(cold, 6)));
  }

  private static void keep(Fact fact) {
    if (fact instanceof Fact.Scan scan) {
      KEYS.add(scan.parcel().chars().asLongStream().reduce(1, (a, b) -> HashCommon.mix(a + b)));
      CLOCKS.add((int) scan.at());
    }
  }

  private static void measure(String name, Supplier<Layout> build) {
    Layout layout = build.get();
    System.out.printf(
        "%-24s %.2f keys a row; a witness within a day: %s; whole history: %s%n",
        name, (double) layout.storedKeys() / KEYS.size(), search(layout, true), search(layout, false));
  }

  private static String search(Layout layout, boolean forWitness) {
    int first = ARRIVED[forWitness ? HOURS - 26 : HOURS - 2];
    int end = ARRIVED[forWitness ? HOURS - 24 : HOURS];
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long found = 0;
    for (int row = first; row < end; row++) {
      int clock = CLOCKS.getInt(row);
      found +=
          forWitness
              ? layout.count(KEYS.getLong(row), clock + 1, clock + 24 * HOUR, 1)
              : layout.count(KEYS.getLong(row), 0, clock, Integer.MAX_VALUE);
    }
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    return "%d ns (%d found)".formatted(nanos / (end - first), found);
  }
}
