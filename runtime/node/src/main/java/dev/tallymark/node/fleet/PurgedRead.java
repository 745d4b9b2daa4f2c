package dev.tallymark.node.fleet;

import dev.tallymark.seal.Time;
import java.time.Instant;
import java.util.Optional;

/**
 * A read of a reference as of a time through which its replaced rows may have been purged. Every
 * new run passes this check, since it would find another row, or none (I8).
 *
 * @param firstRead see {@code LookBack.firstRead}
 */
public record PurgedRead(long firstRead, long through) {
  public static Optional<PurgedRead> of(Fleet fleet, long firstRead) {
    Retention retention = fleet.retention();
    return retention.hasRowsAsOf(firstRead)
        ? Optional.empty()
        : Optional.of(new PurgedRead(firstRead, retention.purgedThrough()));
  }

  /** What follows "It " or "This program " in a refusal. */
  public String describe() {
    return "reads a reference as of %s, and the rows that were replaced or deleted up to %s are purged"
        .formatted(
            firstRead == Time.NEVER
                ? "a time that its rules do not bound from below"
                : Instant.ofEpochMilli(firstRead),
            Instant.ofEpochMilli(through));
  }
}
