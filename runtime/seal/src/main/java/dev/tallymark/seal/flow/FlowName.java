package dev.tallymark.seal.flow;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * Names one flow: one sender incarnation to one receiver incarnation (I3). Each side's half is
 * fresh and random, so neither a restart, an old disk nor a repeated opening can bring a name back.
 */
public record FlowName(long receiverHalf, long senderHalf) {
  void write(Out out) {
    out.fixed(receiverHalf).fixed(senderHalf);
  }

  static FlowName read(In in) {
    return new FlowName(in.fixed(), in.fixed());
  }
}
