package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Health;
import dev.tallymark.node.Permit;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every disk of the fleet is lost, and the operator has accepted only the catalog's loss. */
class InstalledAfreshTest {
  private static final List<String> VOTERS = List.of("t0", "t1");
  private final ScriptedFleet fleet = ScriptedFleet.withRealCatalog(1, 2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersWithFoundersPermitsWaitForTheOperator(boolean votersRestart) {
    List<String> members = ScriptedFleet.site("d000");
    fleet.world.run(10_000);
    members.forEach(node -> fleet.member(node).wipe());
    members.forEach(node -> fleet.member(node).disk().grant(Permit.NONE));
    VOTERS.forEach(node -> fleet.tally(node).wipe());
    VOTERS.forEach(node -> fleet.tally(node).start());
    members.forEach(node -> fleet.member(node).start());
    fleet.world.run(20_000);
    if (votersRestart) {
      VOTERS.forEach(node -> fleet.tally(node).crash());
      VOTERS.forEach(node -> fleet.tally(node).start());
    }
    members.forEach(node -> fleet.member(node).disk().grant(Permit.FOUNDING));
    fleet.world.run(30_000);

    for (String member : members) {
      assertThat(fleet.member(member).node().health().toString()).contains("accept-loss");
    }

    fleet.member("d000-b").disk().grant(Permit.LOSS_ACCEPTED);
    fleet.world.run(30_000);

    assertThat(fleet.member("d000-a").node().health()).isEqualTo(new Health.Serving());
  }
}
