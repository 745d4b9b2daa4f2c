package dev.tallymark.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SelectionTest {
  private static final Profile PROFILE = Profile.of(7, 12, 2_000).flat().withLateShare(0);
  private static final long END = 60 * Journey.HOUR;

  private static Set<Fact> facts(Selection selection, long until) {
    var facts = new HashSet<Fact>();
    new Traffic(PROFILE, selection).until(until, upload -> facts.addAll(upload.facts()));
    return facts;
  }

  @Test
  void partsByDepotAndByTimeMakeUpTheWhole() {
    Predicate<String> low = depot -> depot.compareTo("d004") < 0;
    var parts = new ArrayList<>(facts(Selection.ALL, END / 2));
    parts.addAll(facts(Selection.ofDepots(low, END / 2), END));
    parts.addAll(facts(Selection.ofDepots(low.negate(), END / 2), END));
    Set<Fact> whole = facts(Selection.ALL, END);
    assertThat(parts).hasSameSizeAs(whole);
    assertThat(whole.equals(new HashSet<>(parts))).isTrue();
  }

  @Test
  void aSampleHasEveryScanOfItsParcels() {
    Map<String, Set<Fact.Scan>> whole = byParcel(facts(Selection.ALL, END));
    Map<String, Set<Fact.Scan>> sample =
        byParcel(facts(Selection.ofJourneys(number -> number % 10 == 0), END));
    assertThat(sample.size()).isBetween(whole.size() / 20, whole.size() / 5);
    sample.forEach((parcel, scans) -> assertThat(scans).isEqualTo(whole.get(parcel)));
  }

  @Test
  void aBarcodeTellsItsJourneyAndRouteInEveryLayer() {
    for (int layer : new int[] {0, 4}) {
      var traffic = new Traffic(PROFILE, Selection.ofJourneys(number -> number % 10 == 3), layer);
      for (int i = 0; i < 500; i++) {
        if (traffic.next().facts().getFirst() instanceof Fact.Scan scan) {
          long journey = traffic.journeyOf(scan.parcel());
          assertThat(journey % 10).isEqualTo(3);
          assertThat(traffic.routeOf(journey)).isEqualTo(scan.route());
        }
      }
    }
  }

  private static Map<String, Set<Fact.Scan>> byParcel(Set<Fact> facts) {
    return facts.stream()
        .filter(Fact.Scan.class::isInstance)
        .map(Fact.Scan.class::cast)
        .collect(Collectors.groupingBy(Fact.Scan::parcel, Collectors.toSet()));
  }
}
