package dev.tallymark.node.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.SiteDeadlines.Span;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiteDeadlinesTest {
  private static final int DUE = 4;

  @Test
  void factsThatWereNotSurveyedMayNameAnyTime() {
    SiteDeadlines known = step(0, 35);

    assertThat(known.latest(0, DUE, Time.NEVER, 10)).isEqualTo(35);
    assertThat(known.latest(0, DUE, Time.NEVER, 11)).isEqualTo(Time.FOR_EVER);
    assertThat(known.latest(2, DUE, Time.NEVER, 10)).isEqualTo(Time.FOR_EVER);
  }

  @Test
  void aWrongYearCountsOnlyForThoseWhoHaveReadItsFact() {
    SiteDeadlines known = SiteDeadlines.NONE;
    for (int i = 0; i < 100; i++) {
      known = known.and(step(i, i == 3 ? 900_000 : 10 * i + 35), 10L * (i - 16));
    }

    assertThat(known.latest(0, DUE, 40, 500)).isEqualTo(900_000);
    assertThat(known.latest(0, DUE, 41, 900)).isEqualTo(925);
    assertThat(known.spans()).hasSizeLessThan(20);
  }

  @Test
  void noMergeHidesADeadline() {
    var random = new SplittableRandom(1);
    long[] dues =
        IntStream.range(0, 300).mapToLong(i -> 9_000 - 20L * i + random.nextInt(50)).toArray();
    SiteDeadlines known = SiteDeadlines.NONE;
    for (int i = 0; i < dues.length; i++) {
      known = known.and(step(i, dues[i]), 10L * (i - 16)).and(known, Time.NEVER);
    }

    assertThat(known.spans()).hasSizeLessThanOrEqualTo(24);
    for (int i = 0; i < dues.length; i++) {
      assertThat(known.latest(0, DUE, 10L * i + 5, 10L * i + 5)).isGreaterThanOrEqualTo(dues[i]);
    }
  }

  @Test
  void theyAreReadAsTheyWereWritten() {
    var unknown = new Span(0, DUE, Time.NEVER, -5, Time.FOR_EVER);
    SiteDeadlines known = step(1, 35).and(new SiteDeadlines(List.of(), List.of(unknown)), 0);
    var out = new Out();
    known.write(out);

    assertThat(SiteDeadlines.read(new In(out.toBytes()))).isEqualTo(known);
  }

  /** Of the facts in one step of 10 ms. */
  private static SiteDeadlines step(int number, long latest) {
    long through = 10L * number + 10;
    return new SiteDeadlines(
        List.of(through), List.of(new Span(0, DUE, through - 10, through, latest)));
  }
}
