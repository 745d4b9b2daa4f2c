package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CaughtMutantsTest {
  private static final String TEST = "simulator/CaughtMutantsTest#any";

  private final Mutant tested = mutant("by a test", "1", TEST);
  private final Mutant seeded = mutant("by a seed", "2", "seeds a recount");
  private final List<Mutant> both = List.of(tested, seeded);

  @Test
  void whatWasCaughtIsNotDueAndKeepsItsSeeds() throws IOException {
    var caught = new CaughtMutants(written());
    assertThat(caught.due(both)).isEmpty();
    assertThat(caught.seedsOf(seeded)).containsExactly(29L);
  }

  @Test
  void aMutantThatWasMissedStaysDue() throws IOException {
    var caught = new CaughtMutants(written());
    caught.missed(seeded);
    assertThat(new CaughtMutants(caught.written(both)).due(both)).containsExactly(seeded);
  }

  @Test
  void newAndRewrittenMutantsComeBeforeThoseWhoseFilesChanged() throws IOException {
    var caught = new CaughtMutants(written().replaceAll("(?m)^(\\w{8}) \\w{8} ", "$1 00000000 "));
    Mutant rewritten = mutant(tested.name(), "3", TEST);
    Mutant added = mutant("added", "4", TEST);
    List<Mutant> due = caught.due(List.of(seeded, rewritten, added));
    assertThat(due).containsExactlyInAnyOrder(rewritten, added, seeded).endsWith(seeded);
  }

  @Test
  void aSearchCountsAsTheSeedsThatItTook() throws IOException {
    var caught = new CaughtMutants(written());
    assertThat(caught.within(31, List.of(seeded, tested))).containsExactly(seeded, tested);
    assertThat(caught.within(30, List.of(seeded, tested))).containsExactly(seeded);
    assertThat(caught.within(29, List.of(seeded, tested))).containsExactly(tested);
  }

  private String written() throws IOException {
    var caught = new CaughtMutants("");
    caught.caught(tested, List.of());
    caught.caught(seeded, List.of(29L));
    return caught.written(both);
  }

  private static Mutant mutant(String name, String after, String check) {
    return new Mutant(
        name, List.of(new Mutant.Edit("simulator/Campaign", "0", after)), List.of(check));
  }
}
