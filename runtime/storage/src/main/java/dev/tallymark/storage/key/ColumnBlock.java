package dev.tallymark.storage.key;

import dev.tallymark.seal.In;
import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.block.PackedLongs;
import dev.tallymark.storage.block.PackedTexts;
import dev.tallymark.storage.block.Spans;

/**
 * Keys as store format 6 wrote them, which are read until a merge replaces them. The range of ids
 * is divided into buckets, and a key's tag has the bits of its id that its bucket does not tell.
 */
final class ColumnBlock implements KeyBlock {
  private final long firstId;
  private final int tagBits;
  private final PackedLongs bucketStarts;
  private final PackedLongs tags;
  private final PackedLongs states;
  private final PackedTexts stems;

  ColumnBlock(Block block, long firstId, In header) {
    this.firstId = firstId;
    tagBits = header.index();
    bucketStarts = new PackedLongs(block, header);
    tags = new PackedLongs(block, header);
    states = new PackedLongs(block, header);
    stems = new PackedTexts(block, header);
  }

  @Override
  public int size() {
    return tags.size();
  }

  @Override
  public int locate(long id) {
    long bucket = bucketStarts.span(bucketOf(id));
    long tag = KeyIds.firstOf(id) - firstIdOf(bucketOf(id));
    int place = tags.find(Spans.start(bucket), Spans.end(bucket), tag, tag + KeyIds.LAST_ORDINAL);
    return place < Spans.end(bucket) ? place : ABSENT;
  }

  @Override
  public boolean read(int place, long id, StoredKey into) {
    if (place >= bucketStarts.get(bucketOf(id) + 1)) {
      return false;
    }
    into.id = firstIdOf(bucketOf(id)) + tags.get(place);
    into.state = states.get(place);
    return into.id <= (id | KeyIds.LAST_ORDINAL);
  }

  @Override
  public void readStem(int place, StoredKey key) {
    key.resizeStem(stems.length(place));
    stems.read(place, key.stemLength, key.stem, 0);
  }

  @Override
  public void copyRange(long from, long to, KeyEntries into, StoredKey scratch) {
    for (int bucket = bucketOf(from); bucket <= bucketOf(to - 1); bucket++) {
      long places = bucketStarts.span(bucket);
      for (int place = Spans.start(places); place < Spans.end(places); place++) {
        readStem(place, scratch);
        long id = firstIdOf(bucket) + tags.get(place);
        into.add(id, states.get(place), scratch.stem, scratch.stemSpan());
      }
    }
  }

  @Override
  public long directoryOffsetOf(long id) {
    return bucketStarts.fileOffsetOf(bucketOf(id));
  }

  @Override
  public long offsetOf(int place) {
    return states.fileOffsetOf(place);
  }

  private int bucketOf(long id) {
    return (int) ((id - firstId) >>> tagBits);
  }

  private long firstIdOf(long bucket) {
    return firstId + (bucket << tagBits);
  }
}
