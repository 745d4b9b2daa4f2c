package dev.tallymark.engine.arrange;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where the keys of some rows have their last rows in another arrangement. All the
 * programs that join two streams sift the same rows one after another, so only the first of them
 * has to search. A result holds only until the searched arrangement gains a row.
 */
final class LookupCache {
  /** No search has been made for the row. */
  static final long UNKNOWN = Long.MIN_VALUE;

  private static final int BLOCK_BITS = 7;
  private static final int BLOCK_ROWS = 1 << BLOCK_BITS;
  private static final int BLOCKS = 512;

  /** Keeps the blocks of different pairs of arrangements apart. */
  private static final int PAIR_SPACING = 97;

  /** The results for some consecutive rows. It must not keep an arrangement from being freed. */
  private static final class Block {
    final long[] lastRows = new long[BLOCK_ROWS];
    long own;
    long searched;
    long searchedHead;
    long number = -1;
  }

  private final @Nullable Block[] blocks = new Block[BLOCKS];

  long get(Arrangement own, long position, Arrangement searched) {
    return blockOf(own, position, searched).lastRows[(int) position & (BLOCK_ROWS - 1)];
  }

  void put(Arrangement own, long position, Arrangement searched, long lastRow) {
    blockOf(own, position, searched).lastRows[(int) position & (BLOCK_ROWS - 1)] = lastRow;
  }

  private Block blockOf(Arrangement own, long position, Arrangement searched) {
    long number = position >>> BLOCK_BITS;
    long pair = own.serial() * PAIR_SPACING + searched.serial();
    int slot = (int) (number + pair * PAIR_SPACING) & (BLOCKS - 1);
    Block block = blocks[slot];
    if (block == null) {
      block = new Block();
      blocks[slot] = block;
    }
    if (block.number != number
        || block.own != own.serial()
        || block.searched != searched.serial()
        || block.searchedHead != searched.head()) {
      block.number = number;
      block.own = own.serial();
      block.searched = searched.serial();
      block.searchedHead = searched.head();
      Arrays.fill(block.lastRows, UNKNOWN);
    }
    return block;
  }
}
