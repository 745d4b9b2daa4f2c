package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Type;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FactLinesTest {
  static final Relation READING =
      new Relation(
          "reading",
          List.of(
              new Column("depot", Type.SYMBOL, Column.Role.OWNER),
              new Column("at", Type.TIME, Column.Role.CLOCK),
              new Column("who", Type.SYMBOL, Column.Role.PRIVATE),
              new Column("n", Type.NUMBER, Column.Role.PLAIN),
              new Column("u", Type.UNSIGNED, Column.Role.PLAIN),
              new Column("x", Type.FLOAT, Column.Role.PLAIN)),
          new Relation.Stream(),
          Span.NOWHERE);

  static final String GOOD =
      "{\"depot\":\"d000\",\"at\":5,\"who\":\"SECRET\",\"n\":-1,\"u\":2,\"x\":0.5}";

  private static FactLines fed(byte[] body, int pieceBytes) {
    var lines = new FactLines(READING, "d000");
    for (int at = 0; at < body.length; at += pieceBytes) {
      lines.accept(Arrays.copyOfRange(body, at, Math.min(body.length, at + pieceBytes)));
    }
    return lines;
  }

  private static List<byte[]> parse(String body) {
    return fed(body.getBytes(UTF_8), 1 << 16).finish();
  }

  private static Problem refusal(String body) {
    return catchThrowableOfType(Problem.class, () -> parse(body));
  }

  private static String with(String column, String value) {
    return GOOD.replaceFirst("(?<=\"" + column + "\":)[^,}]*", Matcher.quoteReplacement(value));
  }

  @Property(tries = 300, seed = "1")
  void anyFactSurvivesJsonHoweverTheBodyIsCut(
      @ForAll String text,
      @ForAll long n,
      @ForAll long u,
      @ForAll double x,
      @ForAll @IntRange(min = 1, max = 90) int pieceBytes) {
    byte[] row = Values.encode(List.of("d000", 7L, text + "é📦\n", n, u, x));
    String body = new JsonText().row(READING, row).raw("\r\n").row(READING, row).finish();
    assertThat(fed(body.getBytes(UTF_8), pieceBytes).finish()).containsExactly(row, row);
  }

  @Property(tries = 90, seed = "1")
  void aBodyGoesOnOnceTheSchemaHasItsColumn(@ForAll @IntRange(min = 1, max = 90) int pieceBytes) {
    Schema grown =
        Language.schema(
                new Source(
                    "schema", ".stream s(depot: symbol owner, at: time clock, w: number = 3)"))
            .orElseThrow();
    Relation stream = grown.streams().getFirst();
    var lines =
        new FactLines(
            new Relation("s", stream.columns().subList(0, 2), stream.kind(), stream.span()), "d");
    String body =
        """
        {"depot":"d","at":1}
        {"depot":"d","at":2,"w":4}
        {"depot":"d","at":3}
        {"depot":"d","at":4,"w":5}
        {"depot":"\\u0064","at":5}\
        """;
    for (int at = 0; at < body.length(); at += pieceBytes) {
      lines.accept(body.substring(at, Math.min(body.length(), at + pieceBytes)).getBytes(UTF_8));
    }

    assertThat(lines.lacksColumn()).isTrue();
    lines.resume(stream, grown.layout(stream)).forEach(lines::accept);

    assertThat(lines.finish().stream().map(Values::decode))
        .containsExactly(
            List.of("d", 1L),
            List.of("d", 2L, 4L),
            List.of("d", 3L, 3L),
            List.of("d", 4L, 5L),
            List.of("d", 5L, 3L));
    assertThat(lines.linesOf(List.of(4))).containsExactly(4);
  }

  @Property(tries = 90, seed = "1")
  void everyBadLineIsNamed(@ForAll @IntRange(min = 1, max = 90) int pieceBytes) {
    String wider = GOOD.replace("}", ",\"m\":1}");
    String body = String.join("\n", wider, GOOD, "[]", wider, with("depot", "\"d001\""), "[]");
    var confirmed =
        catchThrowableOfType(Problem.class, fed(body.getBytes(UTF_8), pieceBytes)::finish).body();
    assertThat(confirmed.get("refused").valueStream().map(Object::toString))
        .containsExactly("[0,3]", "[2,5]", "[4]");

    var unasked =
        catchThrowableOfType(
                Problem.class, fed(("[]\n" + body).getBytes(UTF_8), pieceBytes)::finish)
            .body();
    assertThat(unasked.get("refused").get("It is not a JSON object.")).hasToString("[0,3,6]");
    assertThat(unasked.get("unconfirmed")).hasToString("[1,4]");
  }

  @Test
  void blankLinesCountAsLines() {
    var lines = fed(("\n" + GOOD + "\r\n \t\r\n" + GOOD + "\n\n").getBytes(UTF_8), 7);
    assertThat(lines.finish()).hasSize(2);
    assertThat(lines.linesOf(List.of(0, 1))).containsExactly(1, 3);
    assertThat(refusal(GOOD + "\n\n{\n[").body().get("line").intValue()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "1970-01-01T00:00:01Z, 1000",
    "1970-01-01 01:00:01 +01, 1000",
    "1970-01-02, 86400000",
    "1970-01-01T01:00:01.2509+01:00, 1250",
    "1970-01-01T01:00+0100, 0",
    "1969-12-31T23:00:00-01, 0",
    "1969-12-31t23:59:59.9999z, -1"
  })
  void isoTimesAreTheSameFactAsTheirMilliseconds(String iso, String millis) {
    assertThat(parse(with("at", '"' + iso + '"')).getFirst())
        .isEqualTo(parse(with("at", millis)).getFirst());
  }

  @Test
  void equalFloatsAreEqualFacts() {
    assertThat(parse(with("x", "-0.0")).getFirst()).isEqualTo(parse(with("x", "0")).getFirst());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          at | "SECRET"
          at | "1970-01-01T00:00:00"
          at | "1970-02-30T00:00:00Z"
          at | "+999999999-01-01T00:00:00Z"
          at | 9007199254740993
          at | -9223372036854775808
          at | 1.5
          n | 9223372036854775808
          n | "1"
          n | 1.0
          u | -1
          u | 18446744073709551616
          x | 1e999
          x | "1"
          who | 7
          who | null
          who | ["SECRET"]
          who | "SECRET\\ud800"
          who | "\\udc00SECRET"
          """)
  void anIllTypedColumnIsNamedButNotItsValue(String column, String value) {
    Problem problem = refusal(with(column, value));
    assertThat(problem.status()).isEqualTo(400);
    assertThat(problem.body().toString()).contains("`" + column + "`").doesNotContain("SECRET");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        GOOD + GOOD,
        GOOD + " SECRET",
        "[" + GOOD + "]",
        "SECRET",
        "{}",
        "{\"who\":SECRET}",
        "{\"who\":\"SECRET",
        "{\"who\":",
        "null"
      })
  void malformedLinesAreRefusedWithoutBeingQuoted(String line) {
    Problem problem = refusal(line);
    assertThat(problem.status()).isEqualTo(400);
    assertThat(problem.body().toString()).doesNotContain("SECRET");
  }

  @Test
  void everyColumnComesExactlyOnce() {
    assertThat(refusal(GOOD.replace("}", ",\"n\":-1}"))).hasMessageContaining("`n` twice");
    assertThat(refusal(GOOD.replace("}", ",\"m\":1}"))).hasMessageContaining("unknown column `m`");
    assertThat(refusal(GOOD.replace("\"u\":2,", ""))).hasMessageContaining("lacks the column `u`");
  }

  @Test
  void anOverlongFormIsNotUtf8() {
    byte[] body = GOOD.getBytes(UTF_8);
    body[GOOD.indexOf("SECRET")] = (byte) 0xC0;
    body[GOOD.indexOf("SECRET") + 1] = (byte) 0xAF;
    assertThatThrownBy(() -> fed(body, 3).finish()).hasMessageContaining("UTF-8");
  }

  @Test
  void anotherDepotsFactIsForbidden() {
    assertThat(refusal(GOOD + "\n" + with("depot", "\"d001\"")).status()).isEqualTo(403);
  }

  @Test
  void aSymbolIsBoundedInBytesOnBothWaysOfParsing() {
    var stream =
        new Relation("plain", READING.columns().subList(0, 3), new Relation.Stream(), Span.NOWHERE);
    for (String letter : List.of("x", "é")) {
      String longest = letter.repeat(FactParser.MAX_SYMBOL_BYTES / letter.getBytes(UTF_8).length);
      String line = "{\"depot\":\"d000\",\"at\":5,\"who\":\"%s\"}\n";
      var lines = new FactLines(stream, "d000");
      lines.accept((line + line).formatted(longest, longest + "x").getBytes(UTF_8));
      assertThat(catchThrowableOfType(Problem.class, lines::finish))
          .hasMessageContainingAll("Line 1", "65536 bytes in `who`");
    }
  }

  @Test
  void aLineIsBoundedButTheBlanksAroundItAreNot() {
    String blanks = " ".repeat(2 * FactLines.MAX_LINE_BYTES);
    assertThat(parse(blanks + GOOD + blanks + "\n" + blanks)).hasSize(1);
    assertThat(refusal(GOOD.replace("{", "{" + blanks))).hasMessageContaining("is longer than");
  }
}
