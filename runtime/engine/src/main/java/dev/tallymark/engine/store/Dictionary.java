package dev.tallymark.engine.store;

import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Runaway;
import dev.tallymark.seal.Invariant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Numbers byte strings, and forgets those that a sweep finds unmarked. Numbers are used again. */
public final class Dictionary {
  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final Slots slots;

  // A positive number is the address of a Spelling. A freed entry holds its size, and the address
  // of the next free one of that size.
  private final Words texts;
  private final int[] free = new int[Spelling.MOST_WORDS + 1];
  private final long[] spelled = new long[Spelling.MOST_WORDS];
  private final byte[] read = new byte[Spelling.MOST_WORDS * Long.BYTES];
  private int end = 1;

  // A negative number is the complement of a position here.
  private final LongTexts large;

  private boolean collecting;
  private Bits marks = new Bits();
  private Bits largeMarks = new Bits();
  private int swept;
  private int largeSwept;
  private long textBytes;
  private final IntArrayList expected = new IntArrayList();

  // Keeps the compiler from dropping the loads of a fetch.
  private long fetched;

  public Dictionary(Pages pages) {
    slots = new Slots(true, pages);
    texts = new Words(pages);
    large = new LongTexts(pages);
  }

  /** The text has at least eight bytes. */
  public int intern(byte[] text, int from, int length) {
    int id =
        length > Spelling.LONGEST
            ? internLarge(text, from, length)
            : internShort(text, from, length);
    if (collecting) {
      mark(id);
    }
    return id;
  }

  /** Notes that the text will be interned soon. It is only a hint. */
  void expect(byte[] text, int from, int length) {
    if (length <= Spelling.LONGEST) {
      expected.add(hashSpelled(Spelling.spell(text, from, length, spelled)));
    }
  }

  void fetchExpected() {
    int[] ids = expected.elements();
    slots.fetch(ids, expected.size());
    long sum = 0;
    for (int i = 0; i < expected.size(); i++) {
      sum += texts.get(Math.max(0, ids[i]));
    }
    fetched += sum;
    expected.clear();
  }

  /** An array that starts with the text, until the next call. */
  byte[] array(int id) {
    if (id < 0) {
      return large.array(~id);
    }
    Spelling.read(texts, id, read);
    return read;
  }

  int length(int id) {
    return id < 0 ? large.length(~id) : Spelling.length(texts, id);
  }

  /** From now to the end of the sweep, a text that is interned is marked by that. */
  void startCollecting() {
    collecting = true;
    swept = 1;
    largeSwept = 0;
  }

  void mark(int id) {
    if (id < 0) {
      largeMarks.set(~id);
    } else {
      marks.set(id);
    }
  }

  /** Looks at so many more entries, and says whether the sweep has ended. */
  boolean sweep(int entries) {
    int left = entries;
    for (; swept < end && left > 0; left--) {
      long first = texts.get(swept);
      int words = Spelling.isText(first) ? Spelling.words(first) : (int) first >>> 8;
      if (Spelling.isText(first) && !marks.has(swept)) {
        freeShort(swept, words);
      }
      swept += words;
    }
    for (; largeSwept < large.end() && left > 0; largeSwept++, left--) {
      if (large.length(largeSwept) > 0 && !largeMarks.has(largeSwept)) {
        freeLarge(largeSwept);
      }
    }
    if (swept < end || largeSwept < large.end()) {
      return false;
    }
    collecting = false;
    marks = new Bits();
    largeMarks = new Bits();
    return true;
  }

  public long bytes() {
    return textBytes + large.bytes() + slots.bytes();
  }

  /** Some of the long texts, and the marks of a collection. */
  public long unpagedBytes() {
    return large.unpagedBytes() + end / Byte.SIZE;
  }

  private int internShort(byte[] text, int from, int length) {
    int words = Spelling.spell(text, from, length, spelled);
    int hash = hashSpelled(words);
    int position = slots.first(hash);
    for (int id; (id = slots.value()) != 0; position = slots.next(position, hash)) {
      if (id > 0 && isSpelled(id, words)) {
        return id;
      }
    }
    int id = allocate(words);
    for (int word = 0; word < words; word++) {
      texts.set(id + word, spelled[word]);
    }
    slots.fill(position, hash, id);
    textBytes += (long) words * Long.BYTES;
    return id;
  }

  private boolean isSpelled(int id, int words) {
    for (int word = 0; word < words; word++) {
      if (texts.get(id + word) != spelled[word]) {
        return false;
      }
    }
    return true;
  }

  private int allocate(int words) {
    int id = free[words];
    if (id != 0) {
      free[words] = (int) (texts.get(id) >>> 32);
      return id;
    }
    if (end >= Integer.MAX_VALUE - 2 * Spelling.MOST_WORDS) {
      throw new Runaway("the symbols in use take more than 16 GiB");
    }
    end += words;
    return end - words;
  }

  private void freeShort(int id, int words) {
    for (int word = 0; word < words; word++) {
      spelled[word] = texts.get(id + word);
    }
    unlist(id, hashSpelled(words));
    texts.set(id, (long) free[words] << 32 | words << 8);
    free[words] = id;
    textBytes -= (long) words * Long.BYTES;
  }

  private int internLarge(byte[] text, int from, int length) {
    int hash = hashLarge(text, from, length);
    int position = slots.first(hash);
    for (int id; (id = slots.value()) != 0; position = slots.next(position, hash)) {
      if (id < 0 && Arrays.equals(array(id), 0, length(id), text, from, from + length)) {
        return id;
      }
    }
    int place = large.add(text, from, length);
    slots.fill(position, hash, ~place);
    return ~place;
  }

  private void freeLarge(int place) {
    unlist(~place, hashLarge(large.array(place), 0, large.length(place)));
    large.remove(place);
  }

  private void unlist(int id, int hash) {
    int position = slots.first(hash);
    while (slots.value() != id) {
      Invariant.check(slots.value() != 0, "a symbol that is forgotten was listed");
      position = slots.next(position, hash);
    }
    slots.remove(position);
  }

  private int hashSpelled(int words) {
    long hash = 0;
    for (int word = 0; word < words; word++) {
      hash = Slots.mix(hash, spelled[word]);
    }
    return Slots.finish(hash);
  }

  private static int hashLarge(byte[] text, int from, int length) {
    long hash = length;
    int last = from + length - Long.BYTES;
    for (int at = from; at < last; at += Long.BYTES) {
      hash = Slots.mix(hash, (long) WORDS.get(text, at));
    }
    return Slots.finish(Slots.mix(hash, (long) WORDS.get(text, last)));
  }
}
