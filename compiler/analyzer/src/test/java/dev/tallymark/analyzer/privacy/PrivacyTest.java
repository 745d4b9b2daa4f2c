package dev.tallymark.analyzer.privacy;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PrivacyTest {
  private static final String DECLARATIONS =
      """
      .decl r(x: symbol)
      .output r
      .decl signed(d: symbol, s: symbol, t: time)
      signed(d, s, t) :- scan{depot: d, signer: s, at: t}.
      .decl who(p: symbol, s: symbol)
      who(p, s) :- scan{parcel: p, signer: s}.
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "r(p) :- scan{parcel: p, signer: \"kim\"}, customs{parcel: p}.",
        "r(p) :- scan{parcel: p, signer: s}, s != \"kim\", customs{parcel: p}.",
        "r(p) :- scan{parcel: p, at: t, signer: s}, !{ customs{parcel: p, at: u}, u < t, s != \"kim\" }.",
        "r(p) :- who(p, \"kim\"), customs{parcel: p}.",
        "r(p) :- scan{parcel: p, depot: d, signer: s}, signed(e, z, _), d = e, s != z, customs{parcel: p}.",
        "r(p) :- signed(d, s, t), !{ signed(d, s, u), u < t }, dispatch{parcel: p, next: d}.",
        "r(p) :- dispatch{parcel: p, next: d, at: t}, !{ signed(d, s, u), signed(d, s, v), u < v, v < t }.",
        "r(p) :- signed(d, s, _), count : { signed(d, s, _) } > 2, dispatch{parcel: p, next: d}.",
        "r(d) :- region(d, _), count : { signed(d, _, _) } > 2.",
        "r(n) :- region(_, n), tick(1h, w), 7 = sum t : { scan{at: t}, w <= t, t < w + 1h }."
      })
  void anAllowedUseSendsNothingPrivate(String rule) {
    Plan plan = Plans.plan(DECLARATIONS + rule, Plans.SHARDED);
    assertThat(Plans.sends(plan, 0))
        .isNotEmpty()
        .noneMatch(send -> send.matches(".*[( ](s|signer)[,)].*"));
    assertThat(Plans.compile(DECLARATIONS + rule, Plans.ONE_PROCESS).value()).isPresent();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '\'',
      textBlock =
          """
          private-output   | r(s) :- scan{signer: s}.
          private-output   | r(s) :- who(_, s), s = "kim".
          private-output   | r(x) :- x = "kim", scan{signer: s}, s = x.
          private-output   | .output who
          private-computed | r(cat(s, "!")) :- who(_, s).
          private-computed | r(p) :- who(p, s), strlen(s) = 3.
          private-computed | r(p) :- who(p, s), s < "m".
          private-computed | r(p) :- who(p, s), match("k.*", s).
          private-matched  | r(p) :- who(p, s), region(_, s).
          private-matched  | r(n) :- region(_, n), who(_, s), s != n.
          private-matched  | r(p) :- who(p, s), s = cat(p, "x").
          private-matched  | who(p, p) :- scan{parcel: p}.
          private-sent     | r(p) :- who(p, s), who(q, s), p != q.
          private-sent     | r(d) :- signed(d, s, t), !{ signed(_, s, u), u < t }.
          private-sent     | who(p, s) :- scan{parcel: p, signer: s}, customs{parcel: p}.
          private-sent     | r(p) :- region(p, _), count : { who(p, _) } > 1.
          private-sent     | r(d) :- tick(1h, w), signed(d, s, _), !{ signed(d, s, u), u <= w }.
          """)
  void everyOtherUseIsRefusedInEveryLayout(String code, String rule) {
    for (Layout layout : List.of(Plans.ONE_PROCESS, Plans.SHARDED)) {
      Result<Plan> result = Plans.compile(DECLARATIONS + rule, layout);
      assertThat(result.value()).isEmpty();
      assertThat(result.diagnostics())
          .filteredOn(diagnostic -> diagnostic.severity() == Diagnostic.Severity.ERROR)
          .allMatch(diagnostic -> diagnostic.help().isPresent())
          .extracting(Diagnostic::code)
          .containsOnly(code);
    }
  }

  /** Each tests the same guesses in another way. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "r(p) :- scan{parcel: p, signer: \"%d\"}.",
        "r(p) :- scan{parcel: p, signer: to_string(%d)}.",
        "r(p) :- who(p, s), z = s, \"%d\" != z.",
        "r(p) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u, signer: s}, u < t, s = \"%d\" }.",
        "who(p, \"%d\") :- scan{parcel: p}."
      })
  void theGuessesOfOneProgramAreBoundedAndExplained(String guess) {
    IntFunction<String> program =
        count ->
            DECLARATIONS
                + "r(p) :- who(p, _)."
                + IntStream.range(0, count).mapToObj(guess::formatted).collect(joining("\n"));
    assertThat(PrivateGuesses.of(Analyzed.program(program.apply(64))).counts())
        .containsExactly(Map.entry("scan.signer", 64));
    assertThat(Plans.compile(program.apply(64), Plans.SHARDED).value()).isPresent();
    assertThat(Plans.compile(program.apply(65), Plans.SHARDED).diagnostics())
        .extracting(Diagnostic::code)
        .containsExactly("private-guesses");
  }

  @Test
  void countedFactsLeaveAsNumbersAndAThresholdStillStreams() {
    Plan plan =
        Plans.plan(
            """
            .decl busy(r: symbol, w: time) .output busy
            busy(r, w) :- scan{route: r, at: u}, w = bucket(u, 1h),
                          count : { scan{route: r, at: t}, bucket(t, 1h) = w } >= 9.
            """,
            Plans.SHARDED);
    assertThat(Plans.sends(plan, 0))
        .anyMatch(send -> send.contains("ordinal"))
        .noneMatch(send -> send.contains("parcel"));
    assertThat(Plans.steps(plan, 1)).noneMatch(step -> step.startsWith("decide"));
  }
}
