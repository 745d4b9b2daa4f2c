package dev.tallymark.depot.disclose;

/**
 * What has left a depot for one account.
 *
 * @param values blinded values that it disclosed
 * @param tuples and {@code bytes}: all that it sent to the twins, before compression
 */
public record LedgerTotals(long values, long tuples, long bytes) {
  public LedgerTotals plus(LedgerTotals other) {
    return new LedgerTotals(values + other.values, tuples + other.tuples, bytes + other.bytes);
  }
}
