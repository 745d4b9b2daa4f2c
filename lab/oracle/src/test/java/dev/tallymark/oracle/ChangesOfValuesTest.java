package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.change.Beginning;
import dev.tallymark.oracle.change.ChangeJudge.Reading;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Edits and tables that change what a row shows, judged by what the naive evaluator gives for each
 * version alone. Each parcel is picked up, arrives a day later, and is never delivered.
 */
class ChangesOfValuesTest {
  private static final long HOUR = 3_600_000;
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol, due: time)
      .static weight(status: symbol, h: number)
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "o(p, h) :- SCAN, weight(s, h), h > 0, y = x, UNMET",
        "o(p, y) :- SCAN, weight(s, h), h > 0, y = x + h * 1h, UNMET",
        "o(p, y) :- SCAN, weight(s, h), y = x + h * 1h, UNMET",
        "o(p, h) :- SCAN, h = sum k : { weight(s, k) }, h > 0, y = x, UNMET",
        "o(p, n) :- SCAN, weight(s, h), h > 0, n = count : { scan{parcel: p, at: u}, u <= x + h }",
        "o(p, n) :- SCAN, weight(s, 1), n = count : { scan{parcel: p, status: z, at: u}, weight(z, 1), u <= x }",
        "o(p, n) :- SCAN, !weight(s, 0), n = count : { scan{parcel: p, status: z, at: u}, weight(z, _), u <= x }"
      })
  void tablesThatSwapStatusesByANumberLoseNoRow(String rule) {
    var _ = rowsOf(version(rule, 0, 1), version(rule, 1, 0));
    var _ = rowsOf(version(rule, 0, 1), version(rule, 1, 1), version(rule, 1, 0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "o(d, y) :- PICKUP, y = bucket(t, 1d) + HOURS * 1h, UNMET",
        "o(d, y) :- PICKUP, y = t + HOURS * 25m, UNMET",
        "o(d, y) :- PICKUP, y = bucket(x, 1d) + HOURS * 1h, UNMET",
        "o(format_time(y, \"%F\"), 0) :- PICKUP, y = bucket(t, 1d) + HOURS * 1h, UNMET",
        "o(cat(d, to_string(n)), w + HOURS * 1h) :- PICKUP, w = bucket(t, 1d),"
            + " n = count : { scan{depot: d, status: \"pickup\", at: u}, bucket(u, 1d) = w }"
      })
  void aShownTimeThatMovesSkipsNoRow(String rule) {
    var _ = rowsOf(text(rule.replace("HOURS", "24")), text(rule.replace("HOURS", "72")));
    String listed = rule.replace("HOURS", "h") + ", weight(\"pickup\", h)";
    var _ = rowsOf(version(listed, 24, 0), version(listed, 72, 0), version(listed, 96, 0));
  }

  /** A table that does the same is not held to that, since its rows rest on other scans. */
  @Test
  void norDoesAnEditThatMovesTheNumberOfADay() {
    String rule = "o(d, part_of(t + %dh, \"day\")) :- SCAN";
    var _ = rowsOf(text(rule.formatted(24)), text(rule.formatted(72)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "o(p, part_of(t, \"day\", ZONE)) :- SCAN",
        "o(p, to_number(format_time(t, \"%Y%m%d\", ZONE))) :- SCAN"
      })
  void norDoesAnotherZone(String rule) {
    Case west = text(rule.replace("ZONE", "\"Pacific/Pago_Pago\""));
    Case east = text(rule.replace("ZONE", "\"Asia/Tokyo\""));
    var _ = rowsOf(west, east);
    var _ = rowsOf(east, west);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "o(p, y) :- PICKUP, weight(s, h), y = x + h * 1h, UNMET",
        "o(p, y) :- PICKUP, weight(s, h), y = t + h * 1h, UNMET",
        "o(p, y) :- PICKUP, h = max k : { weight(s, k) }, y = t + h * 1h, UNMET",
        "o(p, y) :- SCAN, s != \"arrive\", h = max k : { weight(s, k) }, y = x + h * 1h, UNMET",
        "o(p, n) :- PICKUP, weight(s, h), n = count : { scan{parcel: p, at: u}, t <= u, u <= t + h * 1h }"
      })
  void tablesOfOtherWaitsAnswerEachParcel(String rule) {
    Set<Row> rows = rowsOf(version(rule, 12, 1), version(rule, 48, 2), version(rule, 30, 3));

    assertThat(rows.stream().map(row -> row.values().getFirst()).distinct()).hasSize(40);
  }

  /** Checks the goals, and that none is missing which all versions give. */
  private static Set<Row> rowsOf(Case... versions) {
    ChangeChain chain = ChangeChain.of("values", Reading.EACH_ROW, versions[0]);
    for (int i = 1; i < versions.length; i++) {
      chain = chain.then(versions[i], Beginning.at((84 + 7L * i) * HOUR));
    }
    Set<Row> given = ChangeChecker.rowsOf(chain);
    List<Set<Row>> alone = Stream.of(versions).map(one -> Row.all(one.model())).toList();
    var owed = new HashSet<>(alone.getFirst());
    alone.forEach(owed::retainAll);
    assertThat(owed).filteredOn(row -> !given.contains(row)).as("lost").isEmpty();
    assertThat(given).isNotEmpty();
    return given;
  }

  private static Case text(String rule) {
    return version(rule, 0, 0);
  }

  private static Case version(String rule, long pickup, long arrival) {
    var history = new ArrayList<Event>();
    for (int i = 0; i < 40; i++) {
      String depot = "d" + i % 2;
      long first = i * 5 * HOUR;
      for (String status : List.of("pickup", "arrive")) {
        long at = status.equals("pickup") ? first : first + 24 * HOUR;
        history.add(
            new Fact("scan", depot, at, List.of("p" + i, depot, at, status, first + 120 * HOUR)));
      }
    }
    List<String> depots = List.of("d0", "d1");
    depots.forEach(depot -> history.add(new Event.Close("scan", depot, 1_000 * HOUR)));
    return new Case(
        SCHEMA,
        Map.of("weight", List.of(List.of("pickup", pickup), List.of("arrive", arrival))),
        depots,
        ".decl o(name: symbol, value: %s) .output o %s."
            .formatted(
                rule.matches("o\\(\\w+, (h|n|part_of|to_number)\\b.*") ? "number" : "time",
                rule.replace("PICKUP", "SCAN, s = \"pickup\"")
                    .replace("SCAN", "scan{parcel: p, depot: d, status: s, at: t, due: x}")
                    .replace("UNMET", "!{ scan{parcel: p, status: \"done\", at: u}, u <= y }")),
        0,
        history);
  }
}
