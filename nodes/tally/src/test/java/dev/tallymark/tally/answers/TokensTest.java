package dev.tallymark.tally.answers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokensTest {
  @Test
  void aSealThatNamesEveryDepotForManyStreamsFitsAUrl() {
    Depots all = Depots.named(IntStream.range(0, 1_000).mapToObj(i -> "depot-" + i).toList());
    Need need =
        Need.of(
            IntStream.range(0, 64)
                .mapToObj(stream -> new Need.Part(stream, 1_000 + stream, all))
                .toList());
    var id = new SealId(3, need, 2_000, OptionalLong.of(7));
    assertThat(id.encode().length()).isLessThan(30_000);
    assertThat(SealId.parse(id.encode())).hasValue(id);
  }

  @Test
  void theLongestCursorHasTheDocumentedLength() {
    long many = 30_000_000_000L;
    long late = Long.MAX_VALUE - 1;
    List<Long> ahead = Collections.nCopies(Ahead.MAX, -1L);
    List<Bookmark.Place> visited =
        IntStream.range(0, 100).mapToObj(log -> new Bookmark.Place(log, many, many)).toList();
    var fleet = OptionalLong.of(Long.MAX_VALUE);
    var earlier = new Bookmark(many, -1, many, many, late, ahead, late, fleet, visited);
    var next =
        new Bookmark(many, -2, many, many, late, ahead, late, fleet, earlier.placesOutside(-2));

    assertThat(next.encode().length()).isLessThanOrEqualTo(5_800);
  }

  @Test
  void theCursorOfAnEarlierBuildIsStillRead() {
    String cursor = Token.of(new Out().natural(3).fixed(9).natural(5).natural(1).signed(100));
    assertThat(Bookmark.parse(cursor))
        .hasValue(
            new Bookmark(3, 9, 5, 1, 100, List.of(), Time.NEVER, OptionalLong.empty(), List.of()));
  }
}
