package dev.tallymark.engine.arrange;

import dev.tallymark.storage.FileStore;

/** What the arrangements of one twin have in common. */
public final class ArrangementContext {
  final FileStore files;
  final ValueDictionary values;
  final ArrangementLimits limits;

  /** A manifest opens only under the seed that it was written with. */
  public ArrangementContext(FileStore files, long seed, ArrangementLimits limits) {
    this.files = files;
    this.limits = limits;
    values = new ValueDictionary(seed, SpillPages.NONE);
  }
}
