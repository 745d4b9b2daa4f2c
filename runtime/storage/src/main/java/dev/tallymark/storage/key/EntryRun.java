package dev.tallymark.storage.key;

import static dev.tallymark.storage.key.EntryArray.FIELDS;

import dev.tallymark.seal.In;
import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.block.BlockBuilder;
import dev.tallymark.storage.block.BlockImage;
import dev.tallymark.storage.block.PackedLongs;
import dev.tallymark.storage.key.ClockIndex.Entry;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Entries in a file. A block has an array for each field. */
final class EntryRun implements SortedEntries {
  /** By block and field. No block is empty. */
  private final PackedLongs[][] blocks;

  /** By block, how many entries come before it. One more is the number of all. */
  private final long[] starts;

  EntryRun(List<Block> stored) {
    blocks =
        stored.stream()
            .map(EntryRun::fieldsOf)
            .filter(fields -> fields[0].size() > 0)
            .toArray(PackedLongs[][]::new);
    starts = new long[blocks.length + 1];
    for (int i = 0; i < blocks.length; i++) {
      starts[i + 1] = starts[i] + blocks[i][0].size();
    }
  }

  private static PackedLongs[] fieldsOf(Block block) {
    var header = new In(block.header());
    return Stream.generate(() -> new PackedLongs(block, header))
        .limit(FIELDS)
        .toArray(PackedLongs[]::new);
  }

  static BlockImage pack(EntryArray entries) {
    int size = (int) entries.size();
    var block = new BlockBuilder(size * Long.BYTES);
    for (int field = 0; field < FIELDS; field++) {
      PackedLongs.write(block, entries.column(field), 0, size);
    }
    return block.finish();
  }

  @Override
  public long size() {
    return starts[blocks.length];
  }

  @Override
  public Entry get(long index) {
    int block = blockOf(index);
    int at = (int) (index - starts[block]);
    return new Entry(blocks[block][0].get(at), blocks[block][1].get(at), blocks[block][2].get(at));
  }

  @Override
  public EntryArray slice(long from, long to) {
    long[] values = new long[Math.toIntExact(to - from)];
    long[] words = new long[FIELDS * values.length];
    for (int field = 0; field < FIELDS; field++) {
      for (long index = from; index < to; index = starts[blockOf(index) + 1]) {
        int block = blockOf(index);
        int end = (int) (Math.min(to, starts[block + 1]) - starts[block]);
        blocks[block][field].read((int) (index - starts[block]), end, values, (int) (index - from));
      }
      for (int i = 0; i < values.length; i++) {
        words[FIELDS * i + field] = values[i];
      }
    }
    return new EntryArray(words);
  }

  private int blockOf(long index) {
    int found = Arrays.binarySearch(starts, index);
    return found < 0 ? ~found - 1 : found;
  }
}
