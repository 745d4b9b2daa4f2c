package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.change.Beginning;
import dev.tallymark.oracle.change.ChangeJudge.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A change gives no row that the program had finished with. A millisecond stands for an hour. */
class FinishedRowsTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock, status: symbol)
      .static excused(parcel: symbol)
      """;

  private final List<Event> history = new ArrayList<>();

  @Test
  void aJoinWithNoBoundBringsNoHistoryOfTheOtherRules() {
    String rules =
        """
        .decl o(at: time, kind: number) .output o
        o(t, %d) :- scan{at: t, status: "new"}.
        o(t, 7) :- scan{parcel: p, at: t, status: "mid"}, scan{parcel: p, status: "done"}.
        """;
    scan("A", 10, "new");
    scan("B", 110, "new");

    assertThat(
            rows(
                Event.NEVER,
                version(rules.formatted(3), "X"),
                100,
                version(rules.formatted(1), "X")))
        .containsExactlyInAnyOrder(List.of(10L, 3L), List.of(110L, 1L));
  }

  @Test
  void norDoesAThresholdThatAlwaysHolds() {
    String rules =
        """
        .decl o(at: time, kind: number) .output o
        o(t, %d) :- scan{parcel: p, at: t}, -1 < count : { scan{parcel: p, status: "done"} }.
        """;
    scan("A", 10, "new");

    assertThat(
            rows(
                Event.NEVER,
                version(rules.formatted(3), "X"),
                100,
                version(rules.formatted(1), "X")))
        .containsExactly(List.of(10L, 3L));
  }

  @Test
  void rowsOnTicksBringNoneFromTheLookBackOfRulesWithoutTicks() {
    String facts =
        """
        .decl o(at: time) .output o
        o(t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t - 50 < u, u < t }.
        """;
    String ticks =
        """
        .decl o(at: time) .output o
        o(w) :- tick(10, w), w <= 110, !{ scan{at: u}, w - 10 < u, u <= w }.
        """;

    assertThat(rows(Event.NEVER, version(facts, "X"), 100, version(ticks, "X")))
        .containsExactly(List.of(110L));
  }

  @Test
  void aRowThatShowsItsDayDoesNotComeFromBeforeTheStart() {
    String rules =
        """
        .decl o(parcel: symbol, day: time) .output o
        o(p, w) :- scan{parcel: p, at: t}, w = bucket(t, 24), !excused(p),
            !{ scan{parcel: p, at: u}, t < u, u <= t + 1 }.
        """;
    scan("early", 2, "new");
    scan("later", 12, "new");

    assertThat(rows(10, version(rules, "X"), 11, version(rules, "Y")))
        .containsExactly(List.of("later", 0L));
  }

  @Test
  void aRuleThatDoesNotWaitGivesNoRowFromBeforeTheStart() {
    String rules =
        """
        .decl o(parcel: symbol, at: time, level: symbol) .output o
        o(p, t, "seen") :- scan{parcel: p, at: t}, !excused(p).
        o(p, t, "quiet") :- scan{parcel: p, at: t}, !excused(p), !{ scan{parcel: p, at: u}, t < u, u <= t + 24 }.
        """;
    scan("A", 2, "new");

    assertThat(rows(10, version(rules, "X"), 11, version(rules, "Y")))
        .containsExactly(List.of("A", 2L, "quiet"));
  }

  @Test
  void norDoesAShorterWaitButOneThatTakesOverAnOpenFactDoes() {
    String rules =
        """
        .decl o(parcel: symbol, at: time, level: symbol) .output o
        o(p, t, "stale") :- scan{parcel: p, at: t}, !excused(p), !{ scan{parcel: p, at: u}, t < u, u <= t + 2 }.
        o(p, t, "quiet") :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + %d }.
        """;
    scan("A", 2, "new");
    scan("X", 2, "new");

    assertThat(rows(10, version(rules.formatted(24), "X"), 11, version(rules.formatted(25), "Y")))
        .containsExactlyInAnyOrder(
            List.of("A", 2L, "quiet"), List.of("X", 2L, "quiet"), List.of("X", 2L, "stale"));
  }

  @Test
  void anEditOfATangledOutputGivesNoRowOfAnother() {
    String rules =
        """
        .decl o(parcel: symbol, at: time) .decl seen(parcel: symbol, at: time) .output o .output seen
        .decl any(parcel: symbol, at: time)
        any(p, t) :- scan{parcel: p, at: t, status: s}, (%s).
        seen(p, t) :- scan{parcel: p, at: t}.
        o(p, t) :- any(p, t), any(p, t + 1), any(p, t + 2), !{ scan{parcel: p, at: u}, t < u, u <= t + %d }.
        """;
    String statuses =
        String.join("; ", "abcdefghi".chars().mapToObj("s = \"%c\""::formatted).toList());
    scan("A", 2, "new");

    assertThat(
            rows(
                10,
                version(rules.formatted(statuses, 24), "X"),
                11,
                version(rules.formatted(statuses, 12), "X")))
        .isEmpty();
  }

  @Test
  @KnownBug("a parcel that had had its row")
  void norOneOfItsOwnThatWasFinished() {
    String rules =
        """
        .decl o(parcel: symbol, at: time, level: number) .decl any(parcel: symbol, at: time) .output o
        any(p, t) :- scan{parcel: p, at: t, status: s}, (%s).
        o(p, t, 0 + %d) :- any(p, t), any(p, t + 1), any(p, t + 2), !{ scan{parcel: p, at: u}, t + 2 < u, u <= t + 5 }.
        o(p, t, 9) :- scan{parcel: p, at: t, status: "slow"}, !{ scan{parcel: p, at: u}, t < u, u <= t + 80 }.
        """;
    String statuses =
        String.join("; ", "abcdefghi".chars().mapToObj("s = \"%c\""::formatted).toList());
    List.of(50, 51, 52).forEach(at -> scan("A", at, "a"));

    assertThat(
            rows(
                Event.NEVER,
                version(rules.formatted(statuses, 1), "X"),
                100,
                version(rules.formatted(statuses, 2), "X")))
        .as("a parcel that had had its row")
        .containsExactly(List.of("A", 50L, 1L));
  }

  @Test
  @KnownBug("HISTORY_STAYS")
  void aDeadlineThatTheOldRulesCouldNotSetIsNotOpen() {
    String rules =
        """
        .decl o(parcel: symbol, due: time) .output o
        o(p, x) :- scan{parcel: p, at: t}, x = %s, !{ scan{parcel: p, at: u}, t < u, u <= x }.
        %s
        """;
    scan("A", 38, "new");

    assertThat(
            rows(
                Event.NEVER,
                version(rules.formatted("bucket(t, 12) + 36", ".late scan 9ms"), "X"),
                84,
                version(rules.formatted("t + 40", ""), "X")))
        .containsExactly(List.of("A", 72L));
  }

  @Test
  void anEditAboveAWaitAsksOnlyAboutEachParcelsOwn() {
    String rules =
        """
        .decl quiet(parcel: symbol, due: time) .decl o(parcel: symbol, due: time, level: symbol) .output o
        quiet(p, t + 10) :- scan{parcel: p, at: t, status: "new"}, !{ scan{parcel: p, at: u}, t < u, u <= t + 10 }.
        quiet(p, v + 10) :- scan{parcel: p, at: t, status: "new"}, scan{parcel: p, at: v, status: "mid"},
            t < v, v <= t + 300, !{ scan{parcel: p, at: u}, v < u, u <= v + 10 }.
        o(p, x, "%s") :- quiet(p, x), !excused(p).
        """;
    scan("dealt with", 10, "new");
    scan("open", 95, "new");

    assertThat(
            rows(
                Event.NEVER,
                version(rules.formatted("unknown"), "X"),
                100,
                version(rules.formatted("none"), "X")))
        .containsExactlyInAnyOrder(
            List.of("dealt with", 20L, "unknown"), List.of("open", 105L, "none"));
  }

  @Test
  void aSharedWaitThatShowsNoTimeBringsNothingFromBeforeTheStart() {
    String rules =
        """
        .decl quiet(parcel: symbol) .decl o(parcel: symbol, at: time, level: symbol) .output o
        quiet(p) :- scan{parcel: p, at: t, status: "new"}, !{ scan{parcel: p, at: u}, t < u, u <= t + 2 }.
        o(p, v, "%s") :- quiet(p), scan{parcel: p, at: v, status: "done"}.
        """;
    scan("A", 10, "new");
    scan("A", 20, "done");

    assertThat(
            rows(50, version(rules.formatted("a"), "X"), 100, version(rules.formatted("b"), "X")))
        .isEmpty();
  }

  private void scan(String parcel, long at, String status) {
    history.add(new Fact("scan", "d0", at, List.of(parcel, "d0", at, status)));
  }

  private Case version(String text, String excused) {
    var events = new ArrayList<>(history);
    List.of("scan", "scan_late").forEach(stream -> events.add(new Event.Close(stream, "d0", 900)));
    return new Case(
        SCHEMA, Map.of("excused", List.of(List.of(excused))), List.of("d0"), text, 0, events);
  }

  private static List<List<Object>> rows(long start, Case first, long at, Case second) {
    ChangeChain chain = ChangeChain.of("finished", Reading.EACH_ROW, first, start);
    return ChangeChecker.rowsOf(chain.then(second, Beginning.at(at))).stream()
        .map(Row::values)
        .toList();
  }
}
