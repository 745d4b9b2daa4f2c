package dev.tallymark.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.Values;
import dev.tallymark.seal.Out;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Symbols as 64-bit words that are equal exactly when the texts are. The top four bits say how: up
 * to seven bytes are the word itself; eight to ten letters and digits take six bits each; only the
 * rest need the dictionary.
 */
public final class Symbols {
  private static final int KIND = 60;
  private static final int RAW = 0;
  private static final int LISTED = 1;
  private static final int LONGEST_RAW = 7;
  private static final int LONGEST_PACKED = 10;
  private static final long CACHED_BYTES = 1 << 20;
  private static final long LEAST_GARBAGE = 64 << 10;
  private static final byte[] ALPHABET =
      "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz".getBytes(UTF_8);
  private static final byte[] CODES = codes();

  private final Dictionary dictionary = new Dictionary();
  private final LongArrayList pinned = new LongArrayList();
  private final byte[] unpacked = new byte[LONGEST_PACKED];
  private long survivingBytes;

  public long intern(byte[] utf8, int from, int length) {
    if (length <= LONGEST_RAW) {
      return (long) length << 56 | raw(utf8, from, length);
    }
    if (length <= LONGEST_PACKED) {
      long word = 0;
      int codes = 0;
      for (int i = 0; i < length; i++) {
        int code = CODES[utf8[from + i] & 0xFF];
        codes |= code;
        word = word << 6 | code;
      }
      if (codes >= 0) {
        return (long) length << KIND | word;
      }
    }
    return (long) LISTED << KIND | Integer.toUnsignedLong(dictionary.intern(utf8, from, length));
  }

  public long intern(byte[] utf8) {
    return intern(utf8, 0, utf8.length);
  }

  /** Whether the dictionary is too large for the processor's cache, so that reading ahead pays. */
  public boolean areMany() {
    return dictionary.bytes() > CACHED_BYTES;
  }

  /** Notes that the text will be interned soon. It is only a hint. */
  void expect(byte[] utf8, int from, int length) {
    if (length > LONGEST_PACKED) {
      dictionary.expect(utf8, from, length);
    }
  }

  public void fetchExpected() {
    dictionary.fetchExpected();
  }

  /** A symbol that is never forgotten. */
  public long constant(String text) {
    long symbol = intern(text.getBytes(UTF_8));
    pinned.add(symbol);
    return symbol;
  }

  public int length(long symbol) {
    return switch ((int) (symbol >>> KIND)) {
      case RAW -> (int) (symbol >>> 56);
      case LISTED -> dictionary.length((int) symbol);
      default -> (int) (symbol >>> KIND);
    };
  }

  public byte[] utf8(long symbol) {
    int start = start(symbol);
    return Arrays.copyOfRange(array(symbol), start, start + length(symbol));
  }

  public String text(long symbol) {
    return new String(array(symbol), start(symbol), length(symbol), UTF_8);
  }

  /** Writes the symbol in the form of {@link Values}. */
  public void write(long symbol, Out out) {
    Values.writeSymbol(out, array(symbol), start(symbol), length(symbol));
  }

  /** The order of the texts, byte by byte. */
  public int compare(long left, long right) {
    return left == right ? 0 : Arrays.compareUnsigned(utf8(left), utf8(right));
  }

  /** Whether enough is new to pay for marking state of this size. */
  public boolean worthCollecting(long stateBytes) {
    long fresh = dictionary.bytes() - survivingBytes;
    return fresh > LEAST_GARBAGE && fresh > survivingBytes / 4 && fresh > stateBytes / 16;
  }

  /** Forgets every symbol that is not a constant and that {@code roots} does not mark. */
  public void collect(Consumer<LongConsumer> roots) {
    pinned.forEach(this::mark);
    roots.accept(this::mark);
    dictionary.sweep();
    survivingBytes = dictionary.bytes();
  }

  public long bytes() {
    return dictionary.bytes();
  }

  private void mark(long symbol) {
    if (symbol >>> KIND == LISTED) {
      dictionary.mark((int) symbol);
    }
  }

  // Good until the next call.
  private byte[] array(long symbol) {
    int kind = (int) (symbol >>> KIND);
    if (kind == LISTED) {
      return dictionary.array((int) symbol);
    }
    if (kind == RAW) {
      Dictionary.WORDS.set(unpacked, 0, symbol);
    }
    for (int i = 0; i < kind; i++) {
      unpacked[i] = ALPHABET[(int) (symbol >>> 6 * (kind - 1 - i)) & 63];
    }
    return unpacked;
  }

  private int start(long symbol) {
    return symbol >>> KIND == LISTED ? dictionary.start((int) symbol) : 0;
  }

  private static long raw(byte[] utf8, int from, int length) {
    if (from + Long.BYTES <= utf8.length) {
      return (long) Dictionary.WORDS.get(utf8, from) & (1L << 8 * length) - 1;
    }
    long word = 0;
    for (int i = 0; i < length; i++) {
      word |= (utf8[from + i] & 0xFFL) << 8 * i;
    }
    return word;
  }

  private static byte[] codes() {
    byte[] codes = new byte[256];
    Arrays.fill(codes, (byte) -1);
    for (int code = 0; code < ALPHABET.length; code++) {
      codes[ALPHABET[code]] = (byte) code;
    }
    return codes;
  }
}
