package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyWatchesTest {
  private final KeyWatches watches = new KeyWatches();
  private final long[] hashes = new SplittableRandom(1).longs(300).toArray();

  @Test
  void hundredsOfWatchesFormAFewGroupsAndEachHearsOfItsOwnKey() {
    List<KeyWatch> all = Stream.generate(() -> watches.open(96, 10)).limit(hashes.length).toList();
    for (int i = 0; i < hashes.length; i++) {
      all.get(i).add(hashes[i]);
    }
    for (int i = 0; i < hashes.length; i++) {
      watches.hear(new long[] {hashes[i]}, new long[] {i}, 1);
    }

    assertThat(watches.groups()).isLessThanOrEqualTo(4);
    for (int i = 0; i < hashes.length; i++) {
      var heard = new ArrayList<Long>();
      all.get(i).takeRows(heard::add);
      assertThat(heard).containsExactly((long) i);
    }
  }

  @Test
  void watchesThatAreMadeAnewLeaveNoGroupsBehind() {
    KeyWatch lasting = watches.open(96, 10);
    for (int i = 0; i < 1_000; i++) {
      watches.close(watches.open(96, 10));
    }
    assertThat(watches.groups()).isOne();

    watches.close(lasting);
    assertThat(watches.groups()).isZero();
  }
}
