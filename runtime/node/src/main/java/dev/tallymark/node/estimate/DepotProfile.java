package dev.tallymark.node.estimate;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/**
 * What a depot tells the tally nodes about its size. No answer depends on it.
 *
 * @param roomBytes the memory that it has for the state of all programs
 * @param streams those that have facts
 */
public record DepotProfile(long roomBytes, List<StreamProfile> streams) {
  public void write(Out out) {
    out.fixed(roomBytes).list(streams, StreamProfile::write);
  }

  public static DepotProfile read(In in) {
    return new DepotProfile(in.fixed(), in.list(StreamProfile::read));
  }
}
