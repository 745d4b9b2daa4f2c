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
 * @param trail the source's own text by which it recognizes those records, or an empty one
 */
public record SourceOffset(String topicId, long epoch, long offset, long mark, String trail) {
  public SourceOffset(String topicId, long epoch, long offset, long mark) {
    this(topicId, epoch, offset, mark, "");
  }

  SourceOffset withTrail(String other) {
    return new SourceOffset(topicId, epoch, offset, mark, other);
  }

  /** Whether it is further than another, or gives that a trail. */
  boolean addsTo(SourceOffset other) {
    return !other.covers(this) || (!trail.isEmpty() && withTrail("").equals(other));
  }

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

  /** All but the trail, for which {@link SourceState} has a field of its own. */
  void write(Out out) {
    out.text(topicId).signed(epoch).natural(offset).signed(mark);
  }

  static SourceOffset read(In in) {
    return new SourceOffset(in.text(), in.signed(), in.natural(), in.signed());
  }
}
