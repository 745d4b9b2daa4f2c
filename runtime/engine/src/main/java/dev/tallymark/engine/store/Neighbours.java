package dev.tallymark.engine.store;

import static dev.tallymark.engine.store.Rows.NONE;

/**
 * The rows of a key that lie next to the one that was last entered or found, nearest first. It
 * neither hashes nor changes the tree, so it gives up where that is deep.
 */
public final class Neighbours {
  /** In place of a row: there may be more. */
  public static final int TOO_FAR = -1;

  private final Index index;
  private final int[] path;
  private int depth;
  private int steps;
  private int away;
  private int subtree;

  public Neighbours(Index index, int mostSteps) {
    this.index = index;
    path = new int[mostSteps];
  }

  public int before(int row) {
    return first(row, Index.LEFT);
  }

  public int after(int row) {
    return first(row, Index.RIGHT);
  }

  /** The index must not have changed since the first. */
  public int next() {
    for (; subtree != NONE; subtree = index.child(subtree, away ^ Index.RIGHT)) {
      if (steps++ >= path.length) {
        return TOO_FAR;
      }
      path[depth++] = subtree;
    }
    if (depth == 0) {
      return NONE;
    }
    subtree = index.child(path[--depth], away);
    return path[depth];
  }

  private int first(int root, int direction) {
    away = direction;
    depth = 0;
    steps = 0;
    subtree = index.child(root, direction);
    return next();
  }
}
