package dev.tallymark.tally.answers;

import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import java.util.Optional;

/** Names a seal by the need that it met, so that any tally node can find the evidence. */
record SealId(long program, Need need) {
  String encode() {
    var out = new Out().natural(program);
    need.write(out);
    return Token.of(out);
  }

  static Optional<SealId> parse(String id) {
    return Token.parse(id, in -> new SealId(in.natural(), Need.read(in)));
  }
}
