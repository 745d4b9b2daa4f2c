package dev.tallymark.server.host;

import dev.tallymark.node.Disk.Failure;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Decides whether a store that has failed is to be set aside. It may be the last copy, so one
 * report is never enough: the store is read again, and an error that has passed costs only a retry.
 */
final class StoreFailureCheck {
  /** A file that cannot be read for this long, on a disk that takes writes, has a bad sector. */
  static final long UNREADABLE_MILLIS = 90_000;

  /** Some damage passes every checksum, and shows only by being met again and again. */
  private static final int SAME_REPORTS = 3;

  private final Store.Place place;
  private final LongSupplier steadyMillis;
  private final Map<String, Integer> reports = new HashMap<>();
  private OptionalLong unreadableSince = OptionalLong.empty();

  private volatile BooleanSupplier otherCopiesFail = () -> false;

  StoreFailureCheck(Store.Place place, LongSupplier steadyMillis) {
    this.place = place;
    this.steadyMillis = steadyMillis;
  }

  void waitWhile(BooleanSupplier othersFail) {
    otherCopiesFail = othersFail;
  }

  /** Call it while the store is closed. It throws if it is too early to say. */
  boolean isDeserved(Failure reported) {
    OptionalLong since = unreadableSince;
    unreadableSince = OptionalLong.empty();
    boolean deserved =
        switch (place.examine()) {
          case DAMAGED -> true;
          case SOUND ->
              reported.kind() == Failure.Kind.CORRUPT
                  && reports.merge(String.valueOf(reported.getMessage()), 1, Integer::sum)
                      >= SAME_REPORTS;
          case UNREADABLE -> {
            long now = steadyMillis.getAsLong();
            if (now - since.orElse(now) < UNREADABLE_MILLIS) {
              unreadableSince = OptionalLong.of(since.orElse(now));
              throw new Failure(Failure.Kind.IO_ERROR, String.valueOf(reported.getMessage()));
            }
            if (otherCopiesFail.getAsBoolean()) {
              unreadableSince = OptionalLong.of(now);
              throw new Failure(Failure.Kind.IO_ERROR, String.valueOf(reported.getMessage()));
            }
            yield true;
          }
        };
    if (deserved) {
      reports.clear();
    }
    return deserved;
  }
}
