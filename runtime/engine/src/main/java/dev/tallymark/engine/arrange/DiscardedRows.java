package dev.tallymark.engine.arrange;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * What is left of an arrangement that nobody reads. Its keys have gone without being visited. Its
 * rows stay only until they have released their symbols, which other arrangements may share.
 */
public final class DiscardedRows {
  private final ValueDictionary values;
  private final int[] symbolFields;
  private final Deque<Segment> segments = new ArrayDeque<>();
  private int nextRow;
  private long heapBytes;

  /** The rows of the first segment before {@code firstRow} have released theirs. */
  DiscardedRows(ValueDictionary values, int[] symbolFields, int firstRow) {
    nextRow = firstRow;
    this.values = values;
    this.symbolFields = symbolFields;
  }

  void add(Segment segment) {
    segments.add(segment);
    heapBytes += segment.heapBytes();
  }

  public long heapBytes() {
    return heapBytes;
  }

  /** Lets go of a few rows, and says whether there were any. */
  public boolean releaseSome() {
    if (!(segments.peek() instanceof Segment oldest)) {
      return false;
    }
    int end =
        symbolFields.length == 0
            ? oldest.size()
            : Math.min(oldest.size(), nextRow + Arrangement.ROWS_PER_SLICE);
    for (int field : symbolFields) {
      for (int row = nextRow; row < end; row++) {
        values.release((int) oldest.get(row, field));
      }
    }
    nextRow = end;
    if (end == oldest.size()) {
      segments.remove().release(values.disk());
      heapBytes -= oldest.heapBytes();
      nextRow = 0;
    }
    return true;
  }

  /** Gives back its pages at once. Its symbols stay in the dictionary. */
  public void abandon() {
    segments.forEach(segment -> segment.release(values.disk()));
    segments.clear();
    heapBytes = 0;
  }
}
