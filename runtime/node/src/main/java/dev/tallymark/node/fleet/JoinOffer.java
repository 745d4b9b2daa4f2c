package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/**
 * A depot carries a newcomer's news at this time, but has closed too far ahead to admit it. No
 * answer that knows nothing of the newcomer relies on a later close (I7).
 *
 * @param streams until the newcomer is admitted, those that the carrier has ended. From then on,
 *     those that the newcomer begins closed so far, because only its sponsor has ended them
 */
public record JoinOffer(String carrier, long at, List<Integer> streams) {
  public void write(Out out) {
    out.text(carrier).signed(at).list(streams, (stream, o) -> o.natural(stream));
  }

  public static JoinOffer read(In in) {
    return new JoinOffer(in.text(), in.signed(), List.copyOf(in.list(In::index)));
  }
}
