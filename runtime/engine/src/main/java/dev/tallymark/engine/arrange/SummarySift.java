package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.arrange.RowSummary;
import dev.tallymark.storage.row.Symbols;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Discards the rows for which others of their group have been handed to the engine already: see
 * {@link RowSummary}. It may forget any group at any time, and is never saved. That only hands over
 * more.
 */
final class SummarySift {
  private static final long MAX_BYTES = 8 << 20;
  private static final long FIRST_SWEEP_BYTES = 16 << 10;
  private static final int GROUP_BYTES = 160;
  private static final int VALUE_BYTES = 16;

  /** A sweep forgets the groups that have had no row for so long, by the rows' clocks. */
  private static final long IDLE_MILLIS = 3_600_000;

  /** What the engine has been handed of one group. */
  private final class Group {
    /** As {@link RowSummary#values}, with the extremes so far. The member's are unused. */
    final long[] words = new long[values.length];

    /** Of those symbols of the group whose words are hashes, in order. */
    final List<byte[]> texts = new ArrayList<>(0);

    /** Their hashes, which are equal for equal members. Null once there are enough. */
    @Nullable LongSet members;

    long lastClock;

    long bytes() {
      return GROUP_BYTES
          + (long) VALUE_BYTES * (words.length + (members == null ? 0 : members.size()))
          + texts.stream().mapToLong(text -> text.length).sum();
    }
  }

  private final RowSummary summary;

  private final List<BatchOperator.Filter> filters;

  /** The summary's values, and then the clock. */
  private final BatchExpression[] values;

  private final int firstOfMember;
  private final int firstLeast;
  private final int firstGreatest;
  private final int clock;
  private final int key;
  private final boolean[] isSymbol;
  private final Long2ObjectOpenHashMap<Group> groups = new Long2ObjectOpenHashMap<>();
  private long bytes;
  private long sweepAtBytes = FIRST_SWEEP_BYTES;

  /** The values of the batch's rows that pass the filters, in the batch's own memory. */
  private final long[][] vectors;

  private BatchState state = BatchState.NEW;
  private int next;

  private enum BatchState {
    NEW,
    EVALUATED,
    LEFT_TO_THE_ENGINE
  }

  SummarySift(RowSummary summary, ArrangedTable table) {
    this.summary = summary;

    filters = table.compile(summary.filters(), summary.row());
    values =
        Stream.concat(summary.values().stream(), Stream.of(summary.row().get(table.clockColumn())))
            .map(term -> table.compile(term, summary.row()))
            .toArray(BatchExpression[]::new);
    firstOfMember = summary.group().size();
    firstLeast = firstOfMember + summary.member().size();
    firstGreatest = firstLeast + summary.least().size();
    clock = values.length - 1;
    key = summary.values().indexOf(summary.row().get(table.keyColumn()));
    vectors = new long[values.length][];
    isSymbol = new boolean[firstOfMember];
    for (int value = 0; value < firstOfMember; value++) {
      isSymbol[value] = values[value].isSymbol();
    }
  }

  long bytes() {
    return bytes;
  }

  /** Wraps the receiver of one batch's survivors, which come in ascending order of position. */
  LongConsumer before(LongConsumer survivors, RowBatch batch) {
    state = BatchState.NEW;
    return position -> {
      if (isWanted(batch, position)) {
        survivors.accept(position);
      }
    };
  }

  /** If so, the row counts as handed over. */
  private boolean isWanted(RowBatch batch, long position) {
    if (state == BatchState.NEW) {
      state = evaluate(batch);
      next = 0;
    }
    if (state == BatchState.LEFT_TO_THE_ENGINE) {
      return true;
    }
    return next < batch.passing.size
        && batch.positions[batch.passing.slots[next]] == position
        && add(batch, next++);
  }

  private BatchState evaluate(RowBatch batch) {
    batch.passing.copy(batch.rows);
    try {
      filters.forEach(filter -> filter.apply(batch, batch.passing));
      for (int value = 0; value < values.length; value++) {
        vectors[value] = values[value].evaluate(batch, batch.passing, value);
      }
      return BatchState.EVALUATED;
    } catch (ArithmeticException _) {
      return BatchState.LEFT_TO_THE_ENGINE;
    }
  }

  private boolean add(RowBatch batch, int row) {
    long hash = hashOf(row, 0, firstOfMember);
    Group group = groups.get(hash);
    boolean isWanted = false;
    if (group == null || !isOf(group, batch, row)) {
      group = newGroup(batch, row);
      groups.put(hash, group);
      isWanted = true;
    }
    for (int value = firstLeast; value < clock; value++) {
      long word = vectors[value][row];
      if (value < firstGreatest ? word < group.words[value] : word > group.words[value]) {
        group.words[value] = word;
        isWanted = true;
      }
    }
    // Two members may have one hash, so even one that seems known is handed over.
    if (group.members instanceof LongSet members) {
      isWanted = true;
      bytes += members.add(hashOf(row, firstOfMember, firstLeast)) ? VALUE_BYTES : 0;
      group.members = members.size() < summary.enough() ? members : null;
    }
    group.lastClock = vectors[clock][row];
    if (bytes > sweepAtBytes) {
      sweep(group.lastClock);
    }
    return isWanted;
  }

  private long hashOf(int row, int from, int to) {
    long hash = 0;
    for (int value = from; value < to; value++) {
      // A key may come back under another id.
      long word = value == key ? Arrangement.hashOfKey(vectors[value][row]) : vectors[value][row];
      hash = HashCommon.mix(hash + word);
    }
    return hash;
  }

  private boolean isOf(Group group, RowBatch batch, int row) {
    int texts = 0;
    for (int value = 0; value < firstOfMember; value++) {
      if (vectors[value][row] != group.words[value]
          || (isHash(value, row)
              && !Arrays.equals(group.texts.get(texts++), textOf(batch, value, row)))) {
        return false;
      }
    }
    return true;
  }

  private Group newGroup(RowBatch batch, int row) {
    var group = new Group();
    for (int value = 0; value < values.length; value++) {
      group.words[value] = vectors[value][row];
      if (value < firstOfMember && isHash(value, row)) {
        group.texts.add(textOf(batch, value, row));
      }
    }
    group.members = summary.enough() > 1 ? new LongOpenHashSet(2) : null;
    bytes += group.bytes();
    return group;
  }

  private boolean isHash(int value, int row) {
    return isSymbol[value] && Symbols.isHash(vectors[value][row]);
  }

  private byte[] textOf(RowBatch batch, int value, int row) {
    return values[value].text(batch, batch.passing.slots[row]);
  }

  private void sweep(long now) {
    groups.values().removeIf(group -> Math.abs(now - group.lastClock) > IDLE_MILLIS);
    bytes = groups.values().stream().mapToLong(Group::bytes).sum();
    if (bytes > MAX_BYTES / 2) {
      groups.clear();
      bytes = 0;
    }
    groups.trim();
    sweepAtBytes = Math.max(FIRST_SWEEP_BYTES, 2 * bytes);
  }
}
