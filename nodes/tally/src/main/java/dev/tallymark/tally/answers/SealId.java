package dev.tallymark.tally.answers;

import dev.tallymark.engine.Tuple;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * Names a seal by the need that it met, so that any tally node can find the evidence, and by its
 * answer's stamp, so that any can tell when it has expired.
 *
 * @param fleet the identity of the fleet that made it. The ids of earlier builds have none.
 */
record SealId(long program, Need need, long stamp, OptionalLong fleet) {
  /** A longer id is compressed. It names the same depots for each stream, and must fit a URL. */
  private static final int MAX_PLAIN_BYTES = 3_000;

  /** Stands in place of the program, whose numbers begin at 1. */
  private static final long COMPRESSED = 0;

  /** Anybody can make an id up, so what it unfolds to is bounded. */
  private static final int MAX_UNFOLDED_BYTES = 2 << 20;

  /** An answer that waited for nothing has none. */
  static Optional<String> of(long program, Tuple answer, long fleet) {
    return Optional.of(answer.need())
        .filter(need -> !need.parts().isEmpty())
        .map(need -> new SealId(program, need, answer.stamp(), OptionalLong.of(fleet)).encode());
  }

  String encode() {
    var out = new Out().natural(program);
    need.write(out);
    out.signed(stamp - latest(need));
    fleet.ifPresent(out::natural);
    return Token.of(
        out.size() <= MAX_PLAIN_BYTES
            ? out
            : new Out().natural(COMPRESSED).raw(compress(out.toBytes())));
  }

  static Optional<SealId> parse(String id) {
    return Token.parse(id, SealId::read);
  }

  private static SealId read(In in) {
    long program = in.natural();
    if (program != COMPRESSED) {
      return read(program, in);
    }
    var plain = new In(unfold(in.rest()));
    return read(plain.natural(), plain);
  }

  private static SealId read(long program, In in) {
    Need need = Need.read(in);
    long stamp = in.signed() + latest(need);
    return new SealId(
        program, need, stamp, in.hasMore() ? OptionalLong.of(in.natural()) : OptionalLong.empty());
  }

  private static byte[] compress(byte[] plain) {
    try (var packed = new DeflaterInputStream(new ByteArrayInputStream(plain))) {
      return packed.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] unfold(byte[] packed) {
    try (var plain = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      return plain.readNBytes(MAX_UNFOLDED_BYTES);
    } catch (IOException _) {
      throw new In.Malformed("the id is not compressed properly");
    }
  }

  /** Mostly the stamp itself, which then takes one byte. */
  private static long latest(Need need) {
    return need.parts().stream().mapToLong(Need.Part::through).max().orElse(0);
  }
}
