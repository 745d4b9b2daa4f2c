package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Planned;
import org.junit.jupiter.api.Test;

class StreamedAnswersTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema", ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)"))
          .orElseThrow();
  private static final String SILENT =
      """
      .decl silent(parcel: symbol, at: time)
      silent(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 5 }.
      """;

  @Test
  void aJoinAnswersAtOnce() {
    assertThat(
            streams(
                """
                .decl twice(parcel: symbol) .output twice
                twice(p) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t < u, u <= t + 5.
                """))
        .isTrue();
  }

  @Test
  void aNegationWaitsForCloses() {
    assertThat(streams(SILENT + ".output silent")).isFalse();
  }

  @Test
  void aNewRowMayMeetWhatWasDecidedLongAgo() {
    assertThat(
            streams(
                SILENT
                    + """
                    .decl found(parcel: symbol) .output found
                    found(p) :- silent(p, t), scan{parcel: p, at: u}, t < u, u <= t + 500.
                    """))
        .isTrue();
  }

  private static boolean streams(String rules) {
    var program = new Deployment(1, "p", rules, 0);
    return StreamedAnswers.canFollowFromRows(
        Planned.of(program, SmallFleet.genesis(SCHEMA, 1, 0, 1, 2)).plan());
  }
}
