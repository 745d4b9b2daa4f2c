package dev.tallymark.engine.store;

import dev.tallymark.engine.Page;
import dev.tallymark.engine.Pages;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An endless array of 64-bit words, all zero at first. It takes a page when a word of it is first
 * written, so growth copies nothing. The first page starts as a small array of its own, since a
 * node runs thousands of programs that hold little.
 */
public final class Words {
  private static final int SHIFT = 14;
  private static final int PAGE = 1 << SHIFT;
  private static final long[] ELSEWHERE = {};
  private static final long[][] NO_ARRAYS = {};
  private static final @Nullable Page[] NONE_TAKEN = {};

  private final Pages pages;

  // A page that is not on the heap has an empty array, so the check of bounds is the only check.
  private long[][] arrays = NO_ARRAYS;
  private @Nullable Page[] taken = NONE_TAKEN;
  private int pagesTaken;

  /** The length of the first page's own array, while it has one. */
  private int smallLength;

  public Words(Pages pages) {
    this.pages = pages;
  }

  /** With room for so many words at once, if they are less than a page. */
  Words(Pages pages, int expected) {
    this(pages);
    if (expected < PAGE) {
      arrays = new long[][] {new long[expected]};
      countSmall(expected);
    }
  }

  public static int inAPage() {
    return PAGE;
  }

  /** For one that is empty, and will have about so many words. A few of them take no page. */
  public void reserve(int expected) {
    if (expected < PAGE) {
      arrays = new long[][] {new long[expected]};
      countSmall(expected);
    } else {
      set(PAGE - 1, 0);
    }
  }

  public long get(long at) {
    long[] array = array(at);
    return offset(at) < array.length ? array[offset(at)] : getElsewhere(at);
  }

  public void set(long at, long value) {
    long[] array = array(at);
    if (offset(at) < array.length) {
      array[offset(at)] = value;
    } else {
      setElsewhere(at, value);
    }
  }

  /** Brings a word and the one so far behind it into the cache. The result means nothing. */
  long touch(long at, int further) {
    long[] array = array(at);
    int offset = offset(at);
    return offset + further < array.length
        ? array[offset] + array[offset + further]
        : getElsewhere(at);
  }

  /**
   * For loops over neighbours: the words from this one on are in the array from its {@link
   * #offset}, for as far as the array goes, which may be not at all.
   */
  long[] array(long at) {
    int page = (int) (at >>> SHIFT);
    return page >= 0 && page < arrays.length ? arrays[page] : ELSEWHERE;
  }

  static int offset(long at) {
    return (int) at & (PAGE - 1);
  }

  /** How many words its whole pages have. */
  long held() {
    return (long) pagesTaken * PAGE;
  }

  /** Says whether the words from one position up to another will be read again. */
  @FunctionalInterface
  interface Use {
    boolean any(long from, long to);
  }

  /** Gives back the pages that are of no use. They are zeros again. */
  void trim(Use use) {
    for (int page = 0; page < taken.length; page++) {
      if (taken[page] != null && !use.any((long) page << SHIFT, (page + 1L) << SHIFT)) {
        giveBack(page);
      }
    }
  }

  /** Gives back the pages that end in this range, for a user who reads nothing before its end. */
  void passed(long from, long to) {
    for (long page = from >>> SHIFT; page < Math.min(to >>> SHIFT, taken.length); page++) {
      giveBack((int) page);
    }
  }

  public void clear() {
    trim((_, _) -> false);
    arrays = NO_ARRAYS;
    taken = NONE_TAKEN;
    countSmall(0);
  }

  private long getElsewhere(long at) {
    int page = (int) (at >>> SHIFT);
    Page held = page < taken.length ? taken[page] : null;
    return held == null ? 0 : held.get(offset(at));
  }

  private void setElsewhere(long at, long value) {
    int page = (int) (at >>> SHIFT);
    Page held = page < taken.length ? taken[page] : null;
    if (held != null) {
      held.set(offset(at), value);
    } else {
      makeRoom(page, offset(at));
      set(at, value);
    }
  }

  private void makeRoom(int page, int word) {
    if (page >= arrays.length) {
      int before = arrays.length;
      arrays = Arrays.copyOf(arrays, page + 1 + page / 2);
      Arrays.fill(arrays, before, arrays.length, ELSEWHERE);
    }
    int small = word + word / 2 + 8;
    if (page == 0 && small < PAGE) {
      arrays[0] = Arrays.copyOf(arrays[0], small);
      countSmall(small);
      return;
    }
    if (page >= taken.length) {
      taken = Arrays.copyOf(taken, arrays.length);
    }
    Page held = pages.take(copy -> place(page, copy));
    held.write(arrays[page]);
    place(page, held);
    pagesTaken++;
    if (page == 0) {
      countSmall(0);
    }
  }

  private void countSmall(int length) {
    pages.countSmallArrays((long) (length - smallLength) * Long.BYTES);
    smallLength = length;
  }

  private void place(int page, Page held) {
    arrays[page] = held.array();
    taken[page] = held;
  }

  private void giveBack(int page) {
    if (taken[page] instanceof Page held) {
      taken[page] = null;
      arrays[page] = ELSEWHERE;
      pagesTaken--;
      pages.give(held);
    }
  }
}
