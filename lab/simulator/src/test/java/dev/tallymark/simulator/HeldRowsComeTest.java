package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The held rows are just those that come once the site that is behind closes, with no more facts.
 */
class HeldRowsComeTest {
  private final OfficeFleet fleet = new OfficeFleet(1, 2, 2, 2);

  @Test
  void alsoIfThatIsTheOffice() {
    fleet.withOffice();
    Deployment program =
        fleet.deploy(
            "p",
            """
            .decl o(parcel: symbol) .output o
            o(p) :- booked{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1s },
                    !cancelled{parcel: p} @ t + 1s.
            """);
    fleet.close(2_000, "d000", "d001", OfficeFleet.OFFICE);
    fleet.send("booked", "p1", "d000", 3_000L, "c1");
    fleet.close(6_000, "d000", "d001");

    assertThat(heldUntilClosed(program, OfficeFleet.OFFICE, 6_000)).containsExactly(List.of("p1"));
  }

  @Test
  void itSaysThatItLacksTheChangesWhichTheOfficeHasNotClosed() {
    Deployment program = behindAnOpenChange();
    var replies = new ArrayList<Optional<Tally.Held>>();
    fleet.nodes.tally("t0").call(node -> node.held(program, replies::add));
    fleet.nodes.settle();

    assertThat(replies.getFirst().orElseThrow().complete()).isFalse();
  }

  @Test
  @KnownBug("Expecting value to be true")
  void andTakesThemIn() {
    assertThat(heldUntilClosed(behindAnOpenChange(), OfficeFleet.OFFICE, 6_000))
        .containsExactly(List.of("p1", "gold"));
  }

  private Deployment behindAnOpenChange() {
    Deployment program = fleet.withOffice().deploy("p", ReferenceCampaignTest.SHAPES.getFirst());
    fleet.close(2_000, "d000", "d001", OfficeFleet.OFFICE);
    fleet.change("account", false, "c1", 2_500L, "gold", 1L);
    fleet.send("booked", "p1", "d000", 3_000L, "c1");
    fleet.close(6_000, "d000", "d001");
    fleet.nodes.settle();
    return program;
  }

  @Test
  void alsoAfterAnEditOfAState() {
    alsoAfterEditsOfAState("0s", 1);
  }

  @ParameterizedTest
  @CsvSource({"0s, 2", "3s, 1", "3s, 2"})
  void alsoAfterEditsOfAState(String lateness, int edits) {
    String state =
        """
        .state o(p: symbol)
        .output o
        .late scan %s
        +o(p) @ t :- scan{parcel: p, at: t, status: "arrive"}.
        -o(p) @ t :- scan{parcel: p, at: t, status: "delivered"}.
        """
            .formatted(lateness);
    String alsoBy = "+o(p) @ t :- scan{parcel: p, at: t, status: \"%s\"}.";
    Deployment program = fleet.deploy("p", state + alsoBy.formatted("gold"));
    scan("stays", 1_000, "arrive");
    scan("dropped", 1_000, "gold");
    scan("added", 1_000, "silver");
    fleet.close(5_000, "d000", "d001");
    scan("brief", 5_500, "arrive");
    scan("brief", 5_600, "delivered");
    scan("passing", 5_700, "gold");
    scan("new", 19_000, "arrive");
    fleet.close(6_000, "d000");
    fleet.nodes.settle();
    for (int edit = 1; edit <= edits; edit++) {
      String source = state + alsoBy.formatted(edit == edits ? "silver" : "basic");
      assertThat(new Reviser(fleet.nodes, "t0").replace(program, source, 6_000L * edit))
          .isInstanceOf(ReplaceOutcome.Done.class);
    }
    fleet.close(30_000, "d000");

    assertThat(heldUntilClosed(program, "d001", 30_000))
        .contains(List.of("dropped", 6_002L, "delete"), List.of("new", 19_000L, "insert"))
        .noneMatch(row -> row.getFirst().equals("stays"));
  }

  private List<List<Object>> heldUntilClosed(Deployment program, String site, long through) {
    List<List<Object>> before = fleet.rows(program);
    var replies = new ArrayList<Optional<Tally.Held>>();
    Deployment now = new Reviser(fleet.nodes, "t0").now(program.name());
    fleet.nodes.tally("t0").call(node -> node.held(now, replies::add));
    fleet.nodes.settle();
    Tally.Held held = replies.getFirst().orElseThrow();

    fleet.close(through, site);
    var came = new ArrayList<>(fleet.rows(program));
    came.removeAll(before);

    assertThat(held.complete()).isTrue();
    assertThat(held.supposed()).isEqualTo(through);
    assertThat(held.rows()).allSatisfy(row -> assertThat(row.awaits()).containsExactly(site));
    assertThat(held.rows())
        .extracting(row -> Values.decode(row.values()))
        .containsExactlyInAnyOrderElementsOf(came);
    return came;
  }

  private void scan(String parcel, long at, String status) {
    fleet.send("scan", parcel, "d000", at, status);
  }
}
