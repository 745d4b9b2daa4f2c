package dev.tallymark.depot;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;

/**
 * How far a source has read one partition: the log has the facts of all records before the offset.
 *
 * @param topicId offsets of two topics of one name cannot be compared
 * @param epoch of the leader that wrote the last of those records, or -1 if that is unknown
 * @param mark the latest time through which those records have declared the partition complete, or
 *     {@link Time#NEVER}
 */
public record SourceOffset(String topicId, long epoch, long offset, long mark) {
  /**
   * Whether it is at least as far as another. The epoch counts first, because a broker that has
   * lost the end of a partition gives those offsets out again, under a higher epoch. An unknown
   * epoch, as after an operator's reset, is not an earlier one: the offset alone counts.
   */
  boolean covers(SourceOffset other) {
    return topicId.equals(other.topicId)
        && (other.epoch < 0 || epoch == other.epoch ? offset >= other.offset : epoch > other.epoch);
  }

  /** Whether the record just before another offset is among those before this one. */
  boolean hasPassed(SourceOffset other) {
    return offset >= other.offset && covers(other);
  }

  void write(Out out) {
    out.text(topicId).signed(epoch).natural(offset).signed(mark);
  }

  static SourceOffset read(In in) {
    return new SourceOffset(in.text(), in.signed(), in.natural(), in.signed());
  }
}
