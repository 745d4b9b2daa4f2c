package dev.tallymark.engine.arrange;

import dev.tallymark.storage.TableLimits;

/**
 * The sizes that arrangements work with. They affect time and memory, and never a result. Tests
 * shrink them, so that a few rows take the paths that millions take.
 *
 * @param segmentBits a segment has up to two to this power rows
 * @param hotKeyRows a key that has had this many rows gets an index by time. At most 255.
 * @param batchRows how many rows the batch operators take at once
 * @param probeSteps how many rows of a key they look at, before they leave the key to the engine
 * @param rowsPerPartialCut a program that is far behind decides after this many rows, at the
 *     latest. A {@link KeyCache} holds as many.
 * @param pieceBytes rows are written to disk in pieces of about this size
 * @param watchedKeys while the engine holds no more tuples, only rows with their keys are sifted
 */
public record ArrangementLimits(
    int segmentBits,
    int hotKeyRows,
    int batchRows,
    int probeSteps,
    int rowsPerPartialCut,
    int pieceBytes,
    int watchedKeys) {
  public static final ArrangementLimits DEFAULT =
      new ArrangementLimits(15, 128, 256, 32, 4_096, 256 << 10, 1 << 21);

  /** A batch of rows that are copied to the heap ends once it has so much. */
  int batchBytes() {
    return 4 * pieceBytes;
  }

  TableLimits table() {
    return new TableLimits(segmentBits, hotKeyRows);
  }
}
