package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The ids of some programs, in rising order. Thousands of messages name the same ones, so it is
 * encoded once, as runs. Immutable.
 */
public final class ProgramSet extends AbstractList<Long> implements RandomAccess {
  public static final ProgramSet NONE = new ProgramSet(new long[0]);

  /** More than a catalog holds. A few bytes can name them all, so it bounds what those cost. */
  public static final int MOST = 1 << 16;

  private final long[] ids;

  /** Null until it is first written. Any thread that makes it makes the same. */
  private volatile byte @Nullable [] runs;

  private ProgramSet(long[] ids) {
    this.ids = ids;
  }

  public static ProgramSet of(Collection<Long> programs) {
    if (programs instanceof ProgramSet set) {
      return set;
    }
    long[] ids = new long[programs.size()];
    int count = 0;
    for (long id : programs) {
      ids[count++] = id;
    }
    return ofUnsorted(ids);
  }

  /** Far quicker than a {@link #union} for each of many sets. */
  public static ProgramSet unionOf(List<ProgramSet> sets) {
    long[] ids = new long[sets.stream().mapToInt(ProgramSet::size).sum()];
    int count = 0;
    for (ProgramSet set : sets) {
      System.arraycopy(set.ids, 0, ids, count, set.size());
      count += set.size();
    }
    return ofUnsorted(ids);
  }

  private static ProgramSet ofUnsorted(long[] ids) {
    Arrays.sort(ids);
    int count = 0;
    for (long id : ids) {
      if (count == 0 || ids[count - 1] != id) {
        ids[count++] = id;
      }
    }
    return count == ids.length ? new ProgramSet(ids) : ofSorted(ids, count);
  }

  /** The first {@code count} of these ids, which rise. */
  static ProgramSet ofSorted(long[] ids, int count) {
    return count == 0 ? NONE : new ProgramSet(Arrays.copyOf(ids, count));
  }

  public static ProgramSet read(In in) {
    return read(in, NONE);
  }

  /** Gives back {@code likely} itself, undecoded, if that is what was written. */
  public static ProgramSet read(In in, ProgramSet likely) {
    byte[] runs = in.bytes();
    if (Arrays.equals(runs, likely.runs())) {
      return likely;
    }
    long[] ids = new long[runs.length];
    long previous = 0;
    long count = 0;
    for (var rest = new In(runs); rest.hasMore(); ) {
      long head = rest.natural();
      int length = (head & 1) == 0 ? 1 : rest.index();
      count += length;
      if (count > length && head >>> 1 == 0) {
        throw new In.Malformed("a program is listed twice");
      }
      if (count > MOST) {
        throw new In.Malformed("too many programs");
      }
      long first = previous + (head >>> 1);
      if (count > ids.length) {
        ids = Arrays.copyOf(ids, (int) Math.max(count, 2L * ids.length));
      }
      for (int i = 0; i < length; i++) {
        ids[(int) count - length + i] = first + i;
      }
      previous = first + length - 1;
    }
    return ofSorted(ids, (int) count);
  }

  public Out write(Out out) {
    return out.bytes(runs());
  }

  public long id(int index) {
    return ids[index];
  }

  /** The program's index, which is negative if it is not here. */
  public int search(long program) {
    return Arrays.binarySearch(ids, program);
  }

  public boolean has(long program) {
    return search(program) >= 0;
  }

  /** Those that pass the test, which is given them in rising order. */
  public ProgramSet filter(LongPredicate test) {
    long[] kept = new long[ids.length];
    int count = 0;
    for (long id : ids) {
      if (test.test(id)) {
        kept[count++] = id;
      }
    }
    return count == ids.length ? this : ofSorted(kept, count);
  }

  /** Those that the other lacks. */
  public ProgramSet without(ProgramSet other) {
    Cursor theirs = other.cursor();
    return other.isEmpty() ? this : equals(other) ? NONE : filter(id -> !theirs.has(id));
  }

  public ProgramSet intersection(ProgramSet other) {
    return size() <= other.size() ? filter(other.cursor()::has) : other.intersection(this);
  }

  public ProgramSet union(ProgramSet other) {
    long[] added = other.without(this).ids;
    if (added.length == 0 || isEmpty()) {
      return added.length == 0 ? this : other;
    }
    long[] all = new long[ids.length + added.length];
    for (int own = 0, theirs = 0; own + theirs < all.length; ) {
      all[own + theirs] =
          theirs == added.length || (own < ids.length && ids[own] < added[theirs])
              ? ids[own++]
              : added[theirs++];
    }
    return new ProgramSet(all);
  }

  public Cursor cursor() {
    return new Cursor(ids);
  }

  /** Looks programs up in rising order, which is far quicker than a search for each. */
  public static final class Cursor {
    private static final int LONG_STEP = 32;

    private final long[] ids;
    private int index;

    private Cursor(long[] ids) {
      this.ids = ids;
    }

    public boolean has(long program) {
      if (index + LONG_STEP < ids.length && ids[index + LONG_STEP] < program) {
        int found = Arrays.binarySearch(ids, index, ids.length, program);
        index = found < 0 ? -found - 1 : found;
      }
      while (index < ids.length && ids[index] < program) {
        index++;
      }
      return index < ids.length && ids[index] == program;
    }

    /** Of the program that it has just found. */
    public int index() {
      return index;
    }
  }

  private byte[] runs() {
    if (runs instanceof byte[] known) {
      return known;
    }
    var out = new Out();
    long previous = 0;
    for (int from = 0, to = 0; from < ids.length; from = to) {
      do {
        to++;
      } while (to < ids.length && ids[to] == ids[to - 1] + 1);
      // The lowest bit says that a length follows.
      out.natural((ids[from] - previous) << 1 | (to - from > 1 ? 1 : 0));
      if (to - from > 1) {
        out.natural(to - from);
      }
      previous = ids[to - 1];
    }
    byte[] made = out.toBytes();
    runs = made;
    return made;
  }

  @Override
  public boolean contains(Object program) {
    return program instanceof Long id && has(id);
  }

  @Override
  public Long get(int index) {
    return ids[index];
  }

  @Override
  public int size() {
    return ids.length;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ProgramSet set ? Arrays.equals(ids, set.ids) : super.equals(other);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(ids);
  }
}
