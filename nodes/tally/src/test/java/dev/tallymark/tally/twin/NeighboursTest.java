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
import org.junit.jupiter.api.Test;

class NeighboursTest {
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

  private void state(String node, LongUnaryOperator finishedBy) {
    PerProgram<StageCuts> cuts =
        PerProgram.listing(
            StageCuts.of(1, _ -> cut(1_000_000)),
            PROGRAMS,
            program -> StageCuts.of(1, _ -> cut(finishedBy.applyAsLong(program))));
    moves.add(
        neighbours.sealed(
            new TwinName(0, node), new In(new Finished(PROGRAMS, cuts).encode(1, DEPOTS))));
  }

  private static Cut cut(long through) {
    return Cut.level(DEPOTS, 1, through);
  }
}
