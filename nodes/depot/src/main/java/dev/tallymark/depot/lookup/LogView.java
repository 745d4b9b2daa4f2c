package dev.tallymark.depot.lookup;

/** The committed part of a depot's log, as of one moment. */
public interface LogView {
  /** Is shown a fact where it lies. */
  @FunctionalInterface
  interface FactReader {
    void read(int stream, byte[] buffer, int from, int to);
  }

  /** The entries before this one have expired. */
  long start();

  long length();

  /** Of the log's name and the entries before a position, which is 0 or not before the start. */
  long digest(long position);

  /** About how many facts the log has ever had. */
  long facts();

  boolean hasAllSince(long since);

  /** Shows each fact of an entry, and returns their number. */
  int read(long position, FactReader reader);
}
