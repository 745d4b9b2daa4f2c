package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.oracle.Fact;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Questions that name no start, where facts begin late, have expired or are written off. */
class WhereQuestionsBeginTest {
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;
  private static final long IN_2024 = 20_000 * DAY;
  private static final String[] ALL = {"d000", "d001", "d002"};
  private static final String QUIET =
      ".decl o(w: time) .output o o(w) :- tick(1d, w), !{ scan{at: t}, w <= t, t < w + 1d }.";
  private static final String SINCE =
      """
      .decl since, early, o(d: symbol, w: time) .output o
      since("old", 0). since("new", %s).
      .decl quiet(w: time)
      quiet(w) :- tick(1d, w), !{ scan{at: t}, w <= t, t < w + 1d }.
      early(d, w) :- quiet(w), since(d, s), w < s.
      o(d, w) :- quiet(w), %s.
      """;

  private final QuestionFleet fleet =
      new QuestionFleet(
          1, ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)", Map.of(), 2);

  @Test
  void ticksBeginAtTheFleetsFirstFact() {
    fleet.closeAll(IN_2024 - 9 * DAY, ALL);
    assertThat(ask(QUIET)).hasSize(0);
    scan("d000", IN_2024 + 3 * DAY);
    scan("d001", IN_2024 + 2 * DAY);
    scan("d001", IN_2024 + HOUR);
    fleet.closeAll(IN_2024 + 4 * DAY - 1, ALL);
    assertThat(ask(QUIET)).containsExactly(List.of("o", IN_2024 + DAY));
    assertThat(ask(QUIET, StartPoint.at(IN_2024 - 2 * DAY))).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"w >= " + IN_2024, "w / 1d >= 20000", "a = 200, b = 100, w / 1d >= a * b"})
  void aDateInTheRulesKeepsTicksBeforeTheFirstFact(String bound) {
    scan("d000", IN_2024 + 2 * DAY + HOUR);
    fleet.closeAll(IN_2024 + 3 * DAY - 1, ALL);
    assertThat(ask(QUIET.replace("!{", bound + ", !{")))
        .containsExactlyInAnyOrder(List.of("o", IN_2024), List.of("o", IN_2024 + DAY));
  }

  @ParameterizedTest
  @ValueSource(strings = {"w < 30000 * 1d", "w % (2 * 12h) = 0", "a = 30000, w / 1d != a"})
  void aDateThatLeavesTicksFrom1970DoesNotKeepThem(String test) {
    scan("d000", IN_2024 + HOUR);
    fleet.closeAll(IN_2024 + 2 * DAY - 1, ALL);

    assertThat(ask(QUIET.replace("!{", test + ", !{")))
        .containsExactly(List.of("o", IN_2024 + DAY));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b = 19999d",
        "tick(1d, b), a = 19999, b / 1d = a",
        "tick(1d, b), n = count : { scan{at: u}, b <= u, u < b + 1d }, b / 1d + 5 * n = 19999"
      })
  void noStartIsChosenIfItCouldDropTheRowsOfAnotherRule(String deadline) {
    scan("d000", IN_2024 + HOUR);
    fleet.closeAll(IN_2024 + DAY - 1, ALL);
    String other = " o(b) :- %s, !{ scan{at: t}, t <= b }.".formatted(deadline);

    assertThatThrownBy(() -> ask(QUIET + other)).hasMessageContainingAll("1970", "`start`");
    assertThat(ask(QUIET.replace("!{", "w >= 20000d, !{") + other))
        .containsExactly(List.of("o", IN_2024 - DAY));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "o(w) :- tick(1d, w), n = count : %s, n = 1.",
        "o(w) :- tick(1d, w), w %% 2d = 0, n = count : %s, m = 2 * n, m = 2.",
        ".decl c(w: time, n: number) c(w, n) :- tick(1d, w), n = count : %s. o(w) :- c(w, n), n > 0.",
        ".decl k(n: number) k(1). o(w) :- tick(1d, w), k(m), n = count : %s, n = m.",
        "o(w) :- tick(1d, w), w >= 19000d, w < 30000d, n = count : %s, n = 1.",
        "o(w) :- tick(1d, w), m = max t : %s, m != 19000d.",
        ".decl c(w: time) c(w) :- tick(1d, w), !%s. o(w) :- tick(1d, w), !c(w)."
      })
  void aRuleThatNeedsAFactHasNoRowBeforeTheFirst(String busy) {
    scan("d000", IN_2024 + HOUR);
    fleet.closeAll(IN_2024 + 2 * DAY - 1, ALL);

    assertThat(ask(QUIET + " " + busy.formatted("{ scan{at: t}, w <= t, t < w + 1d }")))
        .containsExactlyInAnyOrder(List.of("o", IN_2024), List.of("o", IN_2024 + DAY));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".decl none(n: number) o(w) :- none(_), tick(1d, w), w > 19000d, %s.",
        "o(w) :- tick(1d, w), w %% 2d = 1, %s.",
        "o(w) :- tick(1d, w), w >= 20001d, %s.",
        "o(w) :- w = 20001d, %s.",
        ".decl day(w: time) day(20001d). o(w) :- day(w), tick(1d, w), %s.",
        "o(w) :- o(v), tick(1d, w), w = v + 7d, %s."
      })
  void norHasOneThatItsTablesOrTestsKeepFromAnsweringThen(String other) {
    scan("d000", IN_2024 + HOUR);
    fleet.closeAll(IN_2024 + 2 * DAY - 1, ALL);

    assertThat(ask(QUIET + " " + other.formatted("!{ scan{at: t}, w <= t, t < w + 1d }")))
        .containsExactly(List.of("o", IN_2024 + DAY));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "since(d, s), w >= s",
        "since(d, s), m = max(w, s), m < w + 1d",
        "since(e, s), w >= s, d = cat(e, to_string(w))",
        "since(d, s), s <= w, w < s + 9000d",
        "since(d, s), day = w / 1d, s / 1d - day <= 0",
        "since(d, _), !{ since(d, s), w < s }",
        "since(d, _), _ = max s : { since(d, s), s <= w }",
        "since(d, _), !early(d, w)"
      })
  void noStartIsChosenIfATableGivesSomeRowsOfARuleADate(String bound) {
    scan("d000", IN_2024 + HOUR);
    fleet.closeAll(IN_2024 + 2 * DAY - 1, ALL);

    assertThatThrownBy(() -> ask(SINCE.formatted("19990d", bound)))
        .hasMessageContainingAll("1970", "`start`");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "w >= s",
        "s < w + 1d",
        "m = max(w, s), m < w + 1d",
        "a = w - s, a >= 0",
        "start_of(w, \"day\", \"UTC\") >= s",
        "count : { since(d, x), x <= w } > 0",
        "_ = max x : { since(d, x), x <= w }",
        "w / 1d >= s / 1d",
        "!{ since(d, x), w < x }"
      })
  void butOneIsIfThatDateIsAfterTheFirstFact(String bound) {
    scan("d000", IN_2024 + HOUR);
    fleet.closeAll(IN_2024 + 3 * DAY - 1, ALL);

    assertThat(ask(SINCE.formatted("20002d", "since(d, s), " + bound)))
        .containsExactlyInAnyOrder(
            List.of("o", "old", IN_2024 + DAY),
            List.of("o", "old", IN_2024 + 2 * DAY),
            List.of("o", "new", IN_2024 + 2 * DAY));
    assertThat(ask(SINCE.formatted("19990d", "since(d, _), !since(d, w)"))).hasSize(4);
  }

  @Test
  void oneFactWithABrokenClockDoesNotBringTicksFrom1970() {
    scan("d000", 5);
    scan("d000", IN_2024);
    fleet.closeAll(IN_2024 + DAY, ALL);

    assertThatThrownBy(() -> ask(QUIET)).hasMessageContainingAll("1970", "`start`");
  }

  @Test
  void aSilentDepotMayHaveTheFirstFact() {
    scan("d000", IN_2024 + 2 * DAY);
    scan("d001", IN_2024);
    fleet.closeAll(IN_2024 + 3 * DAY, ALL);
    var _ = fleet.world.network().isolate(ScriptedFleet.site("d001"));
    assertThatThrownBy(() -> fleet.start(QUIET, Optional.empty(), OptionalLong.of(IN_2024)))
        .hasMessageContainingAll("d001", "`start`");
  }

  @Test
  void aClockThatBeganIn1970TicksFromZero() {
    scan("d000", 2 * DAY);
    fleet.closeAll(3 * DAY - 1, ALL);
    assertThat(ask(QUIET)).containsExactlyInAnyOrder(List.of("o", 0L), List.of("o", DAY));
  }

  @ParameterizedTest
  @ValueSource(strings = {"_", "\"P\""})
  void aDateInTheRulesIsNoConsentToAWriteOff(String parcel) {
    String dated =
        ".decl o(t: time) .output o o(t) :- scan{parcel: %s, at: t}, t >= 1h.".formatted(parcel);
    writeOffAfter(2 * HOUR);
    assertThatThrownBy(() -> ask(dated)).hasMessageContaining("written off");
    assertThat(ask(dated, StartPoint.hidingBefore(HOUR))).isEmpty();
  }

  @Test
  void norIsAnExpiry() {
    expireThrough(50 * HOUR);
    writeOffAfter(200 * HOUR);
    assertThatThrownBy(
            () -> ask(".decl o(t: time) .output o o(t) :- scan(p, _, t), scan(p, _, u), u < t."))
        .hasMessageContaining("written off");
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, DAY, 7 * DAY})
  void countsBeginAtTheFirstWholeBucketIfFactsExpiredAtTheStartOfOne(long length) {
    expireThrough(10 * length, 11 * length + 5, 12 * length + 5);
    String counts =
        """
        .decl o(w: time, n: number) .output o
        o(w, n) :- scan{at: t}, w = bucket(t, %d), n = count : { scan{at: u}, bucket(u, %d) = w }.
        """;
    assertThat(ask(counts.formatted(length, length)))
        .containsExactlyInAnyOrder(List.of("o", 11 * length, 1L), List.of("o", 12 * length, 1L));
  }

  private void expireThrough(long time, long... laterScans) {
    scan("d000", 1);
    for (long at : laterScans) {
      scan("d000", at);
    }
    fleet.closeAll(3 * time, ALL);
    fleet.world.run(5_000);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * time), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire(time, 2 * time));
    fleet.world.run(5_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isEqualTo(time);
  }

  private void writeOffAfter(long time) {
    fleet.deploy("any", ".decl o(t: time) .output o o(t) :- scan{at: t}.", StartPoint.at(time - 1));
    scan("d001", time);
    fleet.closeAll(time, ALL);
    fleet.world.run(10_000);
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(30_000);
  }

  private Set<List<Object>> ask(String source) {
    return fleet.finish(fleet.start(source, Optional.empty(), OptionalLong.empty()));
  }

  private Set<List<Object>> ask(String source, StartPoint start) {
    return fleet.finish(fleet.start(source, Optional.of(start), OptionalLong.empty()));
  }

  private void scan(String depot, long at) {
    fleet.play(new Fact("scan", depot, at, List.of("P", depot, at)));
  }
}
