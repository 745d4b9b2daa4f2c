package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.DisclosureRequests;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Which nodes are sent the tokens of alerts, over lines of 30 ms each way. */
class NearestDisclosesTest {
  private static final String MISSING =
      """
      .decl o(p: symbol)
      .output o
      o(p) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1s }.
      """;

  private final OfficeFleet fleet = new OfficeFleet(1, 4, 2, 1).withOffice();
  private final Deployment missing = fleet.deploy("missing", MISSING);
  private final Set<String> asked = new TreeSet<>();
  private int alerts;

  NearestDisclosesTest() {
    fleet.nodes.world.network().tap(this::note);
  }

  @Test
  void theOfficeDisclosesFromTheFirstAlertOnAndNoFarLineCarriesAToken() {
    placeBesideTheTallyNodes("office");
    raiseAlerts(10);

    assertThat(asked).containsExactly("office-a", "office-b");
  }

  @Test
  void aNearDepotTakesThePlaceOfAFarOffice() {
    placeBesideTheTallyNodes("d002");
    raiseAlerts(10);
    asked.clear();
    raiseAlerts(3);

    assertThat(asked).containsExactly("d002-a", "d002-b");
  }

  @Test
  void depotsDiscloseWhileTheOfficeIsAway() {
    placeBesideTheTallyNodes("office");
    raiseAlerts(1);
    Runnable mend = fleet.nodes.world.network().isolate(ScriptedFleet.site("office"));
    raiseAlerts(2);
    mend.run();
    raiseAlerts(3);
    asked.clear();
    raiseAlerts(1);

    assertThat(asked).containsExactly("office-a", "office-b");
  }

  private void placeBesideTheTallyNodes(String site) {
    fleet.nodes.world.network().delay(message -> isFar(message, site) ? 30 : 0);
  }

  private static boolean isFar(Envelope message, String near) {
    return message.from().startsWith("t") != message.to().startsWith("t")
        && !message.from().startsWith(near)
        && !message.to().startsWith(near);
  }

  private void raiseAlerts(int count) {
    for (int i = 0; i < count; i++) {
      long at = 10_000L * ++alerts;
      fleet.send("scan", "parcel " + alerts, "d000", at, "arrive");
      fleet.close(at + 5_000, "d000", "d001", "d002", "d003");
      assertThat(fleet.rows(missing)).hasSize(alerts);
    }
  }

  private void note(Envelope message) {
    if (message.topic() == Topic.DISCLOSURE
        && message.from().startsWith("t")
        && !DisclosureRequests.decode(message.body()).requests().isEmpty()) {
      asked.add(message.to());
    }
  }
}
