package dev.tallymark.bench.play;

import dev.tallymark.bench.traffic.Fact;
import java.util.List;

/** Is told what scanners send and what depots reply, by many threads at once. */
public interface Witness {
  /** They are durable. */
  void acked(List<Fact> facts);

  /** They were late, and are not stored. */
  default void refused(List<Fact> facts) {}

  /** A close of all streams is about to be sent for the first time. */
  default void closing(String depot, long through) {}
}
