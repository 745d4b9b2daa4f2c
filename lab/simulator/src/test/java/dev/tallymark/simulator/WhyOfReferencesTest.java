package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.why.Explanation;
import dev.tallymark.tally.why.Explanation.Verdict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An explanation does not take what the office has yet to close, or has lost, for absent. */
class WhyOfReferencesTest {
  private final QuestionFleet fleet = new QuestionFleet(1, OfficeFleet.SCHEMA_TEXT, Map.of(), 1);

  WhyOfReferencesTest() {
    fleet.catalog.apply(new Change.AddSite(OFFICE, ScriptedFleet.site(OFFICE), "a hash", true));
    fleet.startDepot(OFFICE);
    fleet.play(new Fact("booked", "d000", 3_000, List.of("p", "d000", 3_000L, "ann")));
  }

  @Test
  void aRowThatAnOpenChangeMayGiveWaitsForTheOffice() {
    Deployment tiers =
        fleet.deploy("tiers", ReferenceCampaignTest.SHAPES.getFirst(), StartPoint.BEGINNING);
    fleet.closeAll(2_000, OFFICE);
    closeDepots(6_000);
    assertThat(fleet.why(tiers, "o", Map.of("p", "p")).verdict()).isEqualTo(Verdict.NO_CANDIDATE);

    change("account", 2_500, "ann", 2_500L, "gold", 1L);
    Explanation why = fleet.why(tiers, "o", Map.of("p", "p"));

    assertThat(why.verdict()).isEqualTo(Verdict.WAITING);
    assertThat(why.awaits()).containsExactly(OFFICE);
  }

  @Test
  void aLostPastOfReferencesHidesNoFact() {
    String rules =
        ".decl o(p: symbol) .output o o(p) :- booked{parcel: p, at: t}, !cancelled{parcel: p} @ t + 10s.";
    Deployment overdue = fleet.deploy("overdue", rules, StartPoint.BEGINNING);
    change("cancelled", 12_500, "p", 12_500L);
    fleet.closeAll(20_000, OFFICE);
    closeDepots(20_000);
    fleet.catalog.apply(new Change.LoseReferences(12_000));

    assertThat(fleet.why(overdue, "o", Map.of("p", "p")).verdict()).isEqualTo(Verdict.REFUTED);
  }

  private void change(String reference, long clock, Object... values) {
    fleet.play(new Fact(reference, OFFICE, clock, Values.decode(OfficeFleet.row(false, values))));
  }

  private void closeDepots(long through) {
    fleet.closeAll(
        through, fleet.catalog.fleet().depots().stream().map(Site::depot).toArray(String[]::new));
  }
}
