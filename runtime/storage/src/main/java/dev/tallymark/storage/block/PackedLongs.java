package dev.tallymark.storage.block;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An array of numbers in a block. Each is stored as its distance from the least, in as few bits as
 * the greatest needs, and none lies across two lines. A few numbers lie in the header instead.
 */
public final class PackedLongs {
  private static final int MOST_IN_HEADER = 8;

  /** A wider number takes whole bytes, so that one load of eight bytes gets all of it. */
  private static final int WIDEST_UNALIGNED = Long.SIZE - Byte.SIZE;

  private final Block block;
  private final ByteBuffer memory;
  private final int size;
  private final long @Nullable [] few;
  private final long least;
  private final int bits;
  private final long mask;
  private final int firstLine;
  private final int perLine;

  /** The high word of a product with this is a quotient by {@code perLine}. */
  private final long reciprocal;

  public PackedLongs(Block block, In header) {
    this.block = block;
    memory = block.memory();
    size = header.index();
    few = size > MOST_IN_HEADER ? null : new long[size];
    for (int i = 0; few != null && i < size; i++) {
      few[i] = header.signed();
    }
    least = few == null ? header.signed() : 0;
    bits = few == null ? header.index() : 0;
    firstLine = bits == 0 ? 0 : header.index();
    mask = -1L >>> (Long.SIZE - bits);
    perLine = Lines.PAYLOAD_BITS / Math.max(1, bits);
    reciprocal = Long.divideUnsigned(-1L, perLine) + 1;
  }

  public static void write(BlockBuilder block, long[] values, int from, int to) {
    Out header = block.header().natural(to - from);
    if (to - from <= MOST_IN_HEADER) {
      Arrays.stream(values, from, to).forEach(header::signed);
      return;
    }
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      least = Math.min(least, values[i]);
      greatest = Math.max(greatest, values[i]);
    }
    int needed = Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
    int bits = needed > WIDEST_UNALIGNED ? Long.SIZE : needed;
    header.signed(least).natural(bits);
    if (bits > 0) {
      int perLine = Lines.PAYLOAD_BITS / bits;
      int line = block.addLines(Math.ceilDiv(to - from, perLine));
      header.natural(line);
      for (int i = from; i < to; i += perLine, line += Lines.BYTES) {
        fillLine(block.bytes(), line, values, i, Math.min(to, i + perLine), least, bits);
      }
    }
  }

  private static void fillLine(
      byte[] bytes, int line, long[] values, int from, int to, long least, int bits) {
    int at = line;
    long word = 0;
    int filled = 0;
    for (int i = from; i < to; i++) {
      long value = values[i] - least;
      word |= value << filled;
      filled += bits;
      if (filled >= Long.SIZE) {
        Lines.ARRAY_WORD.set(bytes, at, word);
        at += Long.BYTES;
        filled -= Long.SIZE;
        word = filled == 0 ? 0 : value >>> (bits - filled);
      }
    }
    Lines.ARRAY_WORD.set(bytes, at, word);
  }

  public int size() {
    return size;
  }

  public long get(int index) {
    if (bits == 0) {
      return few == null ? least : few[index];
    }
    int number = lineNumberOf(index);
    long value = extract(offsetOf(number), index - number * perLine);
    block.check(offsetOf(number));
    return value;
  }

  /** Loads a number's line ahead of its use, so that misses overlap. The result means nothing. */
  public int touch(int index) {
    return bits == 0 ? 0 : memory.get(offsetOf(lineNumberOf(index)));
  }

  /**
   * Replaces each index by the number at it in an array of its own, unless that is null. Their
   * lines are first loaded by a short loop, so that many misses overlap. The result means nothing.
   */
  public static long getEach(@Nullable PackedLongs[] arrays, long[] indexes) {
    var memories = new ByteBuffer[arrays.length];
    int[] lines = new int[arrays.length];
    int stored = 0;
    for (int i = 0; i < arrays.length; i++) {
      if (arrays[i] instanceof PackedLongs array && array.bits > 0) {
        memories[stored] = array.memory;
        lines[stored++] = array.offsetOf(array.lineNumberOf((int) indexes[i]));
      }
    }
    long sum = 0;
    for (int i = 0; i < stored; i++) {
      sum += memories[i].get(lines[i]);
    }
    for (int i = 0; i < arrays.length; i++) {
      if (arrays[i] instanceof PackedLongs array) {
        indexes[i] = array.get((int) indexes[i]);
      }
    }
    return sum;
  }

  /** Where in the file a number's line lies, if it has one. */
  public long fileOffsetOf(int index) {
    return block.offset() + (bits == 0 ? 0 : offsetOf(lineNumberOf(index)));
  }

  /** The {@link Spans span} from one number up to the next. */
  public long span(int index) {
    int number = lineNumberOf(index);
    int place = index - number * perLine;
    if (bits == 0 || place + 1 == perLine) {
      int start = (int) get(index);
      return Spans.of(start, (int) get(index + 1) - start);
    }
    int start = (int) extract(offsetOf(number), place);
    int end = (int) extract(offsetOf(number), place + 1);
    block.check(offsetOf(number));
    return Spans.of(start, end - start);
  }

  /** Copies consecutive numbers. */
  public void read(int from, int to, long[] into, int at) {
    if (bits == 0) {
      for (int i = from; i < to; i++) {
        into[at + i - from] = get(i);
      }
      return;
    }
    for (int index = from, number = lineNumberOf(from); index < to; number++) {
      int line = offsetOf(number);
      int first = number * perLine;
      for (int end = Math.min(to, first + perLine); index < end; index++) {
        into[at + index - from] = extract(line, index - first);
      }
      block.check(line);
    }
  }

  /** Replaces ascending indexes by the numbers at them. Each line is checked once. */
  public void gather(long[] indexes, int count) {
    if (bits == 0) {
      for (int i = 0; i < count; i++) {
        indexes[i] = get((int) indexes[i]);
      }
      return;
    }
    for (int i = 0; i < count; ) {
      int number = lineNumberOf((int) indexes[i]);
      int line = offsetOf(number);
      int first = number * perLine;
      for (; i < count && indexes[i] < first + perLine; i++) {
        indexes[i] = extract(line, (int) indexes[i] - first);
      }
      block.check(line);
    }
  }

  /**
   * The same, but quicker where a line has only a few of them, since it never branches on that.
   *
   * @param lines scratch memory, as long as the indexes
   */
  public void gatherSparse(long[] indexes, int count, int[] lines) {
    if (bits == 0) {
      gather(indexes, count);
      return;
    }
    int listed = 0;
    for (int i = 0, last = -1; i < count; i++) {
      int number = lineNumberOf((int) indexes[i]);
      indexes[i] = extract(offsetOf(number), (int) indexes[i] - number * perLine);
      lines[listed] = number;
      listed += (last - number) >>> 31;
      last = number;
    }
    for (int i = 0; i < listed; i++) {
      block.check(offsetOf(lines[i]));
    }
  }

  /** The first index in a range whose number lies from one value through another, or {@code to}. */
  public int find(int from, int to, long low, long high) {
    if (bits == 0) {
      int index = from;
      while (index < to && (get(index) < low || get(index) > high)) {
        index++;
      }
      return index;
    }
    for (int index = from, number = lineNumberOf(from); index < to; number++) {
      int line = offsetOf(number);
      int first = number * perLine;
      int end = Math.min(to, first + perLine);
      while (index < end
          && Long.compareUnsigned(extract(line, index - first) - low, high - low) > 0) {
        index++;
      }
      block.check(line);
      if (index < end) {
        return index;
      }
    }
    return to;
  }

  /** Marks the indexes of a range whose numbers pass a test. It may be shown damaged ones. */
  public void mark(int from, int to, LongPredicate test, BitSet marks) {
    if (bits == 0) {
      IntStream.range(from, to).filter(index -> test.test(get(index))).forEach(marks::set);
      return;
    }
    for (int index = from, number = lineNumberOf(from); index < to; number++) {
      int line = offsetOf(number);
      int first = number * perLine;
      for (int end = Math.min(to, first + perLine); index < end; ) {
        int count = Math.min(Long.SIZE, end - index);
        long passed = 0;
        for (int i = 0; i < count; i++) {
          passed |= (test.test(extract(line, index - first + i)) ? 1L : 0) << i;
        }
        for (; passed != 0; passed &= passed - 1) {
          marks.set(index + Long.numberOfTrailingZeros(passed));
        }
        index += count;
      }
      block.check(line);
    }
  }

  /** Marks the indexes of a range that have one number. It compares all in a word at once. */
  public void markEqual(int from, int to, long value, BitSet marks) {
    if (bits == 0 || bits > WIDEST_UNALIGNED || Long.compareUnsigned(value - least, mask) > 0) {
      mark(from, to, own -> own == value, marks);
      return;
    }
    int perWord = WIDEST_UNALIGNED / bits;
    long lowest = ((1L << perWord * bits) - 1) / mask;
    long highest = lowest << (bits - 1);
    long pattern = (value - least) * lowest;
    for (int index = from, number = lineNumberOf(from); index < to; number++) {
      int line = offsetOf(number);
      int first = number * perLine;
      for (int end = Math.min(to, first + perLine); index < end; ) {
        int count = Math.min(perWord, end - index);
        long difference = wordAt(line, index - first) ^ pattern;
        // The sum carries into the highest bit of each number that has any other bit set.
        long unequal = ((difference & (highest - lowest)) + (highest - lowest)) | difference;
        long equal = Long.compress(~unequal, highest) & ((1L << count) - 1);
        for (; equal != 0; equal &= equal - 1) {
          marks.set(index + Long.numberOfTrailingZeros(equal));
        }
        index += count;
      }
      block.check(line);
    }
  }

  /** How many numbers are less than this one. They must be in ascending order. */
  public int rank(long value) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (get(middle) < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int lineNumberOf(int index) {
    return (int) Math.multiplyHigh(index, reciprocal);
  }

  private int offsetOf(int lineNumber) {
    return firstLine + lineNumber * Lines.BYTES;
  }

  private long extract(int line, int place) {
    return least + (wordAt(line, place) & mask);
  }

  /** The bits from a number's first on: those of seven bytes, or all that are left of the line. */
  private long wordAt(int line, int place) {
    int bit = place * bits;
    int at = Math.min(bit >>> 3, Lines.LAST_WORD);
    return memory.getLong(line + at) >>> (bit - at * Byte.SIZE);
  }
}
