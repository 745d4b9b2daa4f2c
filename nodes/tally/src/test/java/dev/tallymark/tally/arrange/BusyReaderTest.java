package dev.tallymark.tally.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.arrange.ArrangedEngine;
import dev.tallymark.engine.arrange.ArrangementLimits;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.ArrangementMemory;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LaneShard;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BusyReaderTest {
  static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema", ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)"))
          .orElseThrow();
  static final String SILENT =
      """
      .decl silent(parcel: symbol) .output silent
      silent(p) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 5 }.
      """;

  static class BusyOwner implements InputOwner {
    boolean woken;

    @Override
    public void handed(byte[] values) {}

    @Override
    public void sifted(int rows) {}

    @Override
    public void wake() {
      woken = true;
    }

    @Override
    public boolean isAtRest() {
      return false;
    }

    @Override
    public boolean poll(ArrangedEngine engine, long fuel) {
      return engine.poll(fuel);
    }

    @Override
    public void stop(String reason) {
      throw new AssertionError(reason);
    }
  }

  /** Its work may be in another stage than the one that reads the rows. */
  @Test
  void aProgramThatIsNotAtRestIsToldOfNewRowsToo() throws IOException {
    var owner = new BusyOwner();

    withNewRowFor(owner).poll();

    assertThat(owner.woken).isTrue();
  }

  @Test
  void oneThatAnswersOnlyAtClosesIsLeftAloneUntilAFullPoll() throws IOException {
    var owner =
        new BusyOwner() {
          @Override
          public boolean streams() {
            return false;
          }
        };
    Arrangements arrangements = withNewRowFor(owner);

    arrangements.pollStreaming();
    assertThat(owner.woken).isFalse();
    assertThat(arrangements.hasPutOffReaders()).isTrue();

    arrangements.poll();
    assertThat(owner.woken).isTrue();
    assertThat(arrangements.hasPutOffReaders()).isFalse();
  }

  private static Arrangements withNewRowFor(InputOwner owner) throws IOException {
    Host host = new World(1).start("twin", made -> made).node();
    var memory = new ArrangementMemory(Long.MAX_VALUE);
    var arrangements =
        new Arrangements(
            host,
            SCHEMA,
            new LaneShard(Lane.founding(Priority.NORMAL), 0),
            memory,
            ArrangementLimits.DEFAULT);
    var planned =
        Planned.of(new Deployment(1, "p", SILENT, 0), SmallFleet.genesis(SCHEMA, 1, 0, 1, 1));
    var _ =
        arrangements
            .engine(
                planned, 1, owner, setup -> Optional.of(Engines.create(setup, (_, _) -> {})), false)
            .orElseThrow();
    long id = arrangements.intake().order("d000").arrangements().getFirst().id();

    var rows = new Item.Rows(id, 0, 0, 1, Values.encode(List.of("P1", 3L)));
    assertThat(arrangements.intake().take("d000", List.of(rows))).isTrue();
    return arrangements;
  }
}
