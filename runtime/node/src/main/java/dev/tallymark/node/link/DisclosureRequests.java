package dev.tallymark.node.link;

import dev.tallymark.engine.token.Token;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.OptionalLong;

/**
 * What one part of a tally node asks a depot to disclose. With no requests, it asks only whether
 * the depot is able to.
 *
 * @param asker a twin, or the node's own thread, which goes by the name of a lane's answers
 * @param fingerprint of the key that the tokens were made with, if the catalog records it
 */
public record DisclosureRequests(
    LaneShard asker, OptionalLong fingerprint, List<Request> requests) {
  /**
   * @param origin and {@code run} are the program's first id and its present one
   * @param author who is charged: the program's, or the person who asks about it
   */
  public record Request(
      long id, String program, long origin, long run, String author, List<Token> tokens) {
    private void write(Out out) {
      out.fixed(id).text(program).natural(origin).natural(run).text(author);
      out.list(tokens, (token, o) -> o.bytes(token.bytes()));
    }

    private static Request read(In in) {
      return new Request(
          in.fixed(),
          in.text(),
          in.natural(),
          in.natural(),
          in.text(),
          in.list(_ -> new Token(in.bytes())));
    }
  }

  public byte[] encode() {
    Out out = asker.write(new Out()).flag(fingerprint.isPresent());
    fingerprint.ifPresent(out::fixed);
    return out.list(requests, Request::write).toBytes();
  }

  /** Reads only who asks. */
  public static boolean isForAlerts(byte[] body) {
    return LaneShard.read(new In(body)).isCriticalTwin();
  }

  public static DisclosureRequests decode(byte[] body) {
    var in = new In(body);
    return new DisclosureRequests(
        LaneShard.read(in),
        in.flag() ? OptionalLong.of(in.fixed()) : OptionalLong.empty(),
        in.list(Request::read));
  }
}
