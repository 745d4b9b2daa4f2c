package dev.tallymark.node.lookup;

import dev.tallymark.node.link.LogEnd;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/**
 * A depot's reply to a {@link LookupRound}. It is one message, so its tuples cannot be parted from
 * the closes that they follow from, and it needs no seal (I3).
 *
 * @param joiners the depots whose joining the log has announced before that end (I7)
 * @param outcomes in the order of the requests
 */
public record LookupReply(LogEnd end, List<String> joiners, List<LookupOutcome> outcomes) {
  public byte[] encode() {
    return new Out()
        .bytes(end.encode())
        .list(joiners, (depot, out) -> out.text(depot))
        .list(outcomes, LookupOutcome::write)
        .toBytes();
  }

  public static LookupReply decode(byte[] body) {
    var in = new In(body);
    return new LookupReply(
        LogEnd.decode(in.bytes()), in.list(In::text), in.list(LookupOutcome::read));
  }
}
