package dev.tallymark.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Values;
import dev.tallymark.seal.Out;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Symbols as 64-bit words that are equal exactly when the texts are. The top four bits say how: up
 * to seven bytes are the word itself; eight to ten letters and digits take six bits each; a barcode
 * is one of the {@link Serials}; only the rest need the dictionary.
 */
public final class Symbols {
  private static final int KIND = 60;
  private static final int RAW = 0;
  private static final int LISTED = 1;
  private static final int SERIAL = 2;
  private static final long NONE = -1;
  private static final int LONGEST_RAW = 7;
  private static final int LONGEST_PACKED = 10;
  private static final long CACHED_BYTES = 1 << 20;
  private static final long LEAST_GARBAGE = 64 << 10;
  private static final byte[] ALPHABET =
      "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz".getBytes(UTF_8);
  private static final byte[] CODES = codes();

  private final Pages pages;

  // Most programs never need one.
  private @Nullable Dictionary dictionary;
  private final Serials serials = new Serials();
  private final LongArrayList pinned = new LongArrayList();
  private final byte[] unpacked = new byte[LONGEST_PACKED + Serials.MOST_DIGITS];
  private long survivingBytes;

  // Of the text that was last looked for.
  private int length;

  public Symbols() {
    this(Pages.HEAP);
  }

  public Symbols(Pages pages) {
    this.pages = pages;
  }

  public long intern(byte[] utf8, int from, int size) {
    long word = size <= LONGEST_PACKED ? inline(utf8, from, size) : serial(utf8, from, size);
    return word != NONE
        ? word
        : (long) LISTED << KIND | Integer.toUnsignedLong(dictionary().intern(utf8, from, size));
  }

  public long intern(byte[] utf8) {
    return intern(utf8, 0, utf8.length);
  }

  /** Whether the dictionary is too large for the processor's cache, so that reading ahead pays. */
  public boolean areMany() {
    return bytes() > CACHED_BYTES;
  }

  /** Notes that the text will be interned soon. It is only a hint. */
  void expect(byte[] utf8, int from, int size) {
    if (size > LONGEST_PACKED) {
      dictionary().expect(utf8, from, size);
    }
  }

  public void fetchExpected() {
    dictionary().fetchExpected();
  }

  /** A symbol that is never forgotten. */
  public long constant(String text) {
    long symbol =
        intern(Pseudonyms.isConstant(text) ? Pseudonyms.ofConstant(text) : text.getBytes(UTF_8));
    pinned.add(symbol);
    return symbol;
  }

  /**
   * Hands over the constants so far. From now on they are forgotten unless the caller marks them.
   */
  public long[] releaseConstants() {
    long[] constants = pinned.toLongArray();
    pinned.clear();
    return constants;
  }

  public int length(long symbol) {
    if (symbol >>> KIND == LISTED) {
      return dictionary().length((int) symbol);
    }
    find(symbol);
    return length;
  }

  /** The length of a symbol that its word only refers to, and otherwise 0. */
  public int listedLength(long symbol) {
    return symbol >>> KIND == LISTED ? dictionary().length((int) symbol) : 0;
  }

  public byte[] utf8(long symbol) {
    byte[] array = find(symbol);
    return Arrays.copyOf(array, length);
  }

  /** Copies the text into an array, and returns its length. */
  public int copy(long symbol, byte[] target, int at) {
    byte[] array = find(symbol);
    System.arraycopy(array, 0, target, at, length);
    return length;
  }

  public String text(long symbol) {
    byte[] array = find(symbol);
    return new String(array, 0, length, UTF_8);
  }

  /** Writes the symbol in the form of {@link Values}. */
  public void write(long symbol, Out out) {
    byte[] array = find(symbol);
    Values.writeSymbol(out, array, 0, length);
  }

  /** The order of the texts, byte by byte. */
  public int compare(long left, long right) {
    return left == right ? 0 : Arrays.compareUnsigned(utf8(left), utf8(right));
  }

  /** Whether enough is new to pay for marking state of this size. */
  public boolean worthCollecting(long stateBytes) {
    long fresh = bytes() - survivingBytes;
    return fresh > LEAST_GARBAGE && fresh > survivingBytes / 4 && fresh > stateBytes / 16;
  }

  /** Whether there is enough here to pay for marking state of this size. */
  public boolean areLargeBeside(long stateBytes) {
    return bytes() > stateBytes / 4;
  }

  /** Constants are marked by this, and so is whatever is interned until the sweep has ended. */
  public void startCollecting() {
    dictionary().startCollecting();
    pinned.forEach(this::mark);
  }

  public void mark(long symbol) {
    if (symbol >>> KIND == LISTED) {
      dictionary().mark((int) symbol);
    }
  }

  /** Forgets the unmarked among so many more symbols, and says whether that was the last. */
  public boolean sweep(int symbols) {
    if (!dictionary().sweep(symbols)) {
      return false;
    }
    survivingBytes = bytes();
    return true;
  }

  public long bytes() {
    return dictionary == null ? 0 : dictionary.bytes();
  }

  public long unpagedBytes() {
    return dictionary == null ? 0 : dictionary.unpagedBytes();
  }

  /** Up to ten letters and digits at six bits each, or a negative number if there are others. */
  static long pack(byte[] utf8, int from, int size) {
    long word = 0;
    int codes = 0;
    for (int i = 0; i < size; i++) {
      int code = CODES[utf8[from + i] & 0xFF];
      codes |= code;
      word = word << 6 | code;
    }
    return codes < 0 ? NONE : word;
  }

  static void unpack(long word, int size, byte[] utf8, int from) {
    for (int i = 0; i < size; i++) {
      utf8[from + i] = ALPHABET[(int) (word >>> 6 * (size - 1 - i)) & 63];
    }
  }

  private Dictionary dictionary() {
    if (dictionary == null) {
      dictionary = new Dictionary(pages);
    }
    return dictionary;
  }

  /** The array is not kept, or a long text would stay on the heap after it was forgotten. */
  private byte[] find(long symbol) {
    int kind = (int) (symbol >>> KIND);
    byte[] array = kind == LISTED ? dictionary().array((int) symbol) : unpacked;
    length =
        switch (kind) {
          case LISTED -> dictionary().length((int) symbol);
          case SERIAL -> Serials.writeDigits(symbol, unpacked, unpack(serials.stem(symbol)));
          default -> unpack(symbol);
        };
    return array;
  }

  private int unpack(long symbol) {
    int kind = (int) (symbol >>> KIND);
    if (kind == RAW) {
      Dictionary.WORDS.set(unpacked, 0, symbol);
      return (int) (symbol >>> 56);
    }
    unpack(symbol, kind, unpacked, 0);
    return kind;
  }

  private long serial(byte[] utf8, int from, int size) {
    long digits = 0;
    long power = 1;
    int at = from + size - 1;
    long eight = Serials.eightDigits((long) Dictionary.WORDS.get(utf8, at + 1 - Long.BYTES));
    if (eight != Serials.NONE) {
      digits = eight;
      power = Serials.TEN_TO_EIGHT;
      at -= Long.BYTES;
    }
    for (int first = Math.max(from, from + size - Serials.MOST_DIGITS); at >= first; at--) {
      int digit = utf8[at] - '0';
      if (digit < 0 || digit > 9) {
        break;
      }
      digits += digit * power;
      power *= 10;
    }
    int stemSize = at + 1 - from;
    if (size - stemSize < Serials.FEWEST_DIGITS || stemSize > LONGEST_PACKED) {
      return NONE;
    }
    long stem = inline(utf8, from, stemSize);
    long serial = stem == NONE ? Serials.NONE : serials.pack(stem, power + digits);
    return serial == Serials.NONE ? NONE : (long) SERIAL << KIND | serial;
  }

  private static long inline(byte[] utf8, int from, int size) {
    if (size <= LONGEST_RAW) {
      return (long) size << 56 | raw(utf8, from, size);
    }
    long word = pack(utf8, from, size);
    return word < 0 ? NONE : (long) size << KIND | word;
  }

  private static long raw(byte[] utf8, int from, int size) {
    if (from + Long.BYTES <= utf8.length) {
      return (long) Dictionary.WORDS.get(utf8, from) & (1L << 8 * size) - 1;
    }
    long word = 0;
    for (int i = 0; i < size; i++) {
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
