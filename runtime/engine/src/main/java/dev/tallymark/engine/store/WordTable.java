package dev.tallymark.engine.store;

import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Runaway;

/** Rows of words in pages, each found by a key of two words. They are numbered from 1, and stay. */
public final class WordTable {
  private static final int KEY_WORDS = 2;
  private static final int MOST = 1 << 30;

  private final Slots slots;
  private final Words words;
  private final int width;
  private int size;

  /** Each row has so many values beside its key, all zero at first. */
  public WordTable(int values, Pages pages) {
    slots = new Slots(true, pages);
    words = new Words(pages);
    width = KEY_WORDS + values;
  }

  /** The row of a key, or {@link Rows#NONE}. */
  public int find(long first, long second) {
    return size == 0 ? Rows.NONE : search(first, second, false);
  }

  /** The row of a key. If it has none, it gets the next. */
  public int intern(long first, long second) {
    return search(first, second, true);
  }

  /** Says whether the key is new. */
  public boolean add(long first, long second) {
    int before = size;
    return intern(first, second) > before;
  }

  public long get(int row, int value) {
    return words.get(startOf(row) + KEY_WORDS + value);
  }

  public void set(int row, int value, long word) {
    words.set(startOf(row) + KEY_WORDS + value, word);
  }

  public int size() {
    return size;
  }

  public long bytes() {
    return slots.bytes() + (long) size * width * Long.BYTES;
  }

  public void clear() {
    slots.clear();
    words.clear();
    size = 0;
  }

  private int search(long first, long second, boolean adds) {
    int hash = Slots.finish(Slots.mix(Slots.mix(0, first), second));
    int position = slots.first(hash);
    for (int row; (row = slots.value()) != 0; position = slots.next(position, hash)) {
      if (words.get(startOf(row)) == first && words.get(startOf(row) + 1) == second) {
        return row;
      }
    }
    if (!adds) {
      return Rows.NONE;
    }
    if (size == MOST) {
      throw new Runaway("a window has more than " + MOST + " groups or members");
    }
    words.set(startOf(++size), first);
    words.set(startOf(size) + 1, second);
    slots.fill(position, hash, size);
    return size;
  }

  private long startOf(int row) {
    return (row - 1L) * width;
  }
}
