package dev.tallymark.analyzer.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GuessesTest {
  private static final Schema SCHEMA =
      Language.schema(Analyzed.read(Analyzed.NORTHGATE.resolve("schema.dl"))).orElseThrow();
  private static final String HEAD =
      ".decl o(t: time, s: symbol)\n.output o\n.decl r(s: symbol, n: number)\n";

  @Test
  void aRuleThatNoOutputDependsOnLearnsNothing() {
    String text =
        """
        .decl o, unused(p: symbol) .output o
        o(p) :- scan{parcel: p}.
        unused(x) :- scan{parcel: p, signer: "kim"}, x = substr(p, 0, 2).
        """;

    assertThat(Guesses.of(Language.check(SCHEMA, new Source("p.dl", text)).orElseThrow()))
        .isEqualTo(Guesses.NONE);
  }

  private static Guesses of(String rules) {
    return Guesses.of(Language.check(SCHEMA, new Source("p.dl", HEAD + rules)).orElseThrow());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "o(t, substr(p, 1, 1)) :- scan{parcel: p, at: t}.",
        "o(t, \"1\") :- scan{parcel: p, at: t}, substr(p, 1, 1) = \"1\".",
        "o(t, \"1\") :- scan{parcel: p, at: t}, match(\"NG1.*\", p).",
        "o(t, \"1\") :- scan{parcel: p, at: t}, q = p, contains(\"1\", q).",
        "o(t, \"1\") :- scan{parcel: p, at: t}, p < \"NG5\".",
        "o(t, s) :- n = range(0, 999), s = to_string(n), scan{parcel: cat(\"NG\", s), at: t}.",
        "r(cat(\"NG\", to_string(n)), n) :- n = range(0, 999). o(t, to_string(n)) :- scan{parcel: p, at: t}, r(p, n).",
        "r(p, 0) :- scan{parcel: p}. o(t, \"1\") :- scan{at: t}, r(q, _), strlen(q) = 3.",
        "o(t, \"1\") :- scan{at: t}, !{ scan{parcel: p, at: t}, contains(\"1\", p) }.",
        "o(t, to_string(n)) :- scan{at: t}, n = sum strlen(p) : { scan{parcel: p, at: t} }."
      })
  void aBlindedValueIsTakenApart(String rules) {
    assertThat(of(rules).takesApart()).isPresent();
  }

  @Test
  void noneOfNorthgatesProgramsTakesOneApart() throws IOException {
    try (Stream<Path> files = Files.list(Analyzed.NORTHGATE.resolve("programs"))) {
      for (Path file : files.filter(one -> one.toString().endsWith(".dl")).toList()) {
        Guesses guesses = Guesses.of(Language.check(SCHEMA, Analyzed.read(file)).orElseThrow());
        assertThat(guesses.takesApart()).as(file.toString()).isEmpty();
      }
    }
  }

  @Test
  void eachConstantThatABlindedValueMayMeetIsOneGuess() {
    Guesses guesses =
        of(
            "r(\"A\", 1). r(\"B\", 2). o(t, p) :- scan{parcel: p, at: t, status: \"arrive\"}, r(p, _), p != \"C\", p != \"A\".");

    assertThat(guesses.takesApart()).isEmpty();
    assertThat(guesses.atBlinded()).hasSize(3);
    assertThat(guesses.atPrivate()).isEmpty();
  }

  @Test
  void theSameConstantIsTheSameGuessInAnyProgram() {
    String rule = "o(t, %s) :- scan{depot: d, route: r, at: t, signer: \"%s\"}.";

    assertThat(of(rule.formatted("d", "kim")).atPrivate())
        .hasSize(1)
        .isEqualTo(of(rule.formatted("r", "kim")).atPrivate())
        .isNotEqualTo(of(rule.formatted("d", "lee")).atPrivate());
  }
}
