package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.change.Beginning;
import dev.tallymark.oracle.change.ChangeJudge.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Rows that no one row or fact ties to an open wait. A millisecond stands for an hour. */
class MovedWaitsTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol)
      .static order(parcel: symbol, due: time)
      """;
  private static final String STUCK =
      """
      .decl o(parcel: symbol, since: time) .output o
      o(p, t) :- scan{parcel: p, at: t, status: "%s"},
          !{ scan{parcel: p, at: u, status: "delivered"}, t < u, u <= t + %d }.
      """;
  private static final String LATE =
      ".decl o(parcel: symbol) .output o o(p) :- order(p, x), !{ scan{parcel: p, at: u}, u <= x }.";

  private final List<Event> history = new ArrayList<>();

  @Test
  void anEditThatCountsFromThePickupGivesTheAlertsOfOpenArrivals() {
    scan("open", 1, "pickup");
    scan("open", 100, "pickup");
    scan("open", 190, "arrive");
    scan("finished", 2, "pickup");
    scan("finished", 30, "arrive");
    ChangeChain chain =
        chain(version(STUCK.formatted("arrive", 24), "none", 0))
            .then(version(STUCK.formatted("pickup", 48), "none", 0), Beginning.at(200));

    assertThat(rowsOf(chain))
        .containsExactlyInAnyOrder(List.of("finished", 30L), List.of("open", 100L));
  }

  @Test
  void anOrderThatIsListedAfterItsDeadlineGetsItsAlert() {
    ChangeChain chain =
        chain(version(LATE, "P1", 20))
            .then(version(LATE, "P2", 950), Beginning.at(10))
            .then(version(LATE, "P1", 20), Beginning.at(30));

    assertThat(rowsOf(chain)).containsExactly(List.of("P1"));
  }

  private void scan(String parcel, long at, String status) {
    history.add(new Fact("scan", "d0", at, List.of(parcel, "d0", at, status)));
  }

  private Case version(String text, String ordered, long due) {
    var events = new ArrayList<>(history);
    List.of("scan", "scan_late").forEach(stream -> events.add(new Event.Close(stream, "d0", 900)));
    return new Case(
        SCHEMA, Map.of("order", List.of(List.of(ordered, due))), List.of("d0"), text, 0, events);
  }

  private static ChangeChain chain(Case first) {
    return ChangeChain.of("moved", new Reading(List::getFirst, false), first);
  }

  private static List<List<Object>> rowsOf(ChangeChain chain) {
    return ChangeChecker.rowsOf(chain).stream().map(Row::values).toList();
  }
}
