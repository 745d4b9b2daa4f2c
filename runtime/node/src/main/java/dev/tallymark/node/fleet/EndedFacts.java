package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/** The streams that a depot has closed for ever. None has a fact after {@code latest}. */
public record EndedFacts(List<Integer> streams, long latest) {
  public void write(Out out) {
    out.list(streams, (stream, o) -> o.natural(stream)).signed(latest);
  }

  public static EndedFacts read(In in) {
    return new EndedFacts(List.copyOf(in.list(In::index)), in.signed());
  }
}
