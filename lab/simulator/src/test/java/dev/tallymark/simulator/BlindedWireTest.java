package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.LinkText;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each way in which a depot sends tuples carries tokens, and the answers are right. */
class BlindedWireTest {
  private static final long DAY = 24 * ScriptedFleet.HOUR;
  private static final String OUT = ".decl out(p: symbol)\n.output out\n";
  private static final String SILENT = "!{ scan{parcel: p, at: u}, t < u, u <= t + 1h }.";
  private static final String LONGEST = "NG-" + "é".repeat(32_000);

  private final ScriptedFleet fleet = ScriptedFleet.blinded(2, 2, 2);

  @Test
  void noBlindedValueLeavesOnAnyPath() {
    var leaks = new ArrayList<String>();
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (message.from().startsWith("d") && message.topic() == Topic.FLOW) {
                String text = LinkText.describe(message.topic(), message.body());
                if (text.contains("NG-") || text.contains("TR-")) {
                  leaks.add(text);
                }
              }
            });
    fleet.scans(List.of("NG-lost", "NG-found", "TR-lost", LONGEST), "d000", 1_000, "arrive");
    Deployment arranged = fleet.deploy("a", OUT + "out(p) :- scan{parcel: p, at: t}, " + SILENT);
    Deployment extract =
        fleet.deploy("b", OUT + "out(cat(p, \"!\")) :- scan{parcel: p, at: 2000}.");
    Deployment local =
        fleet.deploy(
            "c",
            OUT
                + "out(p) :- scan{parcel: p, depot: d}, scan{parcel: q, depot: d}, q < p, q = \"NG-lost\".");
    fleet.scan("NG-found", "d001", 2_000, "arrive");
    fleet.close(ScriptedFleet.HOUR + 1_000, "d000", "d001");

    assertThat(parcels(arranged)).containsExactlyInAnyOrder("NG-lost", "TR-lost", LONGEST);
    assertThat(parcels(extract)).containsExactly("NG-found!");
    assertThat(parcels(local)).containsExactlyInAnyOrder("TR-lost", LONGEST);
    assertThat(leaks).isEmpty();
  }

  @Test
  void programsThatTestPrefixesShareRowsWithFlagsAndGoOnAfterARestart() {
    fleet.scans(List.of("NG-1", "TR-1", "CG-1", "é"), "d000", 1_000, "arrive");
    var programs = new LinkedHashMap<String, Deployment>();
    for (String prefix : List.of("NG", "TR", "é", "a", "b", "c", "d", "e", "f", "CG")) {
      String rule = "out(p) :- scan{parcel: p, at: t}, substr(p, 0, 2) = \"" + prefix + "\", ";
      programs.put(prefix, fleet.deploy("p" + programs.size(), OUT + rule + SILENT));
    }
    Deployment others =
        fleet.deploy("others", OUT + "out(p) :- scan{parcel: p, at: t}, p != \"NG-1\", " + SILENT);
    fleet.scan("NG-2", "d001", 2_000, "arrive");
    fleet.world.run(30_000);
    for (String node : List.of("t0", "t1")) {
      fleet.tally(node).crash();
      fleet.tally(node).start();
    }
    fleet.close(DAY, "d000", "d001");

    assertThat(parcels(requireNonNull(programs.get("NG"))))
        .containsExactlyInAnyOrder("NG-1", "NG-2");
    assertThat(parcels(requireNonNull(programs.get("TR")))).containsExactly("TR-1");
    assertThat(parcels(requireNonNull(programs.get("CG")))).containsExactly("CG-1");
    assertThat(parcels(requireNonNull(programs.get("é")))).containsExactly("é");
    assertThat(parcels(requireNonNull(programs.get("a")))).isEmpty();
    assertThat(parcels(others)).containsExactlyInAnyOrder("NG-2", "TR-1", "CG-1", "é");
  }

  private List<Object> parcels(Deployment program) {
    return fleet.answers("t0", program).stream().map(List::getFirst).toList();
  }
}
