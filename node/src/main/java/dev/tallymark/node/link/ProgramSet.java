package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.LongStream;

/**
 * The ids of some programs, in rising order. Thousands of messages name the same ones, so it is
 * encoded once, as runs. Immutable.
 */
public final class ProgramSet extends AbstractList<Long> implements RandomAccess {
  public static final ProgramSet NONE = new ProgramSet(new long[0]);

  /** More than a catalog holds. A few bytes can name them all, so it bounds what those cost. */
  public static final int MOST = 1 << 16;

  private final long[] ids;
  private final byte[] runs;

  private ProgramSet(long[] ids) {
    this.ids = ids;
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
    runs = out.toBytes();
  }

  public static ProgramSet of(Collection<Long> programs) {
    return programs instanceof ProgramSet set
        ? set
        : new ProgramSet(programs.stream().mapToLong(id -> id).sorted().distinct().toArray());
  }

  public static ProgramSet read(In in) {
    return read(in, NONE);
  }

  /** Gives back {@code likely} itself, undecoded, if that is what was written. */
  public static ProgramSet read(In in, ProgramSet likely) {
    byte[] runs = in.bytes();
    if (Arrays.equals(runs, likely.runs)) {
      return likely;
    }
    LongStream.Builder ids = LongStream.builder();
    long previous = 0;
    long count = 0;
    for (var rest = new In(runs); rest.hasMore(); ) {
      long head = rest.natural();
      int length = (head & 1) == 0 ? 1 : rest.index();
      count += length;
      if (count > MOST) {
        throw new In.Malformed("too many programs");
      }
      long first = previous + (head >>> 1);
      for (int i = 0; i < length; i++) {
        ids.add(first + i);
      }
      previous = first + length - 1;
    }
    return new ProgramSet(ids.build().toArray());
  }

  public Out write(Out out) {
    return out.bytes(runs);
  }

  public boolean has(long program) {
    return Arrays.binarySearch(ids, program) >= 0;
  }

  /** Those that the other lacks. */
  public List<Long> without(ProgramSet other) {
    return equals(other)
        ? List.of()
        : Arrays.stream(ids).filter(id -> !other.has(id)).boxed().toList();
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
    return other instanceof ProgramSet set ? Arrays.equals(runs, set.runs) : super.equals(other);
  }

  @Override
  public int hashCode() {
    return super.hashCode();
  }
}
