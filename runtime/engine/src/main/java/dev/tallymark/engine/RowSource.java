package dev.tallymark.engine;

import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table that are kept outside the engine, which searches them in place. It may be
 * ahead of the engine's cuts, but never behind them, and it may have a row more than once.
 */
public interface RowSource {
  /** One search at a time. It stays valid while rows come and go. */
  interface Search {
    /** Starts on the rows with this key whose clocks lie from one time through another. */
    void start(byte[] key, long from, long through);

    /** The same with every key. Only where the source {@linkplain #mayBeListed allows} it. */
    void startOnAll(long from, long through);

    /**
     * The next row in the form of {@link Values}, or null after the last. It is empty if the search
     * has only passed over others so far.
     */
    byte @Nullable [] next();

    /** How many rows it has looked at, in all its searches. */
    long steps();
  }

  /** As a stream of late facts mostly is. */
  boolean isEmpty();

  int keyColumn();

  int clockColumn();

  /** Whether a plan may read it with no key, as one that lists a reference does. */
  boolean mayBeListed();

  /** Rises whenever rows of its reference may have been purged. */
  long purges();

  /** Rises whenever rows may have come or gone. */
  long changes();

  /**
   * Each call of the result gives a clock that no row is before which has come since the last call.
   * It is the greatest {@code long} if none has.
   */
  LongSupplier watch();

  /** No row has an earlier clock. */
  long leastClock();

  long greatestClock();

  Search newSearch();

  /** Prepares the searches for these keys. Only a hint. The keys must not be changed. */
  default void prefetch(List<byte[]> keys) {}
}
