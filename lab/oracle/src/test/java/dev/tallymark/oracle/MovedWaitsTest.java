package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.change.Beginning;
import dev.tallymark.oracle.change.ChangeJudge.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Rows that no one row or fact ties to an open wait. A millisecond stands for an hour. */
class MovedWaitsTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol)
      .static order(parcel: symbol, due: time)
      .static level(name: symbol)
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
  void alsoAboveAViewThatWaits() {
    String rules =
        """
        .decl valid(parcel: symbol, at: time, status: symbol) .decl o(parcel: symbol, since: time) .output o
        valid(p, t, s) :- scan{parcel: p, at: t, status: s}, !{ scan{parcel: p, at: u, status: "void"}, t < u, u <= t + 1 }.
        o(p, t) :- valid(p, t, "%s"), !{ valid(p, u, "delivered"), t < u, u <= t + %d }.
        """;
    scan("A", 1, "pickup");
    scan("A", 40, "arrive");
    ChangeChain chain =
        chain(version(rules.formatted("arrive", 24), "none", 0))
            .then(version(rules.formatted("pickup", 48), "none", 0), Beginning.at(60));

    assertThat(rowsOf(chain)).containsExactly(List.of("A", 1L));
  }

  @Test
  void anOrderThatIsListedAfterItsDeadlineGetsItsAlert() {
    ChangeChain chain =
        chain(version(LATE, "P1", 20))
            .then(version(LATE, "P2", 950), Beginning.at(10))
            .then(version(LATE, "P1", 20), Beginning.at(30));

    assertThat(rowsOf(chain)).containsExactly(List.of("P1"));
  }

  @Test
  void aTableThatPicksTheEarlierOfTwoWaitsGivesItsAlert() {
    String rules =
        """
        .decl quiet(parcel: symbol, due: time, level: symbol) .decl o(parcel: symbol, due: time) .output o
        quiet(p, t + 6, "soon") :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 6 }.
        quiet(p, t + 48, "late") :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 48 }.
        o(p, x) :- quiet(p, x, l), level(l).
        """;
    scan("A", 1, "arrive");
    Function<String, Case> at =
        level ->
            version(rules, "none", 0)
                .withStatics(Map.of("order", List.of(), "level", List.of(List.of(level))));

    assertThat(rowsOf(chain(at.apply("late")).then(at.apply("soon"), Beginning.at(20))))
        .containsExactly(List.of("A", 7L));
  }

  @Test
  void aNewNameWhoseTimeIsNoDeadlineGetsNoOldAlerts() {
    String rules =
        """
        .decl o(parcel: symbol, at: time) .output o
        o(p, t) :- order(p, since), scan{parcel: p, at: t}, since <= t, !{ scan{parcel: p, at: u}, t < u, u <= t + 5 }.
        """;
    scan("P1", 10, "arrive");

    assertThat(
            rowsOf(chain(version(rules, "P2", 0)).then(version(rules, "P1", 0), Beginning.at(100))))
        .isEmpty();
  }

  private void scan(String parcel, long at, String status) {
    history.add(new Fact("scan", "d0", at, List.of(parcel, "d0", at, status)));
  }

  private Case version(String text, String ordered, long due) {
    var events = new ArrayList<>(history);
    List.of("scan", "scan_late").forEach(stream -> events.add(new Event.Close(stream, "d0", 900)));
    return new Case(
        SCHEMA,
        Map.of("order", List.of(List.of(ordered, due)), "level", List.of()),
        List.of("d0"),
        text,
        0,
        events);
  }

  private static ChangeChain chain(Case first) {
    return ChangeChain.of("moved", new Reading(List::getFirst, false), first);
  }

  private static List<List<Object>> rowsOf(ChangeChain chain) {
    return ChangeChecker.rowsOf(chain).stream().map(Row::values).toList();
  }
}
