package dev.tallymark.analyzer.lookback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReportKeysTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
                  .stream scan(parcel: symbol, depot: symbol owner, at: time clock, due: time)
                  .static width(depot: symbol, millis: number)
                  .static cut_off(depot: symbol, at: time)
                  """))
          .orElseThrow();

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

  private static Optional<List<Integer>> keyOf(String types, String rules) {
    var columns = new ArrayList<String>();
    for (String type : types.split(" ", -1)) {
      columns.add("c" + columns.size() + ": " + type);
    }
    String text = ".decl o(%s) .output o %s".formatted(String.join(", ", columns), rules);
    return ReportKeys.of(Language.check(SCHEMA, new Source("program", text)).orElseThrow(), "o");
  }
}
