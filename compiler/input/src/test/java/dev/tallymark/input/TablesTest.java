package dev.tallymark.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TablesTest {
  private static final Field ROUTE = new Field("route", Field.Type.SYMBOL, false);
  private static final Field DEPOT = new Field("depot", Field.Type.SYMBOL, false);
  private static final Field STOPS = new Field("stops", Field.Type.NUMBER, true);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "R0\td0\nR1\td1\n",
        "\uFEFFR0\td0\rR1\td1\r\t\r\r",
        "R0 \t d0\t\n\nR1\td1\t",
        "\"route\"\t\"depot\"\n\"R0\"\t\"d0\"\n\"R1\"\t\"d1\"\n",
        "Depot;Route\r\nd0;R0\r\nd1;R1\r\n",
        "[{\"route\": \"R0\", \"depot\": \"d0\"}, {\"route\": \"R1\", \"depot\": \"d1\"}]"
      })
  void aTableAsPeopleSaveItGivesTheSameRows(String text) throws IOException {
    assertThat(read(text, ROUTE, DEPOT)).containsExactly("[R0, d0]", "[R1, d1]");
  }

  @Test
  void punctuationInAValueStays() throws IOException {
    assertThat(read("a, b\n5\" pipe\n\n", ROUTE)).containsExactly("[a, b]", "[5\" pipe]");
    assertThat(read("[a];b\tc,d\n", ROUTE, DEPOT)).containsExactly("[[a];b, c,d]");
  }

  @Test
  void aShortRowLeavesOutTheColumnsWithDefaults() throws IOException {
    assertThat(read("R0\td0\nR1\t3\td1\nR2\t\n", ROUTE, STOPS, DEPOT))
        .containsExactly("[R0, null, d0]", "[R1, 3, d1]", "[R2, null, ]");
    assertThat(read("", ROUTE, STOPS)).isEmpty();
  }

  @Test
  void whatMayNotBeDataIsRefused() {
    refuses("Routes\nR0\td0\n", "line 1 .*title.*", ROUTE, DEPOT);
    refuses("Routes\t\nR0\td0\n", "line 1 looks like a title.*", ROUTE, DEPOT);
    refuses("Routes\n\nR0\nR1\n", "line 1 looks like a title.*", ROUTE);
    refuses("By\tKim\nroute\tdepot\nR0\td0\n", "line 1 is above the header.*", ROUTE, DEPOT);
    refuses("Route id\tDepot\nR0\td0\n", "line 1 looks like a header.*", ROUTE, DEPOT);
    refuses("route\tdepot\tnote\n", "line 1 has an unknown column `note`.*", ROUTE, DEPOT);
    refuses("R0\t1\nR1\t2\nTotal\t3\n", "line 3 looks like a row of totals.*", ROUTE, STOPS);
    refuses("Routes\t\nR0\t1\n", "line 1 .*If it is a title.*", ROUTE, STOPS);
    refuses("R0,1\n", "line 1 does not show what its delimiter is.*", ROUTE, STOPS);
    refuses("R0,1;d0\n", "line 1 does not show what its delimiter is.*", ROUTE, DEPOT);
    refuses("```\nR0\n```\n", "line 1 is a Markdown code fence.*", ROUTE);
    refuses("R0\td0\nR1\td1\tx\n", "line 2 has 3 values.*", ROUTE, DEPOT);
    refuses("R0\t\"d0\nR1\td1\"\n", "line 1 has a tab or a line break.*", ROUTE, DEPOT);
  }

  @Test
  void aHeaderSettlesWhatTheFirstRowIs() throws IOException {
    assertThat(read("route\tdepot\nRoutes\t\n\nR0\td0\n", ROUTE, DEPOT))
        .containsExactly("[Routes, ]", "[R0, d0]");
  }

  @Test
  void theUserSaysWhatTheFirstLineIsWhereNothingElseDoes() throws IOException {
    String doubt = "line 1 may be a header or a row.*";
    refuses("Tour,Site\nR0,d0\n", doubt, ROUTE, DEPOT);
    refuses("Route code\tSite\nR0\td0\n", doubt, ROUTE, DEPOT);
    refuses("routeId\nR0\n", doubt, ROUTE);
    assertThatThrownBy(() -> read(HeaderHint.UNKNOWN, "Tour\tSite\nR0\td0\n", ROUTE, DEPOT))
        .hasMessageMatching(doubt);
    assertThat(read(HeaderHint.ABSENT, "R0, d0\nR1, d1\n", ROUTE, DEPOT))
        .containsExactly("[R0, d0]", "[R1, d1]");
    assertThat(read(HeaderHint.UNKNOWN, "R0\t7\n", ROUTE, STOPS)).containsExactly("[R0, 7]");
    assertThat(read("Route A\nRoute B\n", ROUTE)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Bad Gateway", "502 Bad Gateway\n", "upstream error\nretry later\n"})
  void plainWordsAreNoRowUnlessTheUserSaysSo(String text) throws IOException {
    refuses(text, "line 1 may be a header or a row.*", ROUTE, STOPS);
    assertThat(read(HeaderHint.ABSENT, text, ROUTE, STOPS)).isNotEmpty();
  }

  @Test
  void anotherFormatsPunctuationBecomesNoValue() {
    refuses("R0,\td0\nR1,\td1\n", "line 1 has a second delimiter.*", ROUTE, DEPOT);
    refuses("R0,\nR1,\n", "line 1 has a second delimiter.*", ROUTE);
    refuses("[\"R0\",\"R1\"]\n", "line 1 looks like a JSON array.*", ROUTE);
    refuses("route,depot\n-----,-----\nR0,d0\n", "line 2 looks like a ruler.*", ROUTE, DEPOT);
    refuses("route\nR0\n(1 row)\n", "line 3 looks like a row of totals.*", ROUTE);
  }

  @Test
  void aTableOfOneColumnIsCsvToo() throws IOException {
    assertThat(read("route\nR0,\n\"a, b\",\n", ROUTE)).containsExactly("[R0]", "[a, b]");
    assertThat(read("sep=,\nroute\na;b\n", ROUTE)).containsExactly("[a;b]");
    refuses("route\nR0\nR1,new\n", "line 3 has 2 fields.*", ROUTE);
    refuses("route\nR0\nR1,7\n", "line 3 has 2 fields.*", ROUTE, STOPS);
    refuses("route\nR0\nR1;new\n", "line 3 has a second delimiter.*", ROUTE);
    assertThatThrownBy(() -> read(HeaderHint.ABSENT, "R0\nR1,new\n", ROUTE))
        .hasMessageStartingWith("line 2 has 2 values");
  }

  @Test
  void noRowMayHaveACommaBesideATab() {
    refuses("R0\nR1,\n", "line 2 has a second delimiter.*", ROUTE);
    refuses("route\tdepot\nR0\td0\nR1,\td1\n", "line 3 has a second delimiter.*", ROUTE, DEPOT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "{}", "<html><body>502</body></html>", "sep=,\n", "\"\"\n"})
  void whatAFailedExportLeavesIsNoTable(String text) {
    refuses(text, "line 1 .*export that failed.*", ROUTE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Routes\tSites", "Route-Code\tSite", "Tour\tSite (depot)"})
  void aHeaderInOtherWordsIsNoRow(String header) {
    refuses(header + "\nR0\td0\n", "line 1 may be a header or a row.*", ROUTE, DEPOT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"depot,route", "Route,Depot"})
  void aSecondHeaderIsNoRowInAnyOrderOrCase(String header) {
    refuses(
        "route,depot\nR0,d0\n" + header + "\nd1,R1\n", "line 3 repeats the header", ROUTE, DEPOT);
  }

  private static void refuses(String text, String message, Field... columns) {
    assertThatThrownBy(() -> read(text, columns)).hasMessageMatching(message);
  }

  private static List<String> read(String text, Field... columns) throws IOException {
    return read(HeaderHint.BY_DELIMITER, text, columns);
  }

  private static List<String> read(HeaderHint hint, String text, Field... columns)
      throws IOException {
    var rows =
        RowReader.ofTable(
            new ByteArrayInputStream(text.getBytes(UTF_8)),
            List.of(columns),
            new TableReading(hint, TimeRule.UNKNOWN, false));
    var read = new ArrayList<String>();
    for (Row row = rows.next(); row != null; row = rows.next()) {
      read.add(IntStream.range(0, columns.length).mapToObj(row::value).toList().toString());
    }
    return read;
  }
}
