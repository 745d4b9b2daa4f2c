package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Pages;
import dev.tallymark.engine.store.Dictionary;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.WordTable;
import dev.tallymark.seal.Depots;
import dev.tallymark.storage.row.Segment;
import dev.tallymark.storage.row.Symbols;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a {@link WindowCounter} keeps of one window. What grows with its rows lies in pages. */
final class CountedWindow {
  /** The groups of one window that the same closes make final. */
  static final class Partition {
    final CountedWindow window;
    final Depots owners;

    /** Its place among the partitions of its window. */
    final int number;

    /** Its first total, which links to the others. */
    int first;

    int groups;

    /** Once a total is out, later rows are repeats. */
    boolean isOut;

    private int last;

    Partition(CountedWindow window, Depots owners) {
      this.window = window;
      this.owners = owners;
      number = window.ordered.size();
    }
  }

  private static final int WINDOW_BYTES = 1_400;
  private static final int PARTITION_BYTES = 500;

  private static final int VERDICT_BYTES = 250;

  private static final int NAME_BYTES = 120;

  // The values of a total.
  private static final int COUNT = 0;
  private static final int POSITION = 1;
  private static final int OUTCOME_AND_NEXT = 2;

  final long start;
  final long end;

  /** No row of this window lies before this position. */
  final long firstPosition;

  /** By the word of their depot, or else by the number of their outcome. */
  final Long2ObjectOpenHashMap<Partition> partitions = new Long2ObjectOpenHashMap<>(1);

  /** The same, in the order in which they were made. */
  final List<Partition> ordered = new ArrayList<>(1);

  /** The keys that have too many rows here for their links to be walked back to some position. */
  final WordTable crowdedKeys;

  /** Those keys and the doubtful ones, each with each of its members. */
  final WordTable crowdedMembers;

  private final PageLoan pages;

  /** By partition and group. */
  private final WordTable totals;

  private int unreleasedTotals;

  /** Short names for the values of wide groups, and for their first columns together. */
  private final WordTable ids;

  /** Places in {@link #verdicts}. Many inputs have the same. */
  private final WordTable verdictsByInputs;

  private final List<List<RowMembers.Outcome>> verdicts = new ArrayList<>(0);
  private final Map<List<RowMembers.Outcome>, Integer> placesOfVerdicts = new HashMap<>();

  /** By the number of their outcome. */
  private final List<ByteBuffer> labelsOfOutcomes = new ArrayList<>(0);

  /** Of the rows whose arithmetic overflows or has no value. */
  final Long2ObjectOpenHashMap<RowMembers.Verdict> verdictsByPosition =
      new Long2ObjectOpenHashMap<>(0);

  private final Map<List<Object>, RowMembers.Outcome> outcomes = new HashMap<>();

  /** Exact words for the symbols whose own words are hashes. */
  private @Nullable Dictionary longSymbols;

  /** Of the outcomes. */
  private long namedBytes;

  /** What {@link #reweigh} found last. */
  private long bytes;

  private long pagedBytes;

  CountedWindow(long start, long end, long firstPosition, Pages lender) {
    pages = new PageLoan(lender);
    crowdedKeys = new WordTable(0, pages);
    crowdedMembers = new WordTable(0, pages);
    totals = new WordTable(3, pages);
    ids = new WordTable(0, pages);
    verdictsByInputs = new WordTable(1, pages);
    this.start = start;
    this.end = end;
    this.firstPosition = firstPosition;
  }

  long bytes() {
    return bytes;
  }

  long pagedBytes() {
    return pagedBytes;
  }

  void reweigh() {
    long inTables =
        crowdedKeys.bytes()
            + crowdedMembers.bytes()
            + totals.bytes()
            + ids.bytes()
            + verdictsByInputs.bytes()
            + (longSymbols == null ? 0 : longSymbols.bytes());
    pagedBytes = inTables - (longSymbols == null ? 0 : longSymbols.unpagedBytes());
    bytes =
        WINDOW_BYTES
            + (long) PARTITION_BYTES * partitions.size()
            + (long) VERDICT_BYTES * (verdicts.size() + verdictsByPosition.size())
            + namedBytes
            + inTables;
  }

  /** It may not be used again. */
  void close() {
    pages.giveAllBack();
  }

  /** Adds to the count of a group, and says whether that is new. */
  boolean add(
      Partition partition, long group, long weight, RowMembers.Outcome outcome, long position) {
    int before = totals.size();
    int total = totals.intern(partition.number, group);
    totals.set(total, COUNT, totals.get(total, COUNT) + weight);
    if (total <= before) {
      return false;
    }
    totals.set(total, POSITION, position);
    totals.set(total, OUTCOME_AND_NEXT, (long) outcome.number() << Integer.SIZE);
    if (partition.groups++ == 0) {
      partition.first = total;
    } else {
      totals.set(
          partition.last, OUTCOME_AND_NEXT, totals.get(partition.last, OUTCOME_AND_NEXT) | total);
    }
    partition.last = total;
    unreleasedTotals++;
    return true;
  }

  WindowTotals.Total total(Partition partition, int total) {
    ByteBuffer labels =
        labelsOfOutcomes.isEmpty()
            ? ByteBuffer.allocate(0)
            : labelsOfOutcomes.get((int) (totals.get(total, OUTCOME_AND_NEXT) >>> Integer.SIZE));
    return new WindowTotals.Total(
        totals.get(total, POSITION), labels, totals.get(total, COUNT), end, partition.owners);
  }

  /** The next total of the same partition, or {@link Rows#NONE}. */
  int after(int total) {
    return (int) totals.get(total, OUTCOME_AND_NEXT);
  }

  /** Nobody will read the partition's totals again. */
  void release(Partition partition) {
    unreleasedTotals -= partition.groups;
    partition.groups = 0;
    if (unreleasedTotals == 0) {
      totals.clear();
    }
  }

  /** What an engine has said of the inputs with this name, if it has been asked. */
  @Nullable List<RowMembers.Outcome> verdictOn(long inputs) {
    int row = verdictsByInputs.find(inputs, 0);
    return row == Rows.NONE ? null : verdicts.get((int) verdictsByInputs.get(row, 0));
  }

  void noteVerdict(long inputs, List<RowMembers.Outcome> verdict) {
    int place = placesOfVerdicts.computeIfAbsent(verdict, _ -> verdicts.size());
    if (place == verdicts.size()) {
      verdicts.add(verdict);
    }
    verdictsByInputs.set(verdictsByInputs.intern(inputs, 0), 0, place);
  }

  /** A negative word that no other symbol has in this window. */
  private long wordOf(byte[] text) {
    longSymbols = longSymbols == null ? new Dictionary(pages) : longSymbols;
    byte[] padded = Arrays.copyOf(text, text.length + Long.BYTES);
    return ~Integer.toUnsignedLong(longSymbols.intern(padded, 0, padded.length));
  }

  /**
   * Turns the expression's word for a row into one that no other of its values has in this window.
   */
  long exactWord(long word, BatchExpression value, Segment segment, int row) {
    return Symbols.isHash(word) && value.isSymbol() ? wordOf(value.textAt(segment, row)) : word;
  }

  /** One word for two. */
  long pair(long first, long second) {
    return idOf(first) << Integer.SIZE | idOf(second);
  }

  RowMembers.Outcome outcome(ByteBuffer labels, Depots owners) {
    return outcomes.computeIfAbsent(
        List.of(labels, owners),
        _ -> {
          labelsOfOutcomes.add(labels);
          namedBytes +=
              NAME_BYTES * (1L + (owners instanceof Depots.Named(var names) ? names.size() : 0))
                  + labels.capacity();
          return new RowMembers.Outcome(outcomes.size(), labels, owners);
        });
  }

  private long idOf(long word) {
    return ids.intern(word, 0);
  }
}
