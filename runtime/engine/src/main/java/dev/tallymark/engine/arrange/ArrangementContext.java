package dev.tallymark.engine.arrange;

import dev.tallymark.seal.Invariant;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.Workers;
import dev.tallymark.storage.key.KeyHash;
import java.util.ArrayList;
import java.util.List;

/** What the arrangements of one twin have in common. */
public final class ArrangementContext {
  final FileStore files;
  final Workers workers;
  final ArrangementLimits limits;
  final HintRoom hintRoom;
  private KeyHash keyHash;
  private long serials;

  /** Those that further programs may share. It is its own lock. */
  final List<RecentKeys> recentKeys = new ArrayList<>();

  /** How often any of them has gained rows. */
  long appends;

  /** The seed hashes keys. A manifest opens only under the seed that it was written with. */
  public ArrangementContext(
      FileStore files, Workers workers, long seed, ArrangementLimits limits, HintRoom hintRoom) {
    this.hintRoom = hintRoom;
    this.files = files;
    this.workers = workers;
    keyHash = new KeyHash(seed);
    this.limits = limits;
  }

  /** For arrangements that use one core, and have the heap to themselves. */
  public ArrangementContext(FileStore files, long seed, ArrangementLimits limits) {
    this(files, Workers.ALONE, seed, limits, HintRoom.UNLIMITED);
  }

  /** Rows of more bytes are appended in parts. */
  public long batchBytes() {
    return limits.table().batchBytes(workers.count());
  }

  KeyHash keyHash() {
    return keyHash;
  }

  /** Returns a new arrangement's number. If the first has an older hash, the others take that. */
  long admit(KeyHash hash) {
    if (serials == 0) {
      keyHash = new KeyHash(keyHash.seed(), hash.isInvertible());
    }
    Invariant.check(hash.equals(keyHash), "the arrangements of a twin hash keys alike");
    return serials++;
  }
}
