package dev.tallymark.engine.store;

import dev.tallymark.seal.Need;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts needs together for one place in a rule. It remembers the last result as a {@link
 * NeedPattern}, since the next row's needs mostly differ from the last one's by one shift in time.
 */
public final class NeedUnion {
  /** Times and distances up to this can be added, and keep their order. */
  private static final long FAR = 1L << 61;

  private @Nullable NeedPattern first;
  private @Nullable NeedPattern second;
  private long distance;

  // Null unless the last needs were near. The result's time is counted from the first need's.
  private @Nullable NeedPattern result;
  private long offset;

  /** As {@link Need#and}. */
  public Need of(Need one, Need other) {
    return one.parts().isEmpty() || other.parts().isEmpty()
        ? one.and(other)
        : of(one.parts(), other.parts());
  }

  /** As {@link Need#of}. */
  public Need of(List<Need.Part> parts) {
    return parts.size() < 2 ? new Need(List.copyOf(parts)) : of(parts, List.of());
  }

  private Need of(List<Need.Part> one, List<Need.Part> other) {
    long time = NeedPattern.timeOf(one);
    long apart = other.isEmpty() ? 0 : NeedPattern.timeOf(other) - time;
    NeedPattern ofOne = NeedPattern.of(one, first);
    NeedPattern ofOther = other.isEmpty() ? null : NeedPattern.of(other, second);
    if (result != null
        && ofOne == first
        && ofOther == second
        && apart == distance
        && isNear(time)) {
      return result.at(time + offset);
    }
    Need both = other.isEmpty() ? Need.of(one) : new Need(one).and(new Need(other));
    first = ofOne;
    second = ofOther;
    distance = apart;
    if (!areNear(one) || !areNear(other)) {
      result = null;
      return both;
    }
    result = NeedPattern.of(both.parts(), result);
    offset = NeedPattern.timeOf(both.parts()) - time;
    return result.at(time + offset);
  }

  private static boolean areNear(List<Need.Part> parts) {
    for (Need.Part part : parts) {
      if (!isNear(part.through())) {
        return false;
      }
    }
    return true;
  }

  private static boolean isNear(long time) {
    return -FAR <= time && time <= FAR;
  }
}
