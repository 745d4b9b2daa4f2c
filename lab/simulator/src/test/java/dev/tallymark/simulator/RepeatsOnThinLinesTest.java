package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.hits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Requests that a site has yet to answer must not be what keeps its line full. */
class RepeatsOnThinLinesTest {
  private static final List<String> SITE = ScriptedFleet.site("d000");

  @Test
  void aTwinAsksForItsFlowLessAndLessOftenAndGetsItAsSoonAsTheSiteIsBack() {
    var fleet = new ScriptedFleet(1, 1, 1);
    Deployment program = fleet.deploy("hit", hits("arrive"));
    SITE.forEach(node -> fleet.member(node).crash());
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.world.run(30_000);
    var openings = new ArrayList<Route>();
    fleet
        .world
        .network()
        .tap(
            one -> {
              if (one.topic() == Topic.FLOW_REPLY && one.to().equals("d000-a")) {
                openings.add(Route.read(new In(one.body())));
              }
            });
    fleet.world.run(60_000);
    assertThat(openings)
        .filteredOn(route -> route.lane().equals(program.lane()))
        .hasSizeBetween(6, 8);

    SITE.forEach(node -> fleet.member(node).start());
    fleet.world.run(2_000);
    fleet.close(2_000, "d000");
    fleet.world.run(200);
    assertThat(fleet.progressOf("t0", program)).isEqualTo(2_000);
  }

  @Test
  void aReplacementAsksASilentSiteLessAndLessOften() {
    var fleet = new ScriptedFleet(1, 2, 1);
    var admin = new Reviser(fleet, "t0");
    Deployment program = admin.deploy("hit", hits("arrive"));
    var asked = new ArrayList<Envelope>();
    fleet.world.network().tap(asked::add);
    var _ =
        fleet
            .world
            .network()
            .lose(one -> one.topic() == Topic.REVISIONS && SITE.contains(one.from()));

    assertThat(admin.replace(program, hits("depart"), 2_000))
        .isEqualTo(new ReplaceOutcome.TooFewDepots());
    assertThat(asked)
        .filteredOn(one -> one.topic() == Topic.REVISIONS && one.to().equals("d000-a"))
        .hasSizeBetween(3, 15);
  }
}
