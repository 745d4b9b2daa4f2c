package dev.tallymark.tally.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.tally.arrange.RowHoarders.Group;
import dev.tallymark.tally.arrange.RowHoarders.Hoard;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RowHoardersTest {
  @Test
  void aBackfillGoesBeforeALiveProgramUnlessItIsSmall() {
    Hoard<String> live = hoard("live", "ann", 100, false);
    assertThat(RowHoarders.among(List.of(live, hoard("new", "eve", 20, true))))
        .containsExactly("new");
    assertThat(RowHoarders.among(List.of(live, hoard("new", "eve", 2, true))))
        .containsExactly("live");
  }

  @Test
  void theAuthorWhoHoldsMostGoesFirst() {
    List<Hoard<String>> all =
        List.of(
            hoard("a", "ann", 100, false),
            hoard("b", "eve", 70, false),
            hoard("c", "eve", 60, false));
    assertThat(RowHoarders.among(all)).containsExactly("b");
  }

  @Test
  void theGroupGoesThatFreesMostForEachProgram() {
    var oldest = new Group<>(List.of("year"), 1, Set.of("eve"), 90);
    var both = new Group<>(List.of("year", "day"), 2, Set.of("eve"), 100);
    assertThat(RowHoarders.among(List.of(new Hoard<>(100, false, List.of(oldest, both)))))
        .containsExactly("year");
  }

  private static Hoard<String> hoard(String reader, String author, int bytes, boolean isBehind) {
    return new Hoard<>(
        bytes, isBehind, List.of(new Group<>(List.of(reader), 1, Set.of(author), bytes)));
  }
}
