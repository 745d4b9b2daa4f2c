package dev.tallymark.tally.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LivesTest {
  // The twin wrote beyond 10 in its first life, went back to 10, and later back to 7.
  private final Lives lives =
      Lives.decode(
          Lives.decode(null)
              .then(new Place(1, 0))
              .then(new Place(2, 10))
              .then(new Place(3, 7))
              .encode());

  @Test
  void aPositionOfThisLifeCountsInFull() {
    assertThat(lives.resume(new Place(3, 50))).isEqualTo(50);
  }

  @Test
  void aPositionOfAnEarlierLifeCountsUpToWhereAnyLaterOneTookOver() {
    assertThat(lives.resume(new Place(1, 15))).isEqualTo(7);
    assertThat(lives.resume(new Place(1, 5))).isEqualTo(5);
  }

  @Test
  void aPositionOfAnUnknownLifeCountsForNothing() {
    assertThat(lives.resume(new Place(99, 5))).isZero();
  }
}
