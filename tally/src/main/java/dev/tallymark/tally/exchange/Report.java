package dev.tallymark.tally.exchange;

import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/**
 * What a twin states to the answers.
 *
 * @param version of the catalog that the twin follows
 * @param current whether it has worked through the logs of all the depots that it can hear
 */
public record Report(
    long version, boolean current, List<Progress> progress, List<Suspended> suspended) {

  /** It has sent every answer of its shard that has a derivation stamped this time or earlier. */
  public record Progress(long program, long through) {}

  public byte[] encode() {
    return new Out()
        .natural(version)
        .flag(current)
        .list(progress, (p, out) -> out.natural(p.program).signed(p.through))
        .list(suspended, Suspended::write)
        .toBytes();
  }

  public static Report read(In in) {
    return new Report(
        in.natural(),
        in.flag(),
        in.list(_ -> new Progress(in.natural(), in.signed())),
        in.list(Suspended::read));
  }
}
