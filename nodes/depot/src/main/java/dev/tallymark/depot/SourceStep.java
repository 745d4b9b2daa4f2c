package dev.tallymark.depot;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Map;

/**
 * What a source's append or close says about its offsets. Both maps are by partition.
 *
 * @param after the call is refused unless the log has at least these
 * @param reached the offsets that hold once the call's facts are in the log
 */
public record SourceStep(Map<String, SourceOffset> after, Map<String, SourceOffset> reached) {
  void write(Out out) {
    SourceState.ofOffsets(after).write(out);
    SourceState.ofOffsets(reached).write(out);
  }

  static SourceStep read(In in) {
    return new SourceStep(SourceState.read(in).offsets(), SourceState.read(in).offsets());
  }

  long weight() {
    return SourceState.ofOffsets(after).weight() + SourceState.ofOffsets(reached).weight();
  }
}
