package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Pages;
import dev.tallymark.storage.Workers;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyWatchesTest {
  private final KeyWatches watches = new KeyWatches();
  private final long[] hashes = new SplittableRandom(1).longs(300).toArray();

  @Test
  void hundredsOfWatchesShareOneSearchAndEachHearsOfItsOwnKey() {
    List<KeyWatch> all =
        Stream.generate(() -> watches.open(96, 10, Pages.HEAP)).limit(hashes.length).toList();
    for (int i = 0; i < hashes.length; i++) {
      all.get(i).add(hashes[i]);
    }
    watches.hear(0, hashes.length, position -> hashes[(int) position], Workers.ALONE);

    assertThat(watches.searchesPerRow()).isOne();
    for (int i = 0; i < hashes.length; i++) {
      var heard = new ArrayList<Long>();
      all.get(i).takeRows(heard::add);
      assertThat(heard).containsExactly((long) i);
    }
  }

  @Test
  void watchesThatAreMadeAnewLeaveNothingBehind() {
    KeyWatch lasting = watches.open(96, 10, Pages.HEAP);
    for (int i = 0; i < 20_000; i++) {
      KeyWatch passing = watches.open(96, 10, Pages.HEAP);
      assertThat(passing.has(hashes[0])).isFalse();
      passing.add(hashes[0]);
      lasting.add(hashes[i % hashes.length]);
      watches.close(passing);
    }
    assertThat(LongStream.of(hashes).allMatch(lasting::has)).isTrue();
    assertThat(watches.searchesPerRow()).isOne();

    watches.close(lasting);
    assertThat(watches.searchesPerRow()).isZero();
  }
}
