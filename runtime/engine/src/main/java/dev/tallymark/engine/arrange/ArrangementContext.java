package dev.tallymark.engine.arrange;

import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.Workers;
import java.util.ArrayList;
import java.util.List;

/** What the arrangements of one twin have in common. */
public final class ArrangementContext {
  final FileStore files;
  final Workers workers;
  final long seed;
  final ArrangementLimits limits;
  final HintRoom hintRoom;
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
    this.seed = seed;
    this.limits = limits;
  }

  /** For arrangements that use one core, and have the heap to themselves. */
  public ArrangementContext(FileStore files, long seed, ArrangementLimits limits) {
    this(files, Workers.ALONE, seed, limits, HintRoom.UNLIMITED);
  }

  long nextSerial() {
    return serials++;
  }
}
