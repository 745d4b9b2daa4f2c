package dev.tallymark.engine.store;

import dev.tallymark.seal.Need;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a need, with their times counted from the first one's. The rows of a table mostly
 * have one pattern, as a day and a day and six hours after a scan. A need that was made from it
 * remembers that, so it is stored or joined with another without a look at its parts.
 */
public final class NeedPattern {
  /** The parts at a time, which are made only if somebody reads them. */
  private static final class Shifted extends AbstractList<Need.Part> implements RandomAccess {
    final NeedPattern pattern;
    final long time;

    Shifted(NeedPattern pattern, long time) {
      this.pattern = pattern;
      this.time = time;
    }

    @Override
    public Need.Part get(int index) {
      return shifted(pattern.parts.get(index), time);
    }

    @Override
    public int size() {
      return pattern.parts.size();
    }
  }

  private final List<Need.Part> parts;

  private NeedPattern(List<Need.Part> parts) {
    this.parts = parts;
  }

  /** That of one or more parts. It is {@code likely} itself if that fits. */
  public static NeedPattern of(List<Need.Part> parts, @Nullable NeedPattern likely) {
    if (parts instanceof Shifted made) {
      return made.pattern;
    }
    if (likely != null && likely.fits(parts)) {
      return likely;
    }
    var relative = new Need.Part[parts.size()];
    for (int i = 0; i < relative.length; i++) {
      relative[i] = shifted(parts.get(i), -timeOf(parts));
    }
    return new NeedPattern(List.of(relative));
  }

  /** The time at which their pattern gives these parts. */
  public static long timeOf(List<Need.Part> parts) {
    return parts instanceof Shifted made ? made.time : parts.getFirst().through();
  }

  /** The same parts but for their times, which can be read without making any. */
  static List<Need.Part> withAnyTimes(List<Need.Part> parts) {
    return parts instanceof Shifted made ? made.pattern.parts : parts;
  }

  public Need at(long time) {
    return new Need(new Shifted(this, time));
  }

  List<Need.Part> parts() {
    return parts;
  }

  private boolean fits(List<Need.Part> others) {
    boolean same = others.size() == parts.size();
    for (int i = 0; same && i < parts.size(); i++) {
      Need.Part other = others.get(i);
      same =
          other.stream() == parts.get(i).stream()
              && other.through() - others.getFirst().through() == parts.get(i).through()
              && other.depots().equals(parts.get(i).depots());
    }
    return same;
  }

  /** A time may wrap around, and does so again when it is shifted back. */
  private static Need.Part shifted(Need.Part part, long millis) {
    return new Need.Part(part.stream(), part.through() + millis, part.depots());
  }
}
