package dev.tallymark.tally.answers;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;

/**
 * What a borrower says that one of its logs has, so that a lender can leave that out. It is to a
 * copy what a {@link Bookmark} is to a subscriber.
 *
 * @param through it has had every answer that a progress through this time covers
 * @param prefixes of its log, the longest first
 * @param intact see {@link LogContents}
 * @param differencesDone the last version whose {@link StateDifferences} it has worked out
 */
record LogClaim(long through, List<Prefix> prefixes, int intact, int differencesDone) {
  /** So many rows at the start of a log, and the {@linkplain AnswerLog#sumOfFirst sum} of them. */
  record Prefix(long length, long sum) {}

  static final LogClaim NOTHING = new LogClaim(Time.NEVER, List.of(new Prefix(0, 0)), 0, 0);

  static LogClaim of(AnswerLog log) {
    return new LogClaim(
        Math.min(log.progress(), log.firstOverrunAfter(log.intact())),
        log.prefixes(),
        log.intact(),
        log.differences().done());
  }

  /** After a write-off, two logs with one progress may have different answers. */
  LogClaim withoutProgress() {
    return new LogClaim(Time.NEVER, prefixes, intact, differencesDone);
  }

  long length() {
    return prefixes.getFirst().length;
  }

  /** The lender may know of a change that has cut off rows, before the borrower does. */
  long throughFor(AnswerLog lent) {
    return Math.min(through, lent.firstOverrunAfter(intact));
  }

  /** The borrower has had all of the lender's rows before this position. */
  long startIn(AnswerLog lent) {
    return prefixes.stream()
        .filter(prefix -> lent.beginsWith(prefix.length, prefix.sum))
        .mapToLong(Prefix::length)
        .findFirst()
        .orElse(0);
  }

  /** Whether the lender may have erased rows that the borrower has not had. */
  boolean missesExpiryOf(AnswerLog lent) {
    return throughFor(lent) < lent.expiredThrough();
  }

  /** Those stand for expired rows, and for the tuples that a new version of a state has kept. */
  boolean needsTombstonesOf(AnswerLog lent) {
    return missesExpiryOf(lent) || lent.differences().hasVersionAfter(differencesDone);
  }

  void write(Out out) {
    out.signed(through)
        .list(prefixes, (prefix, o) -> o.natural(prefix.length).fixed(prefix.sum))
        .natural(intact)
        .natural(differencesDone);
  }

  static LogClaim read(In in) {
    return new LogClaim(
        in.signed(), in.list(_ -> new Prefix(in.natural(), in.fixed())), in.index(), in.index());
  }
}
