package dev.tallymark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.privacy.BlindedTests;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.InferenceAccount;
import org.junit.jupiter.api.Test;

class InferenceNotesTest {
  private final World world = new World(1);
  private final FakeCatalog all =
      new FakeCatalog(world, SmallFleet.genesis(Schema.EMPTY, 1, 0, 1, 1));
  private final Catalog catalog = world.start("t0", all::at).node();
  private final InferenceNotes notes = new InferenceNotes();
  private long digest;
  private long run;

  @Test
  void theCountIsNeverTooLowAndTheCatalogSeldomChanges() {
    for (int question = 0; question < 20_000; question++) {
      all.setDown(question / 500 % 8 == 1);
      ask(false);
      world.run(2);
    }
    assertThat(run).isGreaterThan(15_000);
    assertThat(noted().constants()).isLessThan(26_000);
    assertThat(all.fleet().version()).isLessThan(2_000);
  }

  @Test
  void aFewAreCountedExactlyAndAnotherKindOfTestIsNotedAtOnce() {
    for (int question = 1; question <= 101; question++) {
      ask(question == 101);
      world.run(1_000);
      assertThat(noted().constants()).isBetween(run, question < 32 ? run : 2 * run);
    }
    assertThat(noted().takesApart()).isTrue();
  }

  private void ask(boolean takesApart) {
    var tests = new BlindedTests(1, false, takesApart);
    notes.note(
        catalog,
        new InferenceAccount("(ask)", "ann", tests, ++digest),
        isNoted -> {
          if (isNoted) {
            assertThat(++run).isLessThanOrEqualTo(noted().constants());
          }
        });
  }

  private BlindedTests noted() {
    return all.fleet().blinding().inferences().firstEntry().getValue().tests();
  }
}
