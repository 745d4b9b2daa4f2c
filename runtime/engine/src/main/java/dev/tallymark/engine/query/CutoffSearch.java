package dev.tallymark.engine.query;

import dev.tallymark.language.core.Type;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.OptionalLong;

/** Finds the last of a group's best few different values, in one reading. NaN has no place. */
final class CutoffSearch implements RankSearch {
  private final long places;
  private final Type type;

  /** Turns the order round, so that the best key is always the least. */
  private final long turn;

  private final LongArrayList best = new LongArrayList();

  CutoffSearch(long places, boolean greatestIsBest, Type type) {
    this.places = places;
    this.type = type;
    turn = greatestIsBest ? -1 : 0;
  }

  @Override
  public void reset() {
    best.clear();
  }

  @Override
  public void add(long value) {
    long key = RankSearch.ordered(value, type) ^ turn;
    if ((best.size() == places && key >= best.topLong())
        || (type == Type.FLOAT && Double.isNaN(Double.longBitsToDouble(value)))) {
      return;
    }
    int at = Arrays.binarySearch(best.elements(), 0, best.size(), key);
    if (at < 0) {
      best.add(~at, key);
      best.size((int) Math.min(places, best.size()));
    }
  }

  @Override
  public boolean wantsAnotherReading() {
    return false;
  }

  @Override
  public OptionalLong result() {
    return best.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(RankSearch.ordered(best.topLong() ^ turn, type));
  }
}
