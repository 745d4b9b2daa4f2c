package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.question.Ask;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream is added after a depot's last close, so that depot's log does not mention it. */
class QuestionsOfAddedStreamsTest {
  private static final String FOUNDING =
      ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)\n";
  private static final String GROWN =
      FOUNDING + ".stream damage(parcel: symbol, depot: symbol owner, at: time clock)\n";

  private final QuestionFleet fleet = new QuestionFleet(1, FOUNDING, Map.of(), 2);

  @ParameterizedTest
  @ValueSource(longs = {50, Time.FOR_EVER})
  void aQuestionGoesAsFarAsThatDepotHasClosedTheOthers(long lastClose) {
    fleet.closeAll(lastClose, "d002");
    grow(GROWN);
    fleet.play(new Fact("damage", "d000", 5, List.of("P", "d000", 5L)));
    fleet.closeAll(100, "d000", "d001");

    Ask ask =
        fleet.start(
            ".decl o(p: symbol) .output o o(p) :- damage{parcel: p}.",
            Optional.empty(),
            OptionalLong.empty());

    assertThat(ask.through()).isEqualTo(Math.min(100, lastClose));
    assertThat(fleet.finish(ask)).containsExactly(List.of("o", "P"));
  }

  @Test
  void aWaitingCountEndsWhenItsStreamGainsAColumn() {
    String total =
        ".decl o(n: number) .output o o(n) :- n = %s : { scan{parcel: p, at: t}, t < 9 }.";
    Ask facts = fleet.start(total.formatted("count"), Optional.empty(), OptionalLong.of(100));
    Ask parcels =
        fleet.start(total.formatted("count distinct p"), Optional.empty(), OptionalLong.of(100));
    grow(FOUNDING.replace("clock", "clock, belt: number = 0"));
    fleet.closeAll(100, "d000", "d001", "d002");

    assertThat(fleet.finish(parcels)).containsExactly(List.of("o", 0L));
    assertThatThrownBy(() -> fleet.finish(facts)).hasMessageContaining("gained a column");
  }

  private void grow(String schema) {
    SchemaChanges grown =
        fleet
            .genesis
            .schemas()
            .changes()
            .followedBy(new Source("schema.dl", schema), fleet.genesis.schema())
            .orElseThrow();
    fleet.catalog.apply(new Change.ExtendSchema(grown));
    fleet.world.run(5_000);
  }
}
