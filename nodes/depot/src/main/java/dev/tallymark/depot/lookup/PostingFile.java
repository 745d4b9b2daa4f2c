package dev.tallymark.depot.lookup;

import dev.tallymark.seal.In;
import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.block.BlockBuilder;
import dev.tallymark.storage.block.BlockFile;
import dev.tallymark.storage.block.PackedLongs;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The {@link Postings} of a stretch of the log, sorted, in a mapped file. A fingerprint's leading
 * bits choose a bucket of about one cache line, and are not stored again.
 */
final class PostingFile {
  /** The index is derived data, so a file of any other version is built again. */
  private static final int VERSION = 1;

  private static final int FINGERPRINT_BITS = Integer.SIZE - 1;
  private static final int POSTINGS_A_BUCKET = 16;

  final StoredFile file;
  final long first;
  final long end;

  /** Of the log up to its end, so that no file passes for that of another history. */
  final long digest;

  private final int storedBits;
  private final int distanceBits;
  private final PackedLongs bucketStarts;
  private final PackedLongs postings;

  PostingFile(FileStore folder, StoredFile file) {
    this.file = file;
    Block block = BlockFile.open(folder, file).getFirst();
    var header = new In(block.header());
    if (header.natural() != VERSION) {
      throw new DamagedFile(file, "has an unknown version");
    }
    first = header.natural();
    end = header.natural();
    digest = header.fixed();
    storedBits = header.index();
    distanceBits = bitsOf(end - first);
    bucketStarts = new PackedLongs(block, header);
    postings = new PackedLongs(block, header);
  }

  /** It takes the array over. The file is not synced. */
  static PostingFile write(FileStore folder, long first, long end, long digest, long[] sorted) {
    int storedBits = FINGERPRINT_BITS - bitsOf(sorted.length / POSTINGS_A_BUCKET);
    int distanceBits = bitsOf(end - first);
    long[] starts = new long[(1 << (FINGERPRINT_BITS - storedBits)) + 1];
    for (int i = 0; i < sorted.length; i++) {
      int fingerprint = Postings.fingerprintOf(sorted[i]);
      starts[(fingerprint >>> storedBits) + 1]++;
      sorted[i] = least(fingerprint, storedBits, distanceBits) | Postings.distanceOf(sorted[i]);
    }
    for (int bucket = 1; bucket < starts.length; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    var block = new BlockBuilder(5 * sorted.length);
    block.header().natural(VERSION).natural(first).natural(end).fixed(digest).natural(storedBits);
    PackedLongs.write(block, starts, 0, starts.length);
    PackedLongs.write(block, sorted, 0, sorted.length);
    try (var writer = new BlockFile(folder)) {
      writer.add(block.finish());
      return new PostingFile(folder, writer.finish());
    }
  }

  /** Adds the positions with this fingerprint. */
  void find(int fingerprint, LongSet positions) {
    int bucket = fingerprint >>> storedBits;
    int to = (int) bucketStarts.get(bucket + 1);
    long low = least(fingerprint, storedBits, distanceBits);
    long high = low + (1L << distanceBits) - 1;
    for (int at = postings.find((int) bucketStarts.get(bucket), to, low, high);
        at < to;
        at = postings.find(at + 1, to, low, high)) {
      positions.add(first + postings.get(at) - low);
    }
  }

  private static long least(int fingerprint, int storedBits, int distanceBits) {
    return (fingerprint & ((1L << storedBits) - 1)) << distanceBits;
  }

  private static int bitsOf(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }
}
