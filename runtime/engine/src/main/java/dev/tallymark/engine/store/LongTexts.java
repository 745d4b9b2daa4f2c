package dev.tallymark.engine.store;

import dev.tallymark.engine.Pages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The texts of a dictionary that are too long for a {@link Spelling}, by position. The first few
 * are arrays on the heap. The others are chains of blocks in pages, which can go to the disk.
 */
final class LongTexts {
  private static final long MOST_LOOSE_BYTES = 1 << 20;

  /** More than a fact's symbol or its token. Only a program makes longer ones. */
  private static final int LONGEST_PAGED = 128 << 10;

  private static final int ARRAY_BYTES = 24;
  private static final int POSITION_BYTES = 12;

  /** A block's first word has the length of the text, and the number of the next block. */
  private static final int BLOCK_WORDS = 16;

  private static final int TEXT_BYTES_A_BLOCK = (BLOCK_WORDS - 1) * Long.BYTES;
  private static final int NO_BLOCK = 0;
  private static final byte[] NO_ARRAY = new byte[0];

  private final List<byte[]> arrays = new ArrayList<>();
  private final IntArrayList firstBlocks = new IntArrayList();
  private final IntArrayList freePositions = new IntArrayList();
  private final Words blocks;
  private long looseBytes;
  private int pagedTexts;
  private int blocksInUse;
  private int lastBlock;
  private int freeBlock = NO_BLOCK;

  LongTexts(Pages pages) {
    blocks = new Words(pages);
  }

  /** Returns its position. */
  int add(byte[] text, int from, int length) {
    if (freePositions.isEmpty()) {
      freePositions.add(arrays.size());
      arrays.add(NO_ARRAY);
      firstBlocks.add(NO_BLOCK);
    }
    int position = freePositions.popInt();
    if (looseBytes < MOST_LOOSE_BYTES || length > LONGEST_PAGED) {
      arrays.set(position, Arrays.copyOfRange(text, from, from + length));
      looseBytes += length + ARRAY_BYTES;
    } else {
      firstBlocks.set(position, write(text, from, length));
      pagedTexts++;
    }
    return position;
  }

  /** An array that starts with the text, and must not be changed. */
  byte[] array(int position) {
    int first = firstBlocks.getInt(position);
    return first == NO_BLOCK ? arrays.get(position) : read(first);
  }

  /** Zero if the position is free. */
  int length(int position) {
    int first = firstBlocks.getInt(position);
    return first == NO_BLOCK ? arrays.get(position).length : lengthAt(first);
  }

  void remove(int position) {
    int block = firstBlocks.set(position, NO_BLOCK);
    freePositions.add(position);
    if (block == NO_BLOCK) {
      looseBytes -= arrays.set(position, NO_ARRAY).length + ARRAY_BYTES;
      return;
    }
    while (block != NO_BLOCK) {
      int next = after(block);
      blocks.set(startOf(block), freeBlock);
      freeBlock = block;
      blocksInUse--;
      block = next;
    }
    if (--pagedTexts == 0) {
      blocks.clear();
      lastBlock = 0;
      freeBlock = NO_BLOCK;
    }
  }

  /** No position is this high. */
  int end() {
    return arrays.size();
  }

  long bytes() {
    return unpagedBytes() + startOf(blocksInUse) * Long.BYTES;
  }

  long unpagedBytes() {
    return looseBytes + (long) POSITION_BYTES * pagedTexts;
  }

  private int write(byte[] text, int from, int length) {
    byte[] padded = new byte[paddedLength(length)];
    System.arraycopy(text, from, padded, 0, length);
    int next = NO_BLOCK;
    for (int at = padded.length - TEXT_BYTES_A_BLOCK; at >= 0; at -= TEXT_BYTES_A_BLOCK) {
      int block = takeBlock();
      blocks.set(startOf(block), (long) length << Integer.SIZE | next);
      for (int word = 1; word < BLOCK_WORDS; word++) {
        blocks.set(
            startOf(block) + word,
            (long) Dictionary.WORDS.get(padded, at + (word - 1) * Long.BYTES));
      }
      next = block;
    }
    return next;
  }

  private byte[] read(int first) {
    byte[] padded = new byte[paddedLength(lengthAt(first))];
    int at = 0;
    for (int block = first; block != NO_BLOCK; block = after(block)) {
      for (int word = 1; word < BLOCK_WORDS; word++, at += Long.BYTES) {
        Dictionary.WORDS.set(padded, at, blocks.get(startOf(block) + word));
      }
    }
    return padded;
  }

  private int takeBlock() {
    blocksInUse++;
    if (freeBlock == NO_BLOCK) {
      lastBlock = Math.incrementExact(lastBlock);
      return lastBlock;
    }
    int block = freeBlock;
    freeBlock = after(block);
    return block;
  }

  private int after(int block) {
    return (int) blocks.get(startOf(block));
  }

  private int lengthAt(int block) {
    return (int) (blocks.get(startOf(block)) >>> Integer.SIZE);
  }

  private static long startOf(int block) {
    return (long) block * BLOCK_WORDS;
  }

  private static int paddedLength(int length) {
    return Math.ceilDiv(length, TEXT_BYTES_A_BLOCK) * TEXT_BYTES_A_BLOCK;
  }
}
