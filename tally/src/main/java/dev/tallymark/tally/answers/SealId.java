package dev.tallymark.tally.answers;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import java.util.Optional;

/**
 * Names a seal by the need that it met, so that any tally node can find the evidence, and by its
 * answer's stamp, so that any can tell when it has expired.
 */
record SealId(long program, Need need, long stamp) {
  String encode() {
    var out = new Out().natural(program);
    need.write(out);
    return Token.of(out.signed(stamp - latest(need)));
  }

  static Optional<SealId> parse(String id) {
    return Token.parse(id, SealId::read);
  }

  private static SealId read(In in) {
    long program = in.natural();
    Need need = Need.read(in);
    return new SealId(program, need, in.signed() + latest(need));
  }

  /** Mostly the stamp itself, which then takes one byte. */
  private static long latest(Need need) {
    return need.parts().stream().mapToLong(Need.Part::through).max().orElse(0);
  }
}
