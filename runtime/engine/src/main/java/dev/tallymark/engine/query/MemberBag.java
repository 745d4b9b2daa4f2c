package dev.tallymark.engine.query;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Type;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;

/** The values in a window that members enter and leave, for a fold whose parts do not add up. */
sealed interface MemberBag {
  /** A value that is in a bag. */
  interface Held {
    void takeOut();
  }

  /** Takes the value of one binding of the window's body. */
  Held add(long[] binding);

  OptionalLong result();

  long bytes();

  /** Counts the different values. */
  final class Distinct implements MemberBag {
    private static final int VALUE_BYTES = 128;

    private final class Value implements Held {
      final ByteBuffer name;
      int members;

      Value(ByteBuffer name) {
        this.name = name;
        bytes += VALUE_BYTES + name.capacity();
      }

      @Override
      public void takeOut() {
        if (--members == 0) {
          values.remove(name);
          bytes -= VALUE_BYTES + name.capacity();
        }
      }
    }

    private final Function<long[], ByteBuffer> nameOf;
    private final Type resultType;
    private final Map<ByteBuffer, Value> values = new HashMap<>();
    private long bytes;

    Distinct(Function<long[], ByteBuffer> nameOf, Type resultType) {
      this.nameOf = nameOf;
      this.resultType = resultType;
    }

    @Override
    public Held add(long[] binding) {
      Value value = values.computeIfAbsent(nameOf.apply(binding), Value::new);
      value.members++;
      return value;
    }

    @Override
    public OptionalLong result() {
      long count = values.size();
      return OptionalLong.of(resultType == Type.FLOAT ? Values.bits((double) count) : count);
    }

    @Override
    public long bytes() {
      return bytes;
    }
  }

  /** Finds the last of the best few different values, as a {@link CutoffSearch} does. */
  final class Cutoff implements MemberBag {
    private static final int HELD_BYTES = 24;
    private static final int VALUE_BYTES = 40;

    private final long places;
    private final Type type;
    private final long turn;

    /** How often each value occurs, with the best first. */
    private final Long2IntAVLTreeMap members = new Long2IntAVLTreeMap();

    private long count;

    Cutoff(Literal.Aggregate aggregate) {
      places = RankSearch.markOf(aggregate);
      type = aggregate.target().orElseThrow().type();
      turn = aggregate.fold() == Literal.Fold.TOP ? -1 : 0;
    }

    @Override
    public Held add(long[] binding) {
      long value = binding[binding.length - 1];
      if (type == Type.FLOAT && Double.isNaN(Double.longBitsToDouble(value))) {
        return () -> {};
      }
      long key = RankSearch.ordered(value, type) ^ turn;
      change(key, 1);
      return () -> change(key, -1);
    }

    private void change(long key, int by) {
      count += by;
      if (members.addTo(key, by) + by == 0) {
        members.remove(key);
      }
    }

    @Override
    public OptionalLong result() {
      if (members.isEmpty()) {
        return OptionalLong.empty();
      }
      LongIterator keys = members.keySet().iterator();
      keys.skip((int) Math.min(places, members.size()) - 1);
      return OptionalLong.of(RankSearch.ordered(keys.nextLong() ^ turn, type));
    }

    @Override
    public long bytes() {
      return HELD_BYTES * count + (long) VALUE_BYTES * members.size();
    }
  }

  /** Keeps the values up to a percentile apart from the greater ones. */
  final class Ranked implements MemberBag {
    private static final int HELD_BYTES = 24;
    private static final int VALUE_BYTES = 40;

    private final long percentile;
    private final Type type;

    // How often each value occurs, by its key. No key is in both.
    private final Long2IntAVLTreeMap lower = new Long2IntAVLTreeMap();
    private final Long2IntAVLTreeMap upper = new Long2IntAVLTreeMap();
    private long inLower;
    private long count;

    Ranked(long percentile, Type type) {
      this.percentile = percentile;
      this.type = type;
    }

    @Override
    public Held add(long[] binding) {
      long key = RankSearch.ordered(binding[binding.length - 1], type);
      change(key, 1);
      return () -> change(key, -1);
    }

    private void change(long key, int by) {
      boolean isLower = !lower.isEmpty() && key <= lower.lastLongKey();
      Long2IntAVLTreeMap side = isLower ? lower : upper;
      if (side.addTo(key, by) + by == 0) {
        side.remove(key);
      }
      inLower += isLower ? by : 0;
      count += by;
      // Here and not for the result, so that each member's step pays for about one move.
      long rank = count == 0 ? 0 : PercentileSearch.rankOf(percentile, count);
      while (inLower < rank) {
        inLower += move(upper.firstLongKey(), upper, lower);
      }
      while (!lower.isEmpty() && inLower - lower.get(lower.lastLongKey()) >= rank) {
        inLower -= move(lower.lastLongKey(), lower, upper);
      }
    }

    private static int move(long key, Long2IntAVLTreeMap from, Long2IntAVLTreeMap to) {
      int members = from.remove(key);
      to.put(key, members);
      return members;
    }

    @Override
    public OptionalLong result() {
      return count == 0
          ? OptionalLong.empty()
          : OptionalLong.of(RankSearch.ordered(lower.lastLongKey(), type));
    }

    @Override
    public long bytes() {
      return HELD_BYTES * count + (long) VALUE_BYTES * (lower.size() + upper.size());
    }
  }
}
