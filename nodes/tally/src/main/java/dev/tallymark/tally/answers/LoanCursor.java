package dev.tallymark.tally.answers;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;

/**
 * Where a copy of answers goes on. In a log, from {@code position} up to {@code end}; elsewhere,
 * after {@code key}.
 *
 * @param progress what the log's answers up to {@code end} amount to, with {@code intact}
 */
record LoanCursor(
    Part part, long origin, long position, long end, long progress, int intact, byte[] key) {
  /** In their order. Those from {@code PARKED} to {@code TOMBSTONES} come once for each log. */
  enum Part {
    PLACES,
    EVIDENCE,
    /** The answers that wait. */
    PARKED,
    /** The log as it is stored. */
    BLOCKS,
    /** Or else only those of its answers that the borrower's progress does not cover. */
    UNCOVERED,
    /** The insertions that its states still have. */
    CENSUS,
    TOMBSTONES,
    END
  }

  static final byte[] START = new byte[0];

  static LoanCursor at(Part part, byte[] key) {
    return new LoanCursor(part, 0, 0, 0, Time.NEVER, 0, key);
  }

  static LoanCursor atLog(long origin) {
    return new LoanCursor(Part.PARKED, origin, 0, 0, Time.NEVER, 0, START);
  }

  LoanCursor inSameLog(Part next, long from, byte[] after) {
    return new LoanCursor(next, origin, from, end, progress, intact, after);
  }

  Out write(Out out) {
    return out.octet(part.ordinal())
        .natural(origin)
        .natural(position)
        .natural(end)
        .signed(progress)
        .natural(intact)
        .bytes(key);
  }

  static LoanCursor read(In in) {
    return new LoanCursor(
        in.constant(Part.values()),
        in.natural(),
        in.natural(),
        in.natural(),
        in.signed(),
        in.index(),
        in.bytes());
  }
}
