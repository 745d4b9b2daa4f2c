package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/** What a depot says to some {@link DisclosureRequests}. With no replies, it says that it can. */
public record DisclosureReplies(LaneShard asker, List<Reply> replies) {
  public sealed interface Reply {
    long request();
  }

  /** The values are in the order of the request's tokens, and the depot has counted them. */
  public record Values(long request, List<byte[]> values) implements Reply {}

  /** The request would pass one of the operator's caps, so nothing was disclosed. */
  public record Refusal(long request, String reason) implements Reply {}

  /** The depot is drawing on a cap, and will reply once the catalog has. */
  public record Deferral(long request) implements Reply {}

  public byte[] encode() {
    return asker.write(new Out()).list(replies, DisclosureReplies::write).toBytes();
  }

  public static DisclosureReplies decode(byte[] body) {
    var in = new In(body);
    return new DisclosureReplies(LaneShard.read(in), in.list(DisclosureReplies::read));
  }

  private static void write(Reply reply, Out out) {
    out.fixed(reply.request());
    switch (reply) {
      case Values disclosed -> out.octet(0).list(disclosed.values, (value, o) -> o.bytes(value));
      case Refusal refusal -> out.octet(1).text(refusal.reason);
      case Deferral _ -> out.octet(2);
    }
  }

  private static Reply read(In in) {
    long request = in.fixed();
    return switch (in.octet()) {
      case 0 -> new Values(request, in.list(In::bytes));
      case 1 -> new Refusal(request, in.text());
      case 2 -> new Deferral(request);
      default -> throw new In.Malformed("not a reply about disclosure");
    };
  }
}
