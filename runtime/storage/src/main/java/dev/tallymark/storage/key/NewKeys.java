package dev.tallymark.storage.key;

import dev.tallymark.storage.block.Spans;
import java.util.List;

/**
 * The keys that some partitions have in consecutive pieces, sorted by the first bits of their
 * hashes and then by position. Searching in that order reads each run from its start to its end.
 */
public final class NewKeys {
  private static final int KEYS_PER_BIN = 4;

  final long[] ids;
  final long[] spans;
  final long[] positions;
  final long[] earlierStates;
  final byte[] texts;

  private final List<PieceKeys> pieces;
  private final int firstPartition;
  private final int endPartition;

  /** Where each key has gone, in the order of the pieces. */
  private final int[] places;

  public NewKeys(List<PieceKeys> pieces, long firstPosition, int firstPartition, int endPartition) {
    this.pieces = pieces;
    this.firstPartition = firstPartition;
    this.endPartition = endPartition;
    int size = count(firstPartition, endPartition);
    ids = new long[size];
    spans = new long[size];
    positions = new long[size];
    earlierStates = new long[size];
    places = new int[size];
    long firstId = (long) firstPartition << KeyIds.PARTITION_SHIFT;
    long range = (long) (endPartition - firstPartition) << KeyIds.PARTITION_SHIFT;
    int shift = Long.SIZE - Long.numberOfLeadingZeros(range / (1 + size / KEYS_PER_BIN));
    int[] bins = new int[(int) (range >>> shift) + 2];
    texts = new byte[countBins(bins, firstId, shift)];
    sort(bins, firstId, shift, firstPosition);
  }

  /** Leaves where each bin starts, and returns the length of all the texts. */
  private int countBins(int[] bins, long firstId, int shift) {
    int textBytes = 0;
    for (PieceKeys piece : pieces) {
      for (int i = piece.starts[firstPartition]; i < piece.starts[endPartition]; i++) {
        bins[(int) ((piece.ids[i] - firstId) >>> shift) + 1]++;
        textBytes += Spans.length(piece.spans[i]);
      }
    }
    for (int bin = 1; bin < bins.length; bin++) {
      bins[bin] += bins[bin - 1];
    }
    return textBytes;
  }

  private void sort(int[] bins, long firstId, int shift, long firstPosition) {
    long position = firstPosition;
    int taken = 0;
    int textAt = 0;
    for (PieceKeys piece : pieces) {
      for (int i = piece.starts[firstPartition]; i < piece.starts[endPartition]; i++) {
        int place = bins[(int) ((piece.ids[i] - firstId) >>> shift)]++;
        int length = Spans.length(piece.spans[i]);
        Spans.copy(piece.texts, Spans.start(piece.spans[i]), texts, textAt, length);
        ids[place] = piece.ids[i];
        spans[place] = Spans.of(textAt, length);
        positions[place] = position + piece.rows[i];
        places[taken++] = place;
        textAt += length;
      }
      position += piece.size();
    }
  }

  /** Once the keys have been added, tells the pieces their ids and earlier states. */
  public void report() {
    int taken = 0;
    for (PieceKeys piece : pieces) {
      for (int i = piece.starts[firstPartition]; i < piece.starts[endPartition]; i++) {
        piece.ids[i] = ids[places[taken]];
        piece.earlierStates[i] = earlierStates[places[taken++]];
      }
    }
  }

  int size() {
    return ids.length;
  }

  int countIn(int partition) {
    return firstPartition <= partition && partition < endPartition
        ? count(partition, partition + 1)
        : 0;
  }

  private int count(int from, int to) {
    int count = 0;
    for (PieceKeys piece : pieces) {
      count += piece.starts[to] - piece.starts[from];
    }
    return count;
  }
}
