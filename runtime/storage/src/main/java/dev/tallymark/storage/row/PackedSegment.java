package dev.tallymark.storage.row;

import static java.util.Objects.requireNonNull;

import dev.tallymark.seal.In;
import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.block.BlockBuilder;
import dev.tallymark.storage.block.BlockImage;
import dev.tallymark.storage.block.PackedLongs;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A segment in a block of a file. */
final class PackedSegment implements Segment {
  private final Block block;
  private final long start;
  private final int size;
  private final long earliest;
  private final long latest;
  private final PackedLongs[] columns;

  /** Where a column has one, it holds places in the dictionary, and not words. */
  private final @Nullable ColumnDictionary[] dictionaries;

  PackedSegment(Block block) {
    this.block = block;
    var header = new In(block.header());
    start = header.natural();
    size = header.index();
    earliest = header.signed();
    latest = header.signed();
    columns = new PackedLongs[header.index()];
    dictionaries = new ColumnDictionary[columns.length];
    for (int column = 0; column < columns.length; column++) {
      dictionaries[column] = header.flag() ? new ColumnDictionary(block, header) : null;
      columns[column] = new PackedLongs(block, header);
    }
  }

  /** Packs the segment's rows from this one on. */
  static BlockImage pack(BufferedSegment rows, int first, List<ColumnKind> kinds, long seed) {
    int size = rows.size() - first;
    var block = new BlockBuilder(size * kinds.size() * 3);
    block.header().natural(rows.start() + first).natural(size);
    block.header().signed(rows.earliest()).signed(rows.latest()).natural(kinds.size());
    long[] codes = new long[size];
    for (int column = 0; column < kinds.size(); column++) {
      var dictionary = new DictionaryBuilder(seed, codes);
      boolean isListed = dictionary.list(rows, first, column, kinds.get(column));
      block.header().flag(isListed);
      if (isListed) {
        PackedLongs.write(block, dictionary.write(block), 0, size);
      } else {
        PackedLongs.write(block, rows.words(column), first, rows.size());
      }
    }
    return block.finish();
  }

  /** By row, its word, or its code if the column has a {@link #dictionaryOf dictionary}. */
  PackedLongs stored(int column) {
    return columns[column];
  }

  @Nullable ColumnDictionary dictionaryOf(int column) {
    return dictionaries[column];
  }

  BlockImage copy() {
    return block.copy();
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public long earliest() {
    return earliest;
  }

  @Override
  public long latest() {
    return latest;
  }

  @Override
  public long get(int row, int column) {
    long stored = columns[column].get(row);
    return dictionaries[column] instanceof ColumnDictionary listed
        ? listed.word((int) stored)
        : stored;
  }

  @Override
  public long touch(int row, int column) {
    return columns[column].touch(row);
  }

  @Override
  public void gather(int column, long[] rows, int count) {
    columns[column].gather(rows, count);
    if (dictionaries[column] instanceof ColumnDictionary listed) {
      listed.translate(rows, count);
    }
  }

  @Override
  public byte[] text(int row, int column) {
    return requireNonNull(dictionaries[column]).text((int) columns[column].get(row));
  }

  @Override
  public boolean mayHaveHashes(int column) {
    return dictionaries[column] instanceof ColumnDictionary listed && listed.hasHashes();
  }

  @Override
  public int distinctWords(int column) {
    return dictionaries[column] instanceof ColumnDictionary listed ? listed.size() : 0;
  }

  @Override
  public void markAny(int column, LongSet wanted, int from, int to, BitSet marks) {
    if (dictionaries[column] instanceof ColumnDictionary listed) {
      listed.markAny(columns[column], wanted, from, to, marks);
    } else {
      columns[column].mark(from, to, wanted::contains, marks);
    }
  }

  @Override
  public void read(int column, int from, int to, long[] into) {
    columns[column].read(from, to, into, 0);
    if (dictionaries[column] instanceof ColumnDictionary listed) {
      listed.translate(into, to - from);
    }
  }

  @Override
  public long leastFrom(int from, int column) {
    long[] words = new long[size - from];
    read(column, from, size, words);
    return LongStream.of(words).min().orElse(Long.MAX_VALUE);
  }
}
