package dev.tallymark.storage.key;

import dev.tallymark.seal.In;
import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.block.Block;

/** The keys of one range of ids in a file, each at a <i>place</i>, in the order of their ids. */
sealed interface KeyBlock permits RecordBlock, ColumnBlock {
  int ABSENT = -1;

  static KeyBlock open(Block block) {
    var header = new In(block.header());
    long versionOrFirstId = header.natural();
    if (versionOrFirstId == RecordBlock.VERSION) {
      return new RecordBlock(block, header);
    }
    if (versionOrFirstId != KeyIds.firstOf(versionOrFirstId)) {
      throw new DamagedFile(block.file(), "has an unknown version");
    }
    return new ColumnBlock(block, versionOrFirstId, header);
  }

  int size();

  /** Where a search for the keys with this id's hash begins, or {@link #ABSENT} if it has none. */
  int locate(long id);

  /**
   * Reads the id and the state at a place, in a search for the hash of an id. False if neither this
   * key nor a later one has that hash.
   */
  boolean read(int place, long id, StoredKey into);

  /** Reads the stem of the key that was read last. */
  void readStem(int place, StoredKey key);

  /** Adds at least the keys from one id up to another. */
  void copyRange(long from, long to, KeyEntries into, StoredKey scratch);

  /** Where in the file {@link #locate} reads. */
  long directoryOffsetOf(long id);

  /** Where in the file {@link #read} reads. */
  long offsetOf(int place);
}
