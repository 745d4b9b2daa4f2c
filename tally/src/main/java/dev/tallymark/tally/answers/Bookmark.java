package dev.tallymark.tally.answers;

import dev.tallymark.seal.Out;
import java.util.Optional;

/**
 * What a subscriber has: every answer stamped {@code through} or earlier, which any node can use,
 * and the first {@code position} of one answer log, which only the node that keeps that log can.
 */
record Bookmark(long program, long log, long position, long through) {
  String encode() {
    return Token.of(new Out().natural(program).fixed(log).natural(position).signed(through));
  }

  static Optional<Bookmark> parse(String cursor) {
    return Token.parse(
        cursor, in -> new Bookmark(in.natural(), in.fixed(), in.natural(), in.signed()));
  }
}
