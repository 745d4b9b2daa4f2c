package dev.tallymark.depot.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Need;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepeatsTest {
  private static final Tuple LEG = new Tuple(new byte[] {1}, 5, Need.NOTHING);

  private Repeats.Reading reading = new Repeats.Reading(0);

  @Test
  void aTupleGoesWithTheFirstEntryThatGivesItOnly() {
    Repeats repeats = sending("bucket(t, 1d)");
    reading = new Repeats.Reading(3);
    assertThat(repeats.isNews(reading, LEG, 0)).isTrue();
    assertThat(repeats.isNews(reading, LEG, 0)).isFalse();
    reading = new Repeats.Reading(4);
    assertThat(repeats.isNews(reading, LEG, 0)).isFalse();
  }

  @Test
  void aTwinThatIsBehindOrStartsAgainGetsItToo() {
    Repeats repeats = sending("bucket(t, 1d)");
    for (long position : new long[] {3, 3, 1}) {
      reading = new Repeats.Reading(position);
      assertThat(repeats.isNews(reading, LEG, 0)).isTrue();
    }
  }

  @Test
  void itForgetsRatherThanGrows() {
    Repeats repeats = sending("bucket(t, 1d)");
    for (long i = 0; i < 10_000; i++) {
      repeats.isNews(reading, new Tuple(Values.encode(List.of(i)), 5, Need.NOTHING), 0);
    }
    reading = new Repeats.Reading(1);
    assertThat(repeats.isNews(reading, new Tuple(Values.encode(List.of(0L)), 5, Need.NOTHING), 0))
        .isTrue();
  }

  @Test
  void tuplesWithTheirTimeAreNotExamined() {
    Repeats repeats = sending("t");
    assertThat(repeats.isNews(reading, LEG, 0)).isTrue();
    assertThat(repeats.isNews(reading, LEG, 0)).isTrue();
  }

  @Test
  void aCopyFromBeforeAReadersSinceDoesNotStandInForALaterOne() {
    Repeats repeats = sending("bucket(t, 1d)");
    assertThat(repeats.isNews(reading, LEG, 7)).isTrue();
    assertThat(repeats.isNews(reading, new Tuple(LEG.values(), 4, Need.NOTHING), 7)).isFalse();
    assertThat(repeats.isNews(reading, new Tuple(LEG.values(), 7, Need.NOTHING), 7)).isTrue();
    assertThat(repeats.isNews(reading, new Tuple(LEG.values(), 9, Need.NOTHING), 7)).isFalse();
  }

  private static Repeats sending(String time) {
    Schema schema =
        Language.schema(new Source("schema", ".stream s(depot: symbol owner, at: time clock)"))
            .orElseThrow();
    var program = new Source("p", ".decl r(at: time) .output r r(" + time + ") :- s(_, t).");
    return new Repeats(
        Compiler.compile(schema, program, new Layout.Fleet(1)).orElseThrow().stages().getFirst(),
        new Repeats.Room());
  }
}
