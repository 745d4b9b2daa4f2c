package dev.tallymark.tally.share;

/** Memory and disk that one reader answers for, of what it shares with others. */
public record Share(long onHeap, long onDisk) {
  public static final Share NONE = new Share(0, 0);

  public Share plus(Share other) {
    return new Share(onHeap + other.onHeap, onDisk + other.onDisk);
  }

  Share among(long readers) {
    return new Share(onHeap / readers, onDisk / readers);
  }
}
