package dev.tallymark.tally.exchange;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * What a receiver has on its disk of one shard's outboxes.
 *
 * @param opening the receiver's half of the name of its flow from that sender
 */
public record Receipt(long opening, Trail saved) {
  Out write(Out out) {
    return saved.write(out.fixed(opening));
  }

  public static Receipt read(In in) {
    return new Receipt(in.fixed(), Trail.read(in));
  }
}
