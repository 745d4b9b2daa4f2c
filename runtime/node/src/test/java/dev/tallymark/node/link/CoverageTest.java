package dev.tallymark.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CoverageTest {
  @Test
  void aCoverageFollowsAnotherUnlessSomeProgramHasGoneBack() {
    Coverage earlier = coverage(10, Map.of(1L, at(5), 3L, at(20)));
    assertThat(coverage(20, Map.of(1L, at(5), 2L, at(10))).follows(earlier, 4)).isTrue();
    assertThat(coverage(20, Map.of(1L, at(4))).follows(earlier, 4)).isFalse();
    assertThat(coverage(20, Map.of(2L, at(9))).follows(earlier, 4)).isFalse();
    assertThat(coverage(19, Map.of()).follows(earlier, 4)).isFalse();
  }

  @Test
  void theUsualPlaceCountsOnlyIfSomeProgramIsThere() {
    Coverage earlier = coverage(10, Map.of(1L, at(5)));
    assertThat(coverage(5, Map.of()).follows(earlier, 1)).isTrue();
    assertThat(coverage(5, Map.of()).follows(earlier, 2)).isFalse();
  }

  @Test
  void aBackfillMovesTheProgramsThatItNamesAndNoOthers() {
    Coverage before = coverage(10, Map.of(1L, at(0), 2L, at(0), 3L, at(0), 4L, at(7)));

    assertThat(before.advance(ProgramSet.of(List.of(1L, 2L)), Coverage.level(at(5))).exceptions())
        .isEqualTo(Map.of(1L, at(5), 2L, at(5), 3L, at(0), 4L, at(7)));
    assertThat(
            before.advance(ProgramSet.of(List.of(1L, 2L, 4L)), Coverage.level(at(5))).exceptions())
        .isEqualTo(Map.of(1L, at(5), 2L, at(5), 3L, at(0), 4L, at(7)));
    assertThat(before.advance(ProgramSet.of(List.of(1L, 2L, 3L)), Coverage.level(at(5))).grouping())
        .as("a whole group moves without being listed again")
        .isSameAs(before.grouping());
  }

  @Test
  void everyGroupingOfFourProgramsAdvancesEverySetOfThemAsIfOneByOne() {
    var all = ProgramSet.of(List.of(0L, 1L, 2L, 3L));
    for (int places = 0; places < 256; places++) {
      int digits = places;
      // Each is at 0, 3 or 6, or at the usual place.
      Coverage before =
          Coverage.listing(
              at(2),
              all,
              id -> (digits >> 2 * id & 3) == 3 ? null : at(3L * (digits >> 2 * id & 3)));
      for (int members = 0; members < 16; members++) {
        int bits = members;
        ProgramSet some = all.filter(id -> (bits >> id & 1) == 1);
        Coverage after = before.advance(some, Coverage.level(at(4)));
        for (long id : all) {
          assertThat(after.of(id).position())
              .isEqualTo(Math.max(before.of(id).position(), some.has(id) ? 4 : 0));
        }
        assertThat(after.follows(before, all.size())).isTrue();
        var out = new Out();
        after.write(out);
        assertThat(Coverage.read(new In(out.toBytes()))).isEqualTo(after);
      }
    }
  }

  private static Coverage coverage(long usual, Map<Long, Reach> exceptions) {
    return new Coverage(at(usual), new TreeMap<>(exceptions));
  }

  private static Reach at(long position) {
    return new Reach(position, position, List.of(), position, List.of());
  }
}
