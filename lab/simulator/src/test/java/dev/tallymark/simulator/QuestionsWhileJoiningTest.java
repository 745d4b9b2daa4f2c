package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.question.Ask;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A newcomer tells a question where its log ends, before its first closes are committed. */
class QuestionsWhileJoiningTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock)
      .stream damage(parcel: symbol, depot: symbol owner, at: time clock)
      """;
  private static final List<String> FOUNDERS = List.of("d000", "d001", "d002");

  private final QuestionFleet fleet = new QuestionFleet(1, SCHEMA, Map.of(), 2);

  @Test
  void aQuestionGoesAsFarAsTheTimeAtWhichItJoined() {
    fleet.play(new Fact("scan", "d000", 5, List.of("P", "d000", 5L)));
    fleet.closeAll(100, "d000", "d001", "d002");
    admitWithASlowDisk();

    Ask ask = ask("scan");

    assertThat(ask.through()).isEqualTo(100);
    assertThat(fleet.finish(ask)).containsExactly(List.of("o", "P"));
  }

  @Test
  void andToTheEndOfAStreamThatHadEnded() {
    fleet.play(new Fact("damage", "d000", 500, List.of("P", "d000", 500L)));
    fleet.closeAll(100, "d000", "d001", "d002");
    FOUNDERS.forEach(depot -> fleet.play(new Event.Close("damage", depot, Time.FOR_EVER)));
    fleet.world.run(5_000);
    admitWithASlowDisk();

    Ask ask = ask("damage");

    assertThat(ask.through()).isEqualTo(Time.FOR_EVER);
    assertThat(fleet.finish(ask)).containsExactly(List.of("o", "P"));
  }

  private void admitWithASlowDisk() {
    fleet.catalog.apply(new Change.AddSite("d003", SmallFleet.nodes("d003", 0), "hash"));
    fleet.world.run(5_000);
    fleet.startDepot("d003");
    fleet.member("d003-b").disk().setSyncMillis(2_000, 2_000);
    assertThat(fleet.world.runUntil(() -> fleet.member("d003-a").node().log().leads(), 60_000))
        .isTrue();
    assertThat(fleet.member("d003-a").node().log().length()).as("committed entries").isZero();
  }

  private Ask ask(String stream) {
    return fleet.start(
        ".decl o(p: symbol) .output o o(p) :- %s{parcel: p}.".formatted(stream),
        Optional.empty(),
        OptionalLong.empty());
  }
}
