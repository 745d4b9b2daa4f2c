package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.ReportKeys;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportKeysTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock, due: time)
      .static width(depot: symbol, millis: number)
      .static cut_off(depot: symbol, at: time)
      .static zone(depot: symbol, name: symbol)
      .static stop(route: symbol, depot: symbol)
      """;
  private static final Map<String, List<List<Object>>> TABLES =
      Map.of(
          "width", List.of(List.of("a", 12L), List.of("b", 24L)),
          "cut_off", List.of(List.of("a", 100L)),
          "zone", List.of(List.of("a", "Europe/London"), List.of("b", "Asia/Tokyo")),
          "stop", List.of(List.of("r", "a"), List.of("r", "b")));

  private static final long JANUARY = Instant.parse("2027-01-15T12:00:00Z").toEpochMilli();
  private static final long CLOCKS_GO_BACK = Instant.parse("2027-10-31T01:00:00Z").toEpochMilli();

  private static final String LOCAL_COUNT =
      "n = count : { scan{depot: d, at: u}, w <= u, u <= end_of(w, \"day\", z) }";
  private static final String LOCAL_DAY =
      "tick(15m, w), zone(d, z), w = start_of(w, \"day\", z), " + LOCAL_COUNT;
  private static final String DAY = "scan{depot: d, at: t}, w = bucket(t, 1d), ";
  private static final String COUNT = "n = count : { scan{depot: d, at: u}, w <= u, u < w + 1d }";
  private static final String DAILY =
      ".decl daily(d: symbol, w: time, n: number) daily(d, w, n) :- " + DAY + COUNT + ".";

  @Test
  void theGroupOfACountIsItsKey() {
    assertThat(keyOf("symbol time number", "o(d, w, n) :- " + DAY + COUNT + "."))
        .contains(List.of(0, 1));
    assertThat(keyOf("number time symbol", "o(n, w, d) :- daily(d, w, n)." + DAILY))
        .contains(List.of(1, 2));
  }

  @Test
  void whatIsComputedFromATotalIsOneToo() {
    assertThat(
            keyOf(
                "symbol time number symbol",
                "o(d, w, n / 24, s) :- daily(d, w, n), s = to_string(n)." + DAILY))
        .contains(List.of(0, 1));
  }

  @Test
  void aWindowMayBeShownByItsEndOrByATerm() {
    assertThat(keyOf("symbol time number", "o(d, w + 1d, n) :- " + DAY + COUNT + "."))
        .contains(List.of(0, 1));
    assertThat(
            keyOf(
                "time number",
                "o(bucket(t, 1d), n) :- scan{at: t}, n = count : { scan{at: u}, bucket(u, 1d) = bucket(t, 1d) }."))
        .contains(List.of(0));
  }

  @Test
  void aDayMayBeShownAsTextIfThatHasTheWholeDate() {
    String rules = "o(d, format_time(w, \"%s\", \"UTC\"), n) :- daily(d, w, n).";
    for (String whole : List.of("%F", "%d %b %Y", "%F %H:%M")) {
      assertThat(keyOf("symbol symbol number", rules.formatted(whole) + DAILY))
          .contains(List.of(0, 1));
    }
    for (String part : List.of("%A", "%d %b", "%Y-%m")) {
      assertThat(keyOf("symbol symbol number", rules.formatted(part) + DAILY)).isEmpty();
    }
    assertThat(keyOf("symbol number number", "o(d, w / 1d, n) :- daily(d, w, n)." + DAILY))
        .contains(List.of(0, 1));
    assertThat(keyOf("symbol number number", "o(d, w / 2d, n) :- daily(d, w, n)." + DAILY))
        .isEmpty();
  }

  @Test
  void aWinnerIsATotalOfItsGroup() {
    assertThat(
            keyOf(
                "time symbol number",
                "o(w, d, n) :- daily(d, w, n), n = max m : { daily(_, w, m) }." + DAILY))
        .contains(List.of(0));
  }

  @Test
  void totalsThatARangeJoinsAreNoKeyIfTheyComeAtOnce() {
    String rules =
        (".decl day(d: symbol, w: time, z: symbol, n: number) day(d, w, z, n) :- %s."
                .formatted(LOCAL_DAY))
            + " o(d, format_time(w, \"%F\", z), n, m) :- day(d, w, z, n), day(d, v, z, m), ";
    String types = "symbol symbol number number";

    assertThat(keyOf(types, rules + "w - 7d <= v, v < w.")).contains(List.of(0, 1));
    assertThat(keyOf(types, rules + "w < v, v <= w + 7d.")).contains(List.of(0, 1, 3));
  }

  @Test
  void aTableMayGiveTheLengthOfAWindow() {
    assertThat(
            keyOf(
                "symbol time number",
                "o(d, w, n) :- " + DAY + "width(d, k), " + COUNT.replace("1d", "k") + "."))
        .contains(List.of(0, 1));
  }

  /** The key would drop the totals of all later days. */
  @Test
  void aRowThatHidesAPartOfItsGroupHasNoKey() {
    assertThat(keyOf("symbol number", "o(d, n) :- " + DAY + COUNT + ".")).isEmpty();
    assertThat(keyOf("symbol number", "o(d, n) :- cut_off(d, w), " + COUNT + ".")).isEmpty();
    assertThat(keyOf("symbol number", "o(d, n) :- width(d, w), " + COUNT + ".")).isEmpty();
  }

  @Test
  void anAlertHasNoKey() {
    assertThat(keyOf("symbol time", "o(d, w) :- " + DAY + COUNT + ", n > 3.")).isEmpty();
    assertThat(
            keyOf(
                "symbol time",
                "o(d, t + k) :- scan{depot: d, at: t}, k = sum x : { width(d, x) }."))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "format_time(w, \"%F\", z)",
        "cat(\"x\", format_time(w, \"%F\", z))",
        "cat(z, format_time(w, \"%Y%m%d\", z))",
        "lower(format_time(end_of(w, \"day\", z), \"%a %d %b %Y\", z))",
        "to_string(end_of(w, \"day\", z))",
        "to_string(to_number(format_time(w, \"%Y%j\", z)))",
        "cat(to_string(part_of(w, \"year\", z)), \"-\", format_time(w, \"%m-%d\", z))",
        "substr(format_time(w, \"%F %T\", z), 0, 10)",
        "to_string(part_of(w, \"year\", z) * 10000 + part_of(w, \"month\", z) * 100 + part_of(w, \"day\", z))",
        "format_time(w, \"%F\")"
      })
  void aLocalDayMayHaveAnyLabelThatTellsItFromOthers(String label) {
    assertThat(keyOf("symbol symbol number", "o(d, %s, n) :- %s.".formatted(label, LOCAL_DAY)))
        .contains(List.of(0, 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"format_time(t, \"%F\")", "format_time(w + 1d - 1, \"%F\")", "to_string(t / 1d)"})
  void theLabelMayBeThatOfAnyTimeInTheWindow(String label) {
    assertThat(keyOf("symbol symbol number", "o(d, %s, n) :- %s%s.".formatted(label, DAY, COUNT)))
        .contains(List.of(0, 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "substr(format_time(w, \"%F\", z), 0, 9)",
        "to_string(part_of(w, \"month\", z) * 10 + part_of(w, \"day\", z))"
      })
  void butNotOneThatRunsDaysTogether(String label) {
    assertThat(
            found(
                "symbol symbol number", "o(d, %s, n) :- %s.".formatted(label, LOCAL_DAY), JANUARY))
        .isEmpty();
  }

  @Test
  void aLabelWithNoYearRecursYearly() {
    String days = "o(d, format_time(w, \"%a %d %b\", z), n) :- " + LOCAL_DAY + ".";
    String weeks = "o(d, part_of(w, \"week\", z), n) :- " + LOCAL_DAY.replace("day", "week") + ".";
    var yearly = new ReportKeys.Key(List.of(0, 1), true);

    assertThat(found("symbol symbol number", days, JANUARY)).contains(yearly);
    assertThat(found("symbol number number", weeks, JANUARY)).contains(yearly);
  }

  @Test
  void aLabelOfAFactMustNotStraddleItsWindows() {
    String rules = "o(d, format_time(t, \"%F\", \"Asia/Tokyo\"), n) :- " + DAY + COUNT + ".";

    assertThat(keyOf("symbol symbol number", rules)).isEmpty();
  }

  @Test
  void anHourThatTheClocksShowTwiceIsNoKey() {
    String rules =
        "o(d, format_time(w, \"%F %H\", z), n) :- tick(1h, w), zone(d, z), "
            + COUNT.replace("1d", "1h")
            + ".";

    assertThat(keyOf("symbol symbol number", rules, JANUARY)).contains(List.of(0, 1));
    assertThat(keyOf("symbol symbol number", rules, CLOCKS_GO_BACK)).isEmpty();
  }

  @Test
  void aTableFixesOnlyWhatItHasOneRowFor() {
    String rules = "o(r, format_time(w, \"%F\", z), n) :- stop(r, d), " + LOCAL_DAY + ".";

    assertThat(keyOf("symbol symbol number", rules)).isEmpty();
  }

  @Test
  void aFactThatIsJoinedWithAWinnerIsNoTotal() {
    String origin = "_ = min u : { scan{parcel: p, depot: e, at: u} }.";

    assertThat(keyOf("symbol symbol", "o(p, e) :- scan{parcel: p}, " + origin))
        .contains(List.of(0));
    assertThat(keyOf("symbol symbol time", "o(p, e, t) :- scan{parcel: p, at: t}, " + origin))
        .isEmpty();
    assertThat(keyOf("symbol symbol symbol", "o(p, e, d) :- scan{parcel: p, depot: d}, " + origin))
        .isEmpty();
  }

  @Test
  void theWinnersOfADayAreDecidedTogether() {
    assertThat(
            keyOf(
                "time symbol number",
                "o(w, d, n) :- tick(1d, w), n = top(3) m : { daily(d, w, m) }." + DAILY))
        .contains(List.of(0));
  }

  @Test
  void rulesShareKeysOnlyIfTheyShareDeadlines() {
    String whole = "o(d, w, n) :- " + DAY + COUNT + ". ";
    String zeros = "o(d, w, 0) :- zone(d, _), tick(1d, w), !" + COUNT.substring(12) + ".";
    String types = "symbol time number";

    assertThat(keyOf(types, whole + zeros)).contains(List.of(0, 1));
    assertThat(keyOf(types, whole + whole.replace("w + 1d", "w + 6h"))).isEmpty();
    assertThat(keyOf(types, whole + "o(d, w, -1) :- " + DAY + "t > 0.")).isEmpty();
    assertThat(keyOf(types, whole + "o(d, w, -1) :- " + DAY + COUNT + ", n >= 3.")).isEmpty();
  }

  @Test
  void orIfNoKeyCanComeFromBoth() {
    String whole = "o(\"day\", w, n) :- " + DAY + "d = \"a\", " + COUNT + ". ";

    assertThat(
            keyOf(
                "symbol time number",
                whole + whole.replace("\"day\"", "\"night\"").replace("w + 1d", "w + 6h")))
        .contains(List.of(0, 1));
  }

  @Test
  void aScansLocalDayMayHaveARuleForZeros() {
    String head = "o(d, format_time(w, \"%F\", z), ";
    String counts =
        "n) :- scan{depot: d, at: t}, zone(d, z), w = start_of(t, \"day\", z), "
            + LOCAL_COUNT
            + ". ";
    String zeros = "0) :- " + LOCAL_DAY.replace("n = count : ", "!") + ".";

    assertThat(keyOf("symbol symbol number", head + counts)).contains(List.of(0, 1));
    assertThat(keyOf("symbol symbol number", head + counts + head + zeros)).contains(List.of(0, 1));
  }

  private static Optional<List<Integer>> keyOf(String types, String rules) {
    return keyOf(types, rules, JANUARY);
  }

  private static Optional<List<Integer>> keyOf(String types, String rules, long at) {
    return found(types, rules, at).filter(key -> !key.recursYearly()).map(ReportKeys.Key::columns);
  }

  private static Optional<ReportKeys.Key> found(String types, String rules, long at) {
    var columns = new ArrayList<String>();
    for (String type : types.split(" ", -1)) {
      columns.add("c" + columns.size() + ": " + type);
    }
    String text = ".decl o(%s) .output o %s".formatted(String.join(", ", columns), rules);
    Schema schema = Language.schema(new Source("schema", SCHEMA)).orElseThrow();
    Program program = Language.check(schema, new Source("program", text)).orElseThrow();
    var tables = new Case(SCHEMA, TABLES, List.of("a", "b"), "", 0, List.of());
    return new ReportKeys(program, probe -> VersionChain.answers(probe, tables), at).keyOf("o");
  }
}
