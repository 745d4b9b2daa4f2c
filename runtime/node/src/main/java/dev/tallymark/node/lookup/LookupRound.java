package dev.tallymark.node.lookup;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.OptionalLong;

/**
 * The lookups that a tally node sends to every depot in one message.
 *
 * @param schemaDigests and {@code keyFingerprint} are what their plans and tokens must agree with
 * @param maxBytes that one depot may derive for one of them
 */
public record LookupRound(
    long name,
    List<Long> schemaDigests,
    OptionalLong keyFingerprint,
    int maxBytes,
    List<LookupRequest> requests) {

  public byte[] encode() {
    Out out = new Out().fixed(name).list(schemaDigests, (digest, o) -> o.fixed(digest));
    out.flag(keyFingerprint.isPresent());
    keyFingerprint.ifPresent(out::fixed);
    return out.natural(maxBytes).list(requests, LookupRequest::write).toBytes();
  }

  public static LookupRound decode(byte[] body) {
    var in = new In(body);
    return new LookupRound(
        in.fixed(),
        in.list(In::fixed),
        in.flag() ? OptionalLong.of(in.fixed()) : OptionalLong.empty(),
        in.index(),
        in.list(LookupRequest::read));
  }
}
