package dev.tallymark.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NeedUnionTest {
  private static final List<Depots> DEPOTS =
      List.of(Depots.ALL, Depots.named(List.of("a")), Depots.named(List.of("a", "b")));
  private static final long[] TIMES = {0, 3, 7, 1_000, -50, 1L << 61, Time.FOR_EVER - 4};

  /** Each seed draws parts that come again and again, at other times and distances. */
  @Test
  void whatItRemembersChangesNoResult() {
    var ofParts = new NeedUnion();
    var ofNeeds = new NeedUnion();
    var random = new SplittableRandom(1);
    for (int round = 0; round < 20_000; round++) {
      long time = TIMES[random.nextInt(TIMES.length)];
      List<Need.Part> some = parts(round / 8, time);
      Need other = Need.of(parts(~(round / 16), time + random.nextInt(2)));

      Need one = ofParts.of(some);
      assertThat(one).isEqualTo(Need.of(some)).hasSameHashCodeAs(Need.of(some));
      assertThat(ofNeeds.of(one, other)).isEqualTo(Need.of(some).and(other));
    }
  }

  /** The latest of them wrap around. */
  private static List<Need.Part> parts(long seed, long time) {
    var random = new SplittableRandom(seed);
    return Stream.generate(
            () ->
                new Need.Part(
                    random.nextInt(3), time + 2 * random.nextInt(5), DEPOTS.get(random.nextInt(3))))
        .filter(part -> part.through() != Time.NEVER)
        .limit(random.nextInt(5))
        .toList();
  }
}
