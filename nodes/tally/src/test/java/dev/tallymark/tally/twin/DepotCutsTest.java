package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.SiteRoster;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Roster;
import dev.tallymark.tally.exchange.PerProgram;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DepotCutsTest {
  private static final Roster ROSTER = new Roster(List.of("a", "b", "c"));
  private static final ProgramSet PROGRAMS =
      ProgramSet.of(LongStream.range(0, 12).boxed().toList());

  private static final SiteRoster SITES = new SiteRoster(ROSTER.names(), false, Schema.EMPTY);
  private final DepotCuts cuts = new DepotCuts(() -> 2);
  private final List<Coverage> coverages =
      new ArrayList<>(Collections.nCopies(3, Coverage.level(at(9))));

  @Test
  void eachProgramHasItsOwnPlacesHoweverTheDepotsRegroup() {
    var random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      for (int changes = random.nextInt(3); changes > 0; changes--) {
        int depot = random.nextInt(3);
        ProgramSet some = PROGRAMS.filter(_ -> random.nextBoolean());
        Reach place = at(random.nextInt(6));
        Coverage old = coverages.get(depot);
        coverages.set(
            depot,
            switch (random.nextInt(4)) {
              case 0 -> old.with(some, place);
              case 1 -> old.advance(old.listed(), Coverage.level(place));
              case 2 -> old.withUsual(place);
              default -> old.retain(some);
            });
      }
      PerProgram<Cut> made = cuts.of(SITES, coverages, new BitSet());
      for (long program : PROGRAMS) {
        List<Reach> own = coverages.stream().map(coverage -> coverage.of(program)).toList();
        long horizon = own.stream().mapToLong(Reach::horizon).max().orElseThrow();
        assertThat(made.of(program))
            .isEqualTo(
                new Cut(
                    ROSTER, 2, horizon, (stream, depot) -> own.get(depot).mark(stream).through()));
      }
    }
  }

  @Test
  void programsThatMoveTogetherShareOneCut() {
    coverages.replaceAll(coverage -> coverage.with(PROGRAMS, at(1)));
    assertThat(cuts.of(SITES, coverages, new BitSet()).values()).hasSize(2);

    coverages.replaceAll(coverage -> coverage.retain(ProgramSet.NONE));
    assertThat(cuts.of(SITES, coverages, new BitSet()).listed()).isEmpty();
  }

  private static Reach at(long position) {
    var marks = List.of(new Mark(position, 0), new Mark(position < 3 ? position : 3, 0));
    return new Reach(position, position, marks, position, List.of());
  }
}
