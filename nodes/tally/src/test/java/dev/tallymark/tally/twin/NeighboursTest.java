package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Roster;
import dev.tallymark.tally.exchange.Finished;
import dev.tallymark.tally.exchange.PerProgram;
import dev.tallymark.tally.exchange.StageCuts;
import dev.tallymark.tally.twin.Neighbours.News;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class NeighboursTest {
  private static final long HOUR = 3_600_000;
  private static final Roster DEPOTS = new Roster(List.of("a", "b"));
  private static final ProgramSet PROGRAMS =
      ProgramSet.of(LongStream.rangeClosed(1, 100).boxed().toList());

  private final Neighbours neighbours = new Neighbours(1, DEPOTS);
  private final List<News> moves = new ArrayList<>();

  @Test
  void programsThatWereApartShareTheirCutsOnceTheyHaveMet() {
    neighbours.follow(PROGRAMS, 2);
    state("t0", program -> program);
    state("t0", _ -> 500);

    PerProgram<StageCuts> inputs = neighbours.inputs(new PerProgram<>(cut(1_000_000)));
    assertThat(inputs.of(7).at(2)).isEqualTo(cut(500));
    assertThat(inputs.values()).hasSize(2);
  }

  @Test
  void aStatementIsAsUrgentAsWhatItAdds() {
    neighbours.follow(PROGRAMS, 2);
    state("t0", _ -> 500);
    state("t1", _ -> 500);
    state("t1", _ -> 600);
    state("t1", _ -> 999_000);

    assertThat(moves).containsExactly(News.WHOLE_CLOSE, News.NONE, News.HISTORY, News.LIVE);
  }

  @Test
  void aSlowTwinThatIsAheadWithAReferenceTakesItsShardBackOnlyNowAndThen() {
    Cut slow = scansAndReference(HOUR, 50 * HOUR);
    Cut fast = scansAndReference(20 * HOUR, 20 * HOUR);
    neighbours.follow(PROGRAMS, 2);

    assertThat(secondStageAfter("t1", slow, 0)).isEqualTo(slow);
    assertThat(secondStageAfter("t0", fast, 0)).isEqualTo(fast);
    assertThat(secondStageAfter("t1", slow, 1_000)).isEqualTo(fast);
    assertThat(secondStageAfter("t1", slow, 10_000)).isEqualTo(slow);
    assertThat(secondStageAfter("t0", fast, 1_000 + 10_000)).isEqualTo(fast);
    assertThat(secondStageAfter("t1", slow, 12_000)).isEqualTo(fast);
  }

  @Test
  void ofTwoLiveTwinsTheOneThatIsAheadSomewhereStandsAtOnce() {
    neighbours.follow(PROGRAMS, 2);
    for (long now = HOUR; now < HOUR + 4_000; now += 1_000) {
      Cut withScans = scansAndReference(now, now - 1_000);
      Cut withReference = scansAndReference(now - 1_000, now);
      assertThat(secondStageAfter("t0", withScans, now)).isEqualTo(withScans);
      assertThat(secondStageAfter("t1", withReference, now)).isEqualTo(withReference);
    }
  }

  private @Nullable Cut secondStageAfter(String node, Cut finished, long nowMillis) {
    var cuts = new PerProgram<>(StageCuts.of(1, _ -> finished));
    var _ =
        neighbours.sealed(
            new TwinName(0, node),
            new In(new Finished(PROGRAMS, cuts).encode(1, DEPOTS)),
            nowMillis);
    return neighbours.inputs(new PerProgram<>(Cut.level(DEPOTS, 2, 50 * HOUR))).of(7).at(2);
  }

  private static Cut scansAndReference(long scans, long reference) {
    return new Cut(
        DEPOTS, Math.max(scans, reference), new long[][] {{scans, scans}, {reference, reference}});
  }

  private void state(String node, LongUnaryOperator finishedBy) {
    PerProgram<StageCuts> cuts =
        PerProgram.listing(
            StageCuts.of(1, _ -> cut(1_000_000)),
            PROGRAMS,
            program -> StageCuts.of(1, _ -> cut(finishedBy.applyAsLong(program))));
    moves.add(
        neighbours.sealed(
            new TwinName(0, node), new In(new Finished(PROGRAMS, cuts).encode(1, DEPOTS)), 0));
  }

  private static Cut cut(long through) {
    return Cut.level(DEPOTS, 1, through);
  }
}
