package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What tally nodes do while the catalog says that some node runs an older build. */
class OlderBuildsInFleetTest {
  private static final String MISSING = ScriptedFleet.example("missing");

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);
  private final Reviser admin = new Reviser(fleet, "t0");
  private final Deployment program = admin.deploy("missing", MISSING);

  @Test
  void aVersionThatTakesRowsOverWaitsForTheUpgrade() {
    String shorter = MISSING.replace("24h }", "2h }");
    fleet.catalog.setOlderNodes(List.of("d000-b"));

    assertThat(admin.replace(program, shorter, 30 * HOUR))
        .isEqualTo(new ReplaceOutcome.AwaitsUpgrade(List.of("d000-b")));
    assertThat(admin.now("missing")).isEqualTo(program);

    fleet.catalog.setOlderNodes(List.of());
    assertThat(admin.replace(program, shorter, 30 * HOUR)).isEqualTo(done(30 * HOUR, "missing"));
  }

  @Test
  void anyVersionNamesTheOlderNodesIfTooFewSitesCanWitnessIt() {
    String more = MISSING + "// again";
    Runnable upgrade =
        fleet
            .world
            .network()
            .lose(message -> message.topic() == Topic.REVISIONS && message.to().equals("d000-b"));
    fleet.catalog.setOlderNodes(List.of("t1"));
    assertThat(admin.replace(program, more, 30 * HOUR))
        .isEqualTo(new ReplaceOutcome.TooFewDepots());

    fleet.catalog.setOlderNodes(List.of("d000-b"));
    assertThat(admin.replace(program, more, 30 * HOUR))
        .isEqualTo(new ReplaceOutcome.AwaitsUpgrade(List.of("d000-b")));

    upgrade.run();
    fleet.catalog.setOlderNodes(List.of());
    assertThat(admin.replace(program, more, 30 * HOUR)).isEqualTo(done(30 * HOUR, "missing"));
  }

  /** Older nodes speak of the catalog only to the founders, unless a node has news for them. */
  @Test
  void norFromANodeThatHasNotHeardWhichBuildItRuns() {
    fleet.scan("A", "d000", HOUR, "arrive");
    fleet.world.run(30_000);
    var twin = new LaneShard(program.priority(), 0);
    var replies = new ArrayList<Note>();
    fleet
        .world
        .network()
        .tap(
            message -> {
              var in = new In(message.body());
              if (message.topic() == Topic.COPY
                  && message.from().equals("t0")
                  && LaneShard.read(in).equals(twin)) {
                replies.add(Note.read(in));
              }
            });

    Out ask = twin.write(new Out()).octet(0).fixed(1);
    Out pull = twin.write(new Out()).octet(2).fixed(2).bytes(new byte[0]);
    for (Out ofVersion2 : List.of(ask, pull)) {
      fleet.world.network().replay(new Envelope("t1", "t0", Topic.COPY, ofVersion2.toBytes()));
    }
    fleet.settle();
    assertThat(replies).as("the replies to an older build").isEmpty();

    for (Out ofThisBuild : List.of(ask.flag(true), pull.flag(true))) {
      fleet.world.network().replay(new Envelope("t1", "t0", Topic.COPY, ofThisBuild.toBytes()));
    }
    fleet.settle();
    assertThat(replies).hasSize(2);
  }

  @Test
  void anOlderTallyNodeGetsNoCopyOfATwinAndReadsTheLogsInstead() {
    fleet.scan("A", "d000", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000");
    fleet.world.run(30_000);
    fleet.catalog.setOlderNodes(List.of("t1"));
    var lent = new ArrayList<LaneShard>();
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (message.topic() == Topic.COPY && message.from().equals("t0")) {
                lent.add(LaneShard.read(new In(message.body())));
              }
            });

    fleet.wipeAndStart("t1");
    fleet.world.run(30_000);
    assertThat(lent).as("notes about twins").allMatch(LaneShard::isAnswers);

    fleet.tally("t0").crash();
    fleet.close(30 * HOUR, "d000");
    assertThat(fleet.answers("t1", program)).hasSize(1);
  }
}
