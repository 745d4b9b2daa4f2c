package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Roster;
import dev.tallymark.tally.exchange.PerProgram;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A backfill keeps in step only with depots that have more to send for it (I5). */
class BackfillCutsTest {
  private static final long HOUR = 3_600_000;
  private static final Roster DEPOTS = new Roster(List.of("quick", "slow"));
  private static final Cut UNEVEN =
      new Cut(DEPOTS, 1, 5 * HOUR, (_, depot) -> depot == 0 ? 5 * HOUR : HOUR);

  @Test
  void itIsNotLevelledToASilentDepot() {
    PerProgram<Cut> cuts =
        PerProgram.listing(Cut.level(DEPOTS, 1, 9 * HOUR), ProgramSet.of(List.of(7L)), _ -> UNEVEN);

    assertThat(ProgramCuts.withLevelHistory(cuts, List.of("quick")).of(7).through(0, "quick"))
        .isEqualTo(HOUR);
    assertThat(ProgramCuts.withLevelHistory(cuts, List.of("slow")).of(7)).isEqualTo(UNEVEN);
  }

  @Test
  void itDoesNotWaitForADepotThatIsBehindOnlyForOthers() {
    assertThat(closedThrough(2 * HOUR).hasClosesFor(UNEVEN, 0)).isTrue();
    assertThat(closedThrough(HOUR).hasClosesFor(UNEVEN, 0)).isFalse();
  }

  private static PastSender closedThrough(long time) {
    return new PastSender(
        "slow", Optional.of(new Reach(1, 0, List.of(new Mark(time, 0)), time, List.of())));
  }
}
