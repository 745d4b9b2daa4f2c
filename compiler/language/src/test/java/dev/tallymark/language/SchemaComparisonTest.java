package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.declare.SchemaComparison;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaComparisonTest {
  private static final String FIRST =
      """
      .type Name <: symbol
      .stream s(d: symbol owner, t: time clock, x: number, y: number = 1)
      .static r(a: symbol)
      """;

  private static Schema schema(String text) {
    return Language.schema(new Source("schema", text)).orElseThrow();
  }

  private static Result<Schema> after(Schema current, String text) {
    var source = new Source("schema", text);
    return Language.schema(source)
        .then(
            wanted ->
                SchemaComparison.addition(current, wanted, source)
                    .then(added -> Result.of(added.applyTo(current, wanted), List.of())));
  }

  @Test
  void whatIsNewIsNumberedLastWhereverItIsWritten() {
    Schema grown =
        after(
                schema(FIRST),
                ".stream n(d: symbol owner, t: time clock)\n"
                    + FIRST.replace("s(", "s(w: float = -2, "))
            .orElseThrow();

    assertThat(grown.streams())
        .extracting(Relation::name)
        .containsExactly("s", "s_late", "n", "n_late");
    Relation late = grown.streams().get(1);
    assertThat(late.columnNames()).containsExactly("d", "t", "x", "y", "recorded", "w");
    assertThat(grown.layout(late).written()).containsExactly(5, 0, 1, 2, 3, 4);
    assertThat(grown.layout(late).defaultOf(5)).contains(Double.doubleToLongBits(-2));
  }

  @Test
  void noAdditionHidesTheTicks() {
    String withTick = FIRST + ".static tick(period: number, at: time)\n";
    assertThat(after(schema(FIRST), withTick).value()).isEmpty();
    assertThat(after(schema(withTick), withTick + ".static more(a: symbol)").value()).isPresent();
  }

  @Test
  void anAtomFollowsTheWrittenOrderAndMayLeaveOutTheLastDefaults() {
    Schema grown =
        after(schema(FIRST), FIRST.replace("x: number", "w: symbol = \"\", x: number"))
            .orElseThrow();

    assertThat(argumentsOf(grown, "s(d, t, w, x, y)")).containsExactly("d", "t", "x", "y", "w");
    assertThat(argumentsOf(grown, "s(d, t, w, x)")).containsExactly("d", "t", "x", "_", "w");
    assertThat(argumentsOf(grown, "s(d, t, x)")).containsExactly("d", "t", "x", "_", "_");
    assertThat(Language.check(grown, new Source("p", ".decl o()\no() :- s(_, _).")).value())
        .isEmpty();
  }

  private static List<String> argumentsOf(Schema schema, String atom) {
    Program program =
        Language.check(schema, new Source("p", ".decl o()\no() :- " + atom + ".")).orElseThrow();
    return ((Literal.Atom) program.rules().getFirst().body().getFirst())
        .arguments().stream()
            .map(term -> ((Term.Variable) term).name())
            .map(name -> name.matches("[a-z]") ? name : "_")
            .toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          x: number,            |                                | `x` of `s` is missing
          x: number             | x: symbol                      | another type or role
          x: number             | x: number private              | another type or role
          y: number = 1         | y: number = 2                  | another default
          y: number = 1         | y: number                      | another default
          x: number             | x: number = 0                  | another default
          x: number, y: number = 1 | y: number = 1, x: number    | has moved
          x: number             | x: number, z: number           | `z` of `s` has no default
          a: symbol             | a: symbol, b: symbol           | `b` of `r` has no default
          .static r(a: symbol)  |                                | `r` is missing
          .stream s             | .stream other                  | `s` is missing
          = 1)                  | = 1) offsite 1d                | `offsite` limit
          Name <: symbol        | Name <: number                 | `Name` must stay
          x: number             | x: number, z: number = "a"     | must be a `number`
          x: number             | x: number, z: unsigned = -1    | must be a `unsigned`
          t: time clock         | t: time clock = 0              | cannot have defaults
          """)
  void anythingButAnAdditionIsRefused(String old, @Nullable String changed, String message) {
    Result<Schema> result =
        after(schema(FIRST), FIRST.replace(old, changed == null ? "" : changed));

    assertThat(result.value()).isEmpty();
    assertThat(result.diagnostics()).anyMatch(found -> found.message().contains(message));
  }
}
