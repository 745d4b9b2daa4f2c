package dev.tallymark.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class YoungCollectionsTest {
  private static final int CAPACITY = 6 << 20;

  private long used;
  private int collections;
  private int collectionsDuringWork;

  private final YoungCollections.Eden eden =
      new YoungCollections.Eden() {
        @Override
        public long freeBytes() {
          return CAPACITY - used;
        }

        @Override
        public long capacityBytes() {
          return CAPACITY;
        }

        @Override
        public long collections() {
          return collections;
        }

        @Override
        public void allocate(int bytes) {
          if (used + bytes > CAPACITY) {
            used = 0;
            collections++;
          }
          used += bytes;
        }
      };

  @Test
  void aQuietNodeCollectsOnlyBetweenClosesAndHardlyMoreOften() {
    work(1_000, CAPACITY / 20);
    assertThat(collectionsDuringWork).isZero();
    assertThat(collections).isBetween(49, 56);
  }

  @Test
  void aBusyNodeIsLeftAlone() {
    work(1_000, CAPACITY / 2);
    assertThat(collections).isEqualTo(collectionsDuringWork);
  }

  private void work(int seconds, int bytesPerSecond) {
    var young = new YoungCollections(eden);
    var random = new SplittableRandom(1);
    for (int done = 0, next = 1; done < seconds; done += next, next = young.look(next)) {
      int before = collections;
      for (int second = 0; second < next; second++) {
        eden.allocate(random.nextInt(bytesPerSecond * 3 / 4, bytesPerSecond * 5 / 4));
      }
      collectionsDuringWork += collections - before;
    }
  }
}
