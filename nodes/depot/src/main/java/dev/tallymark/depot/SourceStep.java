package dev.tallymark.depot;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Map;

/**
 * What a source's append or close says about its offsets. The maps are by partition.
 *
 * @param after the call is refused unless the log has at least these
 * @param before the call is refused if the log has any of these, as when a standby was there first
 * @param reached the offsets that hold once the call's facts are in the log
 * @param claims those that a close speaks for. If it names any, it is bound by all others.
 */
public record SourceStep(
    Map<String, SourceOffset> after,
    Map<String, SourceOffset> before,
    Map<String, SourceOffset> reached,
    List<String> claims) {
  public SourceStep(Map<String, SourceOffset> after, Map<String, SourceOffset> reached) {
    this(after, Map.of(), reached, List.of());
  }

  public static SourceStep ofClose(Map<String, SourceOffset> after, List<String> claims) {
    return new SourceStep(after, Map.of(), Map.of(), claims);
  }

  void write(Out out) {
    SourceState.ofOffsets(after).write(out);
    SourceState.ofOffsets(before).write(out);
    SourceState.ofOffsets(reached).write(out);
    out.list(claims, (name, o) -> o.text(name));
  }

  static SourceStep read(In in) {
    return new SourceStep(
        SourceState.read(in).offsets(),
        SourceState.read(in).offsets(),
        SourceState.read(in).offsets(),
        in.list(In::text));
  }

  long weight() {
    return SourceState.ofOffsets(after).weight()
        + SourceState.ofOffsets(before).weight()
        + SourceState.ofOffsets(reached).weight();
  }
}
