package dev.tallymark.analyzer.place;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.PlanText;
import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Table;
import org.junit.jupiter.api.Test;

class LifetimesTest {
  private static String lifetime(String example, int stage, String relation) {
    Table table = Plans.table(Plans.example(example, Plans.SHARDED), stage, relation);
    return PlanText.of(table.complete()) + " " + PlanText.of(table.spent());
  }

  @Test
  void aWitnessGoesAsSoonAsNoCandidateThatItCancelsCanArrive() {
    Plan plan =
        Plans.plan(
            """
        .decl out(p: symbol, t: time) .output out
        out(p, t) :- scan{parcel: p, at: t, due: x}, !{ dispatch{parcel: p, at: u}, t < u, u <= x }.""",
            Plans.SHARDED);
    assertThat(PlanText.of(Plans.table(plan, 1, "dispatch/parcel,at").spent()))
        .isEqualTo("[scan at all through at - 1ms]");
  }

  @Test
  void aWitnessThatIsSearchedInPlaceStaysUntilItsCandidatesAreDecided() {
    assertThat(lifetime("missing", 1, "scan/arranged.2"))
        .isEqualTo("[scan at all through at] [scan at all through at + 24h - 1ms]");
  }

  @Test
  void aCandidateIsRememberedOnlyUntilItsOwnDepotHasClosed() {
    assertThat(lifetime("missing", 1, "missing/candidates"))
        .isEqualTo("[scan at depot through at] []");
  }

  @Test
  void aWitnessOutlastsTheCandidatesThatStillWaitAtAnEarlierPoint() {
    assertThat(lifetime("../benchmark/missing_unless_contained", 4, "scan/linked"))
        .contains("scan at all through at + 24h - 1ms");
  }

  @Test
  void whatIsCountedStaysUntilItsWindowIsDecided() {
    assertThat(lifetime("worst_depot", 1, "missing/members"))
        .endsWith("] [scan at all through bucket(hour, 1h) + 25h - 1ms]");
  }

  @Test
  void aPageStaysForTheHourThatItSilences() {
    assertThat(lifetime("page_once", 0, "page")).endsWith("[scan at depot through at + 1h]");
  }

  private static final String WAITS_OF_DAYS =
      """
      .decl span(days: number, length: number)
      span(1, 1d). span(2, 2d). span(6, 6d).
      .decl quiet(p: symbol, t: time, days: number)
      quiet(p, t, strlen(s)) :- scan{parcel: p, at: t, status: s}, t >= 1000d,
                                !{ scan{parcel: p, at: u}, t < u, u <= t + 1d }.
      .decl again, overdue(p: symbol, due: time) .output overdue
      again(p, x) :- quiet(p, t, n), n > 1, span(n, w), x = t + w, x <= t + 6d,
                     dispatch{parcel: p, at: u}, t + 1d < u, u <= x.
      overdue(p, x) :- quiet(p, t, n), span(n, w), x = t + w, t + 1d <= x, x <= t + 6d, !again(p, x).""";

  @Test
  void aJoinKeepsOnlyTheRowsThatItSelectsAndEachUntilItsOwnDeadline() {
    Plan plan = Plans.plan(WAITS_OF_DAYS, Plans.SHARDED);
    assertThat(plan.stages().get(1).tables())
        .filteredOn(
            table -> table.relation().name().startsWith("quiet") && !table.spent().isEmpty())
        .map(table -> PlanText.of(table.spent()))
        .containsExactly("[dispatch at all through x]");
  }

  @Test
  void aGuardOnATimeBreedsNoMultiplesOfADeadline() {
    assertThat(PlanText.of(Plans.plan(WAITS_OF_DAYS, Plans.SHARDED))).doesNotContain(" * ");
  }

  @Test
  void whatNoTimeBoundsStaysForEver() {
    assertThat(lifetime("reached", 1, "reached"))
        .isEqualTo("[dispatch at all for ever] [dispatch at hub for ever]");
  }
}
