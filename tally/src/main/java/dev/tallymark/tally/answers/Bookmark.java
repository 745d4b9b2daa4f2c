package dev.tallymark.tally.answers;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;

/**
 * What a subscriber has: every answer stamped {@code through} or earlier, which any node can use,
 * and the first {@code position} of one answer log, which only the node that keeps that log can.
 *
 * @param fresh how many of those came since its last progress
 * @param ahead the digests of some more that it has, which are stamped {@code latest} or earlier
 */
record Bookmark(
    long program,
    long log,
    long position,
    long fresh,
    long through,
    List<Long> ahead,
    long latest) {
  String encode() {
    Out out =
        new Out().natural(program).fixed(log).natural(position).natural(fresh).signed(through);
    return Token.of(
        ahead.isEmpty() ? out : out.list(ahead, (digest, o) -> o.fixed(digest)).signed(latest));
  }

  static Optional<Bookmark> parse(String cursor) {
    return Token.parse(
        cursor,
        in ->
            new Bookmark(
                in.natural(),
                in.fixed(),
                in.natural(),
                in.natural(),
                in.signed(),
                in.hasMore() ? in.list(In::fixed) : List.of(),
                in.hasMore() ? in.signed() : Time.NEVER));
  }
}
