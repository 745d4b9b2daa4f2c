package dev.tallymark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.token.Token;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.block.Spans;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The one binary form of a tuple's values: in depots' logs, on the wire and among the answers.
 * Equal tuples have equal bytes, and the bytes can be read without knowing the relation.
 *
 * <p>Each value starts with a byte that holds a bit for "symbol", six bits of a number, and a bit
 * for "more follows as a natural". That number is a symbol's length, and its UTF-8 comes next; or
 * else it is the zigzag form of the value's 64 bits.
 */
public final class Values {
  /** The most that a number takes, or the length in front of a symbol. */
  public static final int MAX_HEAD_BYTES = 10;

  private static final int SYMBOL = 0x40;
  private static final int MORE = 0x80;
  private static final long ALL_MORE = 0x8080_8080_8080_8080L;
  private static final int LOW_BITS = 6;
  private static final int LOW = (1 << LOW_BITS) - 1;

  private Values() {}

  /** Each value is a {@code String}, a {@code Long}, a {@code Double} or a {@link Token}. */
  public static byte[] encode(List<?> values) {
    var out = new Out();
    for (Object value : values) {
      switch (value) {
        case String symbol -> writeSymbol(out, symbol.getBytes(UTF_8));
        case Token token -> writeSymbol(out, token.bytes());
        case Long number -> writeNumber(out, number);
        case Double real -> writeNumber(out, bits(real));
        default -> throw new IllegalArgumentException("not a value: " + value.getClass());
      }
    }
    return out.toBytes();
  }

  /**
   * Each value is a {@code String}, a {@link Token}, or a {@code Long} with a number or a float's
   * bits.
   */
  public static List<Object> decode(byte[] values) {
    var decoded = new ArrayList<Object>();
    for (var in = new In(values); in.hasMore(); ) {
      int first = in.octet();
      long number = (first & LOW) | ((first & MORE) == 0 ? 0 : in.natural() << LOW_BITS);
      decoded.add(
          (first & SYMBOL) == 0
              ? (Object) ((number >>> 1) ^ -(number & 1))
              : symbol(in.raw(number)));
    }
    return decoded;
  }

  private static Object symbol(byte[] bytes) {
    return Token.isAt(bytes, 0, bytes.length) ? new Token(bytes) : new String(bytes, UTF_8);
  }

  /** Where the value of a column starts. */
  public static int offset(byte[] values, int column) {
    int at = 0;
    for (int skipped = 0; skipped < column; skipped++) {
      at = next(values, at);
    }
    return at;
  }

  /**
   * Notes where each value of a tuple starts, and then where the last one ends.
   *
   * @return how many values there are, or -1 if {@code starts} is too short
   */
  public static int locate(byte[] buffer, int from, int to, int[] starts) {
    for (int column = 0, at = from; column < starts.length; column++) {
      starts[column] = at;
      if (at >= to) {
        return column;
      }
      // The usual case is spelled out, since the quick compiler would not inline it.
      int first = buffer[at];
      at = (first & (MORE | SYMBOL)) == SYMBOL ? at + 1 + (first & LOW) : next(buffer, at);
    }
    return -1;
  }

  /** How many bytes the tuple has outside these columns. */
  public static int sizeWithout(byte[] values, int[] columns) {
    int size = values.length;
    for (int column : columns) {
      int start = offset(values, column);
      size -= next(values, start) - start;
    }
    return size;
  }

  /** The number in one column, without decoding the others. */
  public static long number(byte[] values, int column) {
    return number(values, 0, column);
  }

  /** The same, of a tuple that starts somewhere in a larger buffer. */
  public static long number(byte[] buffer, int from, int column) {
    int at = from;
    for (int skipped = 0; skipped < column; skipped++) {
      at = next(buffer, at);
    }
    long zigzag = headAt(buffer, at);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** How many bytes of UTF-8 the symbol has that starts here. */
  public static int symbolLength(byte[] buffer, int start) {
    return (int) headAt(buffer, start);
  }

  /** A hash of one column's value, the same in whichever tuple and column it stands. */
  public static long hash(byte[] values, int column) {
    int start = offset(values, column);
    return hash(values, start, next(values, start));
  }

  /** The same, of the value that lies between two places in a buffer. */
  public static long hash(byte[] buffer, int from, int to) {
    long hash = 0;
    for (int at = from; at < to; at++) {
      hash = (hash + buffer[at] + 1) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 32;
    }
    return hash;
  }

  /** Where the value that starts here ends. */
  public static int next(byte[] values, int start) {
    int first = values[start];
    if ((first & MORE) == 0) {
      return start + 1 + ((first & SYMBOL) == 0 ? 0 : first & LOW);
    }
    int at = start;
    while ((values[at] & MORE) != 0) {
      at++;
    }
    return at + 1 + ((first & SYMBOL) == 0 ? 0 : (int) headAt(values, start));
  }

  /** That of the value's {@code String} or {@code Long}, mostly without making one. */
  private static int hashCodeOf(byte[] values, int start) {
    if ((values[start] & SYMBOL) == 0) {
      return Long.hashCode(number(values, start, 0));
    }
    int end = next(values, start);
    int from = end - (int) headAt(values, start);
    if (Token.isAt(values, from, end - from)) {
      return Token.hashAt(values, from, end - from);
    }
    int hash = 0;
    for (int at = from; at < end; at++) {
      if (values[at] < 0) {
        return decode(Arrays.copyOfRange(values, start, end)).getFirst().hashCode();
      }
      hash = 31 * hash + values[at];
    }
    return hash;
  }

  private static long headAt(byte[] values, int start) {
    long number = values[start] & LOW;
    for (int at = start, shift = LOW_BITS; (values[at] & MORE) != 0; shift += 7) {
      number |= (long) (values[++at] & 0x7F) << shift;
    }
    return number;
  }

  /** A float's bits, with one zero and one NaN, so that equal floats are equal tuples. */
  public static long bits(double value) {
    return Double.doubleToLongBits(value + 0.0);
  }

  public static void writeNumber(Out out, long number) {
    head(out, 0, (number << 1) ^ (number >> 63));
  }

  public static void writeSymbol(Out out, byte[] utf8) {
    writeSymbol(out, utf8, 0, utf8.length);
  }

  public static void writeSymbol(Out out, byte[] utf8, int from, int length) {
    head(out, SYMBOL, length);
    out.raw(utf8, from, length);
  }

  /** Writes a number into an array that has room for it, and returns where it ends. */
  public static int putNumber(byte[] target, int at, long number) {
    return putHead(target, at, 0, (number << 1) ^ (number >> 63));
  }

  /** Writes a symbol into an array that has room for it, and returns where it ends. */
  public static int putSymbol(byte[] target, int at, byte[] utf8, int from, int length) {
    int start = putHead(target, at, SYMBOL, length);
    System.arraycopy(utf8, from, target, start, length);
    return start + length;
  }

  private static int putHead(byte[] target, int start, int kind, long number) {
    int at = start;
    int octet = kind | ((int) number & LOW);
    for (long rest = number >>> LOW_BITS; rest != 0; rest >>>= 7) {
      target[at++] = (byte) (octet | MORE);
      octet = (int) rest & ~MORE;
    }
    target[at] = (byte) octet;
    return at + 1;
  }

  /** Reads one value after another in place, without making objects. */
  public static final class Reader {
    private byte[] bytes = {};
    private int position;
    private long number;

    public void open(byte[] values) {
      bytes = values;
      position = 0;
    }

    public boolean hasMore() {
      return position < bytes.length;
    }

    /** Where the next value starts. */
    public int position() {
      return position;
    }

    public void seek(int start) {
      position = start;
    }

    /** Moves to the next value, and tells whether it is a symbol. */
    public boolean next() {
      // With locals, since a field would be stored for each byte.
      byte[] values = bytes;
      int at = position;
      int first = octet(values, at++);
      long read = first & LOW;
      if ((first & MORE) != 0) {
        // A time has five to seven more bytes, and one load gets them all.
        long word = at + Long.BYTES <= values.length ? Spans.word(values, at) : -1;
        long ends = ~word & ALL_MORE;
        if (ends != 0) {
          read |= Spans.withoutHighBits(word & (ends ^ (ends - 1))) << LOW_BITS;
          at += 1 + (Long.numberOfTrailingZeros(ends) >>> 3);
        } else {
          for (int shift = LOW_BITS, last = first; (last & MORE) != 0; shift += 7) {
            last = octet(values, at++);
            read |= (long) (last & ~MORE) << shift;
          }
        }
      }
      number = read;
      if ((first & SYMBOL) == 0) {
        position = at;
        return false;
      }
      if (read < 0 || read > values.length - at) {
        throw new In.Malformed("ends early");
      }
      position = at + (int) read;
      return true;
    }

    public long number() {
      return (number >>> 1) ^ -(number & 1);
    }

    /** Where the symbol's UTF-8 starts. */
    public int start() {
      return position - length();
    }

    public int length() {
      return (int) number;
    }

    private static int octet(byte[] values, int at) {
      if (at >= values.length) {
        throw new In.Malformed("ends early");
      }
      return values[at] & 0xFF;
    }
  }

  /** The shard that a tuple belongs to. With no key it is the first, which gathers. */
  public static int shardOf(byte[] values, Send.ByKey send, int shards) {
    return send.key().isEmpty() ? send.home() % shards : shardOf(values, send.key(), shards);
  }

  /** The same for a key of one column or more. */
  public static int shardOf(byte[] values, List<Integer> key, int shards) {
    Invariant.check(!key.isEmpty(), "tuples without a key go to their program's home");
    if (shards == 1) {
      return 0;
    }
    long hash = 0;
    for (int i = 0; i < key.size(); i++) {
      hash = mix(hash, hashCodeOf(values, offset(values, key.get(i))));
    }
    return scale(hash, shards);
  }

  /** The same for a key of one value, which starts at this place in a buffer. */
  public static int shardOfValue(byte[] buffer, int start, int shards) {
    return shards == 1 ? 0 : scale(mix(0, hashCodeOf(buffer, start)), shards);
  }

  private static long mix(long hash, int next) {
    long product = (hash + next) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 29);
  }

  private static int scale(long hash, int shards) {
    return (int) ((hash >>> 32) * shards >>> 32);
  }

  private static void head(Out out, int kind, long number) {
    long high = number >>> LOW_BITS;
    out.octet(kind | ((int) number & LOW) | (high == 0 ? 0 : MORE));
    if (high != 0) {
      out.natural(high);
    }
  }
}
