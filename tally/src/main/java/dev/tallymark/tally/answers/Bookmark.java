package dev.tallymark.tally.answers;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a subscriber has: every answer stamped {@code through} or earlier, which any node can use,
 * and the first {@code position} of one answer log, which the node that keeps that log can, and any
 * whose log begins with the same rows.
 *
 * @param fresh how many of those came since its last progress
 * @param ahead the digests of some more that it has, which are stamped {@code latest} or earlier
 * @param fleet the identity of the fleet that made it. The cursors of earlier builds have none.
 * @param sum of those first rows, as {@link AnswerLog#sumOfFirst} gives it
 */
record Bookmark(
    long program,
    long log,
    long position,
    long fresh,
    long through,
    List<Long> ahead,
    long latest,
    OptionalLong fleet,
    long sum) {
  Bookmark(
      long program,
      long log,
      long position,
      long fresh,
      long through,
      List<Long> ahead,
      long latest,
      OptionalLong fleet) {
    this(program, log, position, fresh, through, ahead, latest, fleet, AnswerLog.NO_SUM);
  }

  /** Whether the subscriber has the first {@code position} answers of this log. */
  boolean isPlaceIn(AnswerLog here) {
    return position <= here.length()
        && (log == here.name() || (sum != AnswerLog.NO_SUM && sum == here.sumOfFirst(position)));
  }

  String encode() {
    Out out =
        new Out().natural(program).fixed(log).natural(position).natural(fresh).signed(through);
    out.list(ahead, (digest, o) -> o.fixed(digest)).signed(ahead.isEmpty() ? 0 : latest);
    fleet.ifPresent(identity -> out.natural(identity).fixed(sum));
    return Token.of(out);
  }

  static Optional<Bookmark> parse(String cursor) {
    return Token.parse(cursor, Bookmark::read);
  }

  private static Bookmark read(In in) {
    long program = in.natural();
    long log = in.fixed();
    long position = in.natural();
    long fresh = in.natural();
    long through = in.signed();
    List<Long> ahead = in.hasMore() ? in.list(In::fixed) : List.of();
    long latest = in.hasMore() ? in.signed() : Time.NEVER;
    return new Bookmark(
        program,
        log,
        position,
        fresh,
        through,
        ahead,
        ahead.isEmpty() ? Time.NEVER : latest,
        in.hasMore() ? OptionalLong.of(in.natural()) : OptionalLong.empty(),
        in.hasMore() ? in.fixed() : AnswerLog.NO_SUM);
  }
}
