package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.oracle.change.Beginning;
import dev.tallymark.oracle.change.ChangeJudge.Reading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A millisecond stands for an hour. No scan ever comes, so each deadline that stands has a row. */
class OpenDeadlinesTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock)
      .static hour(parcel: symbol, hour: number)
      .static holiday(parcel: symbol, day: time)
      .static workday(day: time)
      """;
  private static final String PICKED_TICKS =
      "o(p, bucket(x, 24)) :- hour(p, h), tick(1, x), x < 72, x %% 24 = h, !holiday(p, bucket(x, 24)),"
          + " !{ scan{parcel: p, at: u}, x < u, u <= x + %d }.";

  private final Map<String, List<List<Object>>> tables =
      new HashMap<>(
          Map.of(
              "hour", List.of(),
              "holiday", List.of(),
              "workday", LongStream.of(0, 24, 48, 72).mapToObj(List::<Object>of).toList()));
  private final List<Case> versions = new ArrayList<>();
  private final List<Long> times = new ArrayList<>();

  @Test
  void aHolidayThatMovesIsCalledOffAndTheDayThatItLeftCatchesUp() {
    moveTheHolidayAndTheHour("w");

    assertThat(rows()).isEqualTo("a0 a24 a72");
  }

  @Test
  void deadlinesCatchUpFromTheLastThatHadPassed() {
    moveTheHolidayAndTheHour("x");

    assertThat(rows()).isEqualTo("a10 a14 a38 a86");
  }

  private void moveTheHolidayAndTheHour(String shown) {
    String rules =
        ("o(p, %s) :- hour(p, h), workday(w), x = w + h, !holiday(p, w),"
                + " !{ scan{parcel: p, at: u}, x - 2 < u, u <= x }.")
            .formatted(shown);
    put("hour", 10);
    put("holiday", 24);
    from(Event.NEVER, rules);
    put("hour", 14);
    put("holiday", 48);
    from(50, rules);
  }

  @Test
  void aHolidayThatMovesToTodayCallsOffTheDeadlineOfAPassedTick() {
    String rules =
        "o(p, w) :- hour(p, h), tick(24, w), w < 96, !holiday(p, w),"
            + " x = w + h, w <= x, !{ scan{parcel: p, at: u}, w < u, u <= x }.";
    put("hour", 20, 1);
    put("holiday", 24);
    from(Event.NEVER, rules);
    put("holiday", 48);
    from(50, rules);

    assertThat(rows()).isEqualTo("a0 a24 a72 b0 b24 b48 b72");
  }

  @Test
  void aHolidayCallsOffTheWaitOfAPickedTick() {
    put("hour", 10, 11);
    from(Event.NEVER, PICKED_TICKS.formatted(4));
    put("hour", 9, 11);
    put("holiday", 24, 24);
    from(37, PICKED_TICKS.formatted(2));

    assertThat(rows()).isEqualTo("a0 a48 b0 b48");
  }

  @Test
  void aPickedTickThatMovesFurtherThanItWaitsKeepsItsRow() {
    put("hour", 20, 22);
    from(Event.NEVER, PICKED_TICKS.formatted(6));
    put("hour", 10, 22);
    from(46, PICKED_TICKS.formatted(1));

    assertThat(rows()).isEqualTo("a0 a24 a48 b0 b24 b48");
  }

  @Test
  void aDeadlineAtMidnightThatIsPutOffComesWithBothTimes() {
    String rules =
        "o(p, x) :- hour(p, _), tick(24, w), w < 72, x = w + %d,"
            + " !{ scan{parcel: p, at: u}, x - 2 < u, u <= x }.";
    put("hour", 0);
    from(Event.NEVER, rules.formatted(0));
    from(30, rules.formatted(5));

    assertThat(rows()).isEqualTo("a0 a24 a29 a53");
  }

  @Test
  void aListedDeadlineWhoseTickHasPassedKeepsItsRowIfItMovesIntoThePast() {
    String rules =
        "o(p, 0) :- hour(p, x), tick(%1$d, w), x <= w, w < x + %1$d,"
            + " !{ scan{parcel: p, at: u}, u <= w }.";
    put("hour", 51, 46);
    from(Event.NEVER, rules.formatted(4) + "\n.late scan 10ms");
    from(56, rules.formatted(5));

    assertThat(rows()).isEqualTo("a0 b0");
  }

  @Test
  void aRecursionCanBeEditedAgainAtTheEndOfADay() {
    String rules =
        """
        .decl seen(p: symbol, t: time)
        seen(p, t) :- scan{parcel: p, depot: "d0", at: t}.
        seen(p, u) :- seen(p, t), scan{parcel: p, at: u}, t < u, u <= t + 5.
        o(p, bucket(t, 24)) :- seen(p, t).
        """;
    from(Event.NEVER, rules);
    from(51, rules + "// edited");
    from(71, rules + ".late scan 9ms");

    assertThat(rows()).isEmpty();
  }

  /** The values are those of the parcels a, b and so on. */
  private void put(String table, long... values) {
    var rows = new ArrayList<List<Object>>();
    for (long value : values) {
      rows.add(List.of(Character.toString('a' + rows.size()), value));
    }
    tables.put(table, rows);
  }

  private void from(long time, String rules) {
    times.add(time);
    versions.add(
        new Case(
            SCHEMA,
            Map.copyOf(tables),
            List.of("d0"),
            ".decl o(p: symbol, t: time) .output o " + rules,
            0,
            List.of(new Event.Close("scan", "d0", 150), new Event.Close("scan_late", "d0", 150))));
  }

  private String rows() {
    ChangeChain chain = ChangeChain.of("deadlines", Reading.EACH_ROW, versions.getFirst());
    for (int place = 1; place < versions.size(); place++) {
      chain = chain.then(versions.get(place), Beginning.at(times.get(place)));
    }
    var rows = new TreeSet<String>();
    ChangeChecker.rowsOf(chain)
        .forEach(row -> rows.add("" + row.values().getFirst() + row.values().getLast()));
    return String.join(" ", rows);
  }
}
