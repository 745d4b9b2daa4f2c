package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rows must leave a twin in time, in whatever order they came. */
class OffsiteRowsTest {
  static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  ScriptedFleet.read("schema.dl")
                      .replace(" blinded,", ",")
                      .replace("signer: symbol private)", "signer: symbol private) offsite 1d")))
          .orElseThrow();

  private final ScriptedFleet fleet = ScriptedFleet.withSchema(SCHEMA, 2, 1);
  private Deployment missing = fleet.deploy("missing", example("missing"));

  @Test
  void oldRowsBehindAYoungOneLeaveAndEveryAlertStillComes() {
    fleet.scan("young", "d000", 20 * HOUR, "arrive");
    fleet.scan("seen again", "d000", 19 * HOUR, "arrive");
    fleet.settle();
    List<String> old = IntStream.range(0, 20_000).mapToObj(i -> "old " + i).toList();
    fleet.scans(old, "d001", HOUR, "delivered");
    fleet.scan("lost", "d001", HOUR, "arrive");
    fleet.scan("seen again", "d001", 21 * HOUR, "delivered");
    long before = storedBytes();

    fleet.close(27 * HOUR, "d000", "d001");
    assertThat(storedBytes()).isLessThan(before / 2);

    fleet.close(48 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", missing).stream().map(List::getFirst))
        .containsExactly("lost", "young");
  }

  @Test
  void theFirstRowsOfAProgramThatReadsAllHistoryAreNotSpared() {
    fleet.catalog.apply(new Change.RemoveProgram(missing.id()));
    fleet.world.run(HOUR);
    fleet.catalog.apply(new Change.AddProgram("all", example("missing"), Time.NEVER, true));
    fleet.settle();
    missing = requireNonNull(fleet.catalog.fleet().programs().get("all"));
    fleet.scans(
        IntStream.range(0, 20_000).mapToObj(i -> "old " + i).toList(), "d001", HOUR, "delivered");
    fleet.scan("young", "d000", 20 * HOUR, "arrive");
    long before = storedBytes();

    fleet.close(30 * HOUR, "d000", "d001");

    assertThat(storedBytes()).isLessThan(before / 2);
  }

  private long storedBytes() {
    fleet.world.run(60_000);
    var replies = new ArrayList<Tally.Usage>();
    fleet.tally("t0").call(node -> node.usage(missing, replies::add));
    fleet.settle();
    return replies.getFirst().meters().orElseThrow().stateBytes();
  }
}
