package dev.tallymark.storage.key;

import dev.tallymark.seal.In;
import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.block.BlockBuilder;
import dev.tallymark.storage.block.BlockImage;
import dev.tallymark.storage.block.PackedLongs;
import dev.tallymark.storage.block.PackedTexts;
import dev.tallymark.storage.block.Spans;

/**
 * The keys of one range of ids in a file, in order. The range is divided into buckets of a few
 * keys, and only the bits of an id that its bucket does not tell are stored.
 *
 * <p>A block of a small run also has a Bloom filter, which is copied to the heap. Most searches
 * pass several such runs, and the filter spares each of them two cache misses.
 */
final class KeyBlock implements KeyTable {
  private static final int LEAST_KEYS_PER_BUCKET = 4;
  private static final int KEYS_PER_FILTER_WORD = 6;

  private final long firstId;
  private final int tagBits;
  private final PackedLongs bucketStarts;
  private final PackedLongs tags;
  private final PackedLongs states;
  private final PackedTexts texts;
  private final int rangeBits;
  private final long[] filter;

  KeyBlock(Block block) {
    var header = new In(block.header());
    firstId = header.natural();
    tagBits = header.index();
    bucketStarts = new PackedLongs(block, header);
    tags = new PackedLongs(block, header);
    states = new PackedLongs(block, header);
    texts = new PackedTexts(block, header);
    rangeBits = header.index();
    var stored = new PackedLongs(block, header);
    filter = new long[stored.size()];
    stored.read(0, filter.length, filter, 0);
  }

  /** The range has two to the power of {@code rangeBits} ids. */
  static BlockImage pack(KeyEntries keys, long firstId, int rangeBits, boolean isFiltered) {
    int buckets = Integer.highestOneBit(Math.max(1, keys.size / LEAST_KEYS_PER_BUCKET));
    int tagBits = rangeBits - Integer.numberOfTrailingZeros(buckets);
    long[] starts = new long[buckets + 1];
    long[] tags = new long[keys.size];
    for (int i = 0; i < keys.size; i++) {
      starts[(int) ((keys.ids[i] - firstId) >>> tagBits) + 1]++;
      tags[i] = keys.ids[i] & ((1L << tagBits) - 1);
    }
    for (int bucket = 1; bucket <= buckets; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    var block = new BlockBuilder(keys.size * 28);
    block.header().natural(firstId).natural(tagBits);
    PackedLongs.write(block, starts, 0, starts.length);
    PackedLongs.write(block, tags, 0, keys.size);
    PackedLongs.write(block, keys.states, 0, keys.size);
    PackedTexts.write(block, keys.texts, keys.spans, keys.size);
    long[] filter = isFiltered ? filterOf(keys, firstId, rangeBits) : new long[] {-1};
    block.header().natural(rangeBits);
    PackedLongs.write(block, filter, 0, filter.length);
    return block.finish();
  }

  private static long[] filterOf(KeyEntries keys, long firstId, int rangeBits) {
    long[] filter = new long[1 + keys.size / KEYS_PER_FILTER_WORD];
    for (int i = 0; i < keys.size; i++) {
      filter[(int) ((keys.ids[i] - firstId) * filter.length >>> rangeBits)] |= bitsOf(keys.ids[i]);
    }
    return filter;
  }

  /** A shift uses only the low six bits of its distance. */
  private static long bitsOf(long id) {
    long mixed = KeyIds.firstOf(id) * 0x9E3779B97F4A7C15L >>> 40;
    return 1L << mixed | 1L << (mixed >>> 6) | 1L << (mixed >>> 12) | 1L << (mixed >>> 18);
  }

  /** Whether it may have a key with this one's hash. */
  boolean mayHave(long id) {
    return (~filter[(int) ((id - firstId) * filter.length >>> rangeBits)] & bitsOf(id)) == 0;
  }

  int size() {
    return tags.size();
  }

  @Override
  public long bucket(long id) {
    return bucketStarts.span(bucketOf(id));
  }

  @Override
  public int find(int from, int to, long low, long high) {
    long mask = (1L << tagBits) - 1;
    int place = tags.find(from, to, low & mask, high & mask);
    return place < to ? place : ABSENT;
  }

  @Override
  public int ordinal(int place) {
    return (int) tags.get(place) & KeyIds.LAST_ORDINAL;
  }

  @Override
  public long state(int place) {
    return states.get(place);
  }

  @Override
  public int textLength(int place) {
    return texts.length(place);
  }

  @Override
  public void readText(int place, int length, byte[] into, int at) {
    texts.read(place, length, into, at);
  }

  @Override
  public void copyRange(long from, long to, KeyEntries into) {
    int firstBucket = bucketOf(from);
    long[] starts = new long[bucketOf(to - 1) - firstBucket + 2];
    bucketStarts.read(firstBucket, firstBucket + starts.length, starts, 0);
    int first = (int) starts[0];
    int end = (int) starts[starts.length - 1];
    int at = into.size;
    int textAt = into.extend(end - first, texts.length(first, end));
    tags.read(first, end, into.ids, at);
    states.read(first, end, into.states, at);
    texts.read(first, end, into.texts, textAt, into.spans, at);
    int[] bucketsBegun = new int[end - first + 1];
    for (int i = 1; i < starts.length; i++) {
      bucketsBegun[(int) starts[i] - first]++;
    }
    long bucket = firstBucket;
    for (int i = 0; i < end - first; i++) {
      bucket += bucketsBegun[i];
      into.ids[at + i] += firstId + (bucket << tagBits);
    }
  }

  @Override
  public long touchBucket(long id) {
    return bucketStarts.touch(bucketOf(id));
  }

  @Override
  public long touchIds(long bucket) {
    return tags.touch(Math.min(Spans.start(bucket), size() - 1));
  }

  @Override
  public long touchState(int place) {
    return states.touch(place);
  }

  @Override
  public long touchText(int place) {
    return texts.touch(place);
  }

  private int bucketOf(long id) {
    return (int) ((id - firstId) >>> tagBits);
  }
}
