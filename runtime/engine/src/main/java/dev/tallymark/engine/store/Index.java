package dev.tallymark.engine.store;

import static dev.tallymark.engine.store.Rows.NONE;

import dev.tallymark.seal.Invariant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * A hash table from key columns to a splay tree of the rows with that key, ordered by all the other
 * columns. The tree's two links share one word of the row itself.
 *
 * <p>Every operation takes amortized logarithmic time in the size of one key's group, and constant
 * time near the last one, which is where a stream in time order works. Since it orders whole rows,
 * any index can tell a repeat. A search is given as a tuple, so it survives changes to the tree.
 */
public final class Index {
  static final int LEFT = 0;
  static final int RIGHT = 32;

  private final Rows rows;
  private final int[] key;
  private final int[] order;
  private final int links;
  private final Slots slots;
  private final IntArrayList expected = new IntArrayList();
  private long least = Long.MAX_VALUE;
  private long greatest = Long.MIN_VALUE;

  // How the tuple of the last splay compares with the root that it left.
  private int side;

  Index(Rows rows, int[] key, int[] order, Slots slots) {
    this.slots = slots;
    this.rows = rows;
    this.key = key;
    this.order = order;
    links = order.length == 0 ? -1 : rows.widen();
  }

  boolean serves(int[] wantedKey, int rangeColumn) {
    return Arrays.equals(key, wantedKey) && (rangeColumn < 0 || order[0] == rangeColumn);
  }

  int keyLength() {
    return key.length;
  }

  /** No value of the first ordered column was ever less. */
  public long least() {
    return least;
  }

  public long greatest() {
    return greatest;
  }

  /** Adds the row that holds the tuple, unless an equal one is there. */
  boolean insert(int row, long[] tuple) {
    int hash = hash(tuple);
    int position = locate(tuple, hash);
    int root = slots.value();
    if (links >= 0) {
      least = Math.min(least, tuple[order[0]]);
      greatest = Math.max(greatest, tuple[order[0]]);
      rows.set(row, links, 0);
    }
    if (root == NONE) {
      slots.fill(position, hash, row);
      return true;
    }
    root = splay(root, tuple);
    if (side == 0) {
      slots.replace(position, root);
      return false;
    }
    int toward = side < 0 ? LEFT : RIGHT;
    link(row, toward, child(root, toward));
    link(row, toward ^ RIGHT, root);
    link(root, toward, NONE);
    slots.replace(position, row);
    return true;
  }

  void remove(long[] tuple) {
    int position = locate(tuple, hash(tuple));
    Invariant.check(slots.value() != NONE, "a row that is removed has its key indexed");
    int root = splay(slots.value(), tuple);
    Invariant.check(side == 0, "a row that is removed is indexed");
    int heir = links < 0 ? NONE : joinChildren(root, tuple);
    if (heir == NONE) {
      slots.remove(position);
    } else {
      slots.replace(position, heir);
    }
  }

  /** The row equal to the tuple, or none. */
  int find(long[] tuple) {
    int position = locate(tuple, hash(tuple));
    int root = slots.value();
    if (root == NONE) {
      return NONE;
    }
    root = splay(root, tuple);
    slots.replace(position, root);
    return side == 0 ? root : NONE;
  }

  /** The first row with the tuple's key whose first ordered column is at least {@code from}. */
  public int first(long[] tuple, long from) {
    for (int column : order) {
      tuple[column] = Long.MIN_VALUE;
    }
    tuple[order[0]] = from;
    return seek(tuple, true);
  }

  /** The row after the one that the last search with this tuple gave, even if that one is gone. */
  public int next(long[] tuple) {
    return seek(tuple, false);
  }

  /** Notes that the tuple's key will be looked up soon. It is only a hint. */
  public void expect(long[] tuple) {
    expected.add(hash(tuple));
  }

  /** Brings the expected keys into the cache. */
  public void fetchExpected() {
    int[] roots = expected.elements();
    if (rows.size() > 0) {
      slots.fetch(roots, expected.size());
      rows.fetch(roots, expected.size());
    }
    expected.clear();
  }

  /** The same, and gives for each key a row that it probably has, or none. */
  public void fetchExpected(int[] roots) {
    int count = expected.size();
    fetchExpected();
    System.arraycopy(expected.elements(), 0, roots, 0, count);
  }

  void clear() {
    slots.clear();
  }

  long bytes() {
    return slots.bytes();
  }

  // Leaves the row that it finds in the tuple.
  private int seek(long[] tuple, boolean inclusive) {
    int position = locate(tuple, hash(tuple));
    int row = slots.value();
    if (row == NONE) {
      return NONE;
    }
    row = splay(row, tuple);
    slots.replace(position, row);
    if (side > 0 || (side == 0 && !inclusive)) {
      int root = row;
      row = child(root, RIGHT);
      if (row == NONE) {
        return NONE;
      }
      row = splay(row, tuple);
      link(root, RIGHT, row);
    }
    for (int column : order) {
      tuple[column] = rows.get(row, column);
    }
    return row;
  }

  private int joinChildren(int root, long[] tuple) {
    int left = child(root, LEFT);
    int right = child(root, RIGHT);
    if (left == NONE || right == NONE) {
      return left | right;
    }
    int heir = splay(left, tuple);
    link(heir, RIGHT, right);
    return heir;
  }

  // Sleator and Tarjan's top-down splay.
  private int splay(int tree, long[] tuple) {
    int root = tree;
    int lessTop = NONE;
    int lessEnd = NONE;
    int moreTop = NONE;
    int moreEnd = NONE;
    int here = compare(tuple, root);
    while (here != 0) {
      int toward = here < 0 ? LEFT : RIGHT;
      int child = child(root, toward);
      if (child == NONE) {
        break;
      }
      int below = compare(tuple, child);
      if (below == here) {
        link(root, toward, child(child, toward ^ RIGHT));
        link(child, toward ^ RIGHT, root);
        root = child;
        child = child(root, toward);
        if (child == NONE) {
          break;
        }
        below = compare(tuple, child);
      }
      if (here < 0) {
        moreTop = hang(moreTop, moreEnd, LEFT, root);
        moreEnd = root;
      } else {
        lessTop = hang(lessTop, lessEnd, RIGHT, root);
        lessEnd = root;
      }
      root = child;
      here = below;
    }
    if (lessEnd != NONE) {
      link(lessEnd, RIGHT, child(root, LEFT));
      link(root, LEFT, lessTop);
    }
    if (moreEnd != NONE) {
      link(moreEnd, LEFT, child(root, RIGHT));
      link(root, RIGHT, moreTop);
    }
    side = here;
    return root;
  }

  private int hang(int top, int end, int direction, int row) {
    if (end == NONE) {
      return row;
    }
    link(end, direction, row);
    return top;
  }

  int child(int row, int direction) {
    return (int) (rows.get(row, links) >>> direction);
  }

  private void link(int row, int direction, int child) {
    long others = rows.get(row, links) & ~(0xFFFFFFFFL << direction);
    rows.set(row, links, others | (long) child << direction);
  }

  private int compare(long[] tuple, int row) {
    return rows.compare(tuple, row, order);
  }

  private int locate(long[] tuple, int hash) {
    int position = slots.first(hash);
    for (int row; (row = slots.value()) != NONE && rows.compare(tuple, row, key) != 0; ) {
      position = slots.next(position, hash);
    }
    return position;
  }

  private int hash(long[] tuple) {
    long hash = 0;
    for (int column : key) {
      hash = Slots.mix(hash, tuple[column]);
    }
    return Slots.finish(hash);
  }
}
