package dev.tallymark.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FactsTest {
  static final List<Field> SCAN =
      List.of(
          new Field("depot", Field.Type.SYMBOL, false),
          new Field("at", Field.Type.TIME, false, true),
          new Field("who", Field.Type.SYMBOL, true),
          new Field("kg", Field.Type.FLOAT, true));
  private static final String FACT = "{\"depot\":\"d0\",\"at\":1000,\"who\":\"Kim Ö\"}";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "depot,at,who\nd0,1000,Kim Ö\n",
        "depot, at, who\nd0 , 1000, Kim Ö \n",
        "depot, at, who\nd0, 1000, \"Kim Ö\" \n",
        "\uFEFFDepot,AT,Who\r\nd0,1000,Kim Ö\r\n",
        "\n;;\nwho;depot;at\rKim Ö;d0;1000\r;;\r  \r",
        "depot\tat\twho\n\t\t\nd0\t1000.0\tKim Ö",
        "sep=|\n\"depot\"|\"at\"|\"who\"\n\"d0\"|\"1e3\"|\"Kim Ö\"\n",
        "depot,at,who,\nd0,1970-01-01 01:00:01+01,Kim Ö,\n",
        "depot,Remark,at,who\nd0,x,1000,Kim Ö\n",
        "\uFEFF{\"Depot\": \"d0\", \"at\": 1000, \"who\": \"Kim Ö\", \"remark\": [{}]}\r\n\n",
        "[\n {\"depot\": \"d0\",\n  \"at\": \"1970-01-01 00:00:01Z\", \"who\": \"Kim Ö\"}\n]"
      })
  void aFileAsPeopleSaveItGivesTheSameFact(String text) throws IOException {
    assertThat(read(text)).containsExactly(FACT);
  }

  @Test
  void noRowIsShiftedByADelimiterTooManyOrTooFew() {
    refuses("at,depot,who\n1,Leeds, secret,\n2,York,\n", 2, "has 4 fields");
    refuses("at,depot,who\n1,Leeds, secret,\n", 2, "has 4 fields");
    refuses("at,depot,who,\n1,York,\n2,Leeds, secret,\n", 2, "has 3 fields");
    refuses("at,depot,who,\n1,York,Kim,\n2,secret,\n", 3, "has 3 fields");
    refuses("at,depot,who\n1,York,Kim,\n2,secret,\n", 2, "ends in a delimiter");
  }

  @ParameterizedTest
  @ValueSource(strings = {"#N/A", "#NV", "#REF!", "#DIV/0!", "#NAME?", "#¡VALOR!", "#####"})
  void aSpreadsheetsErrorIsRefusedUnlessItComesAsJson(String error) throws IOException {
    refuses("depot,at,who\nd0,1," + error, 2, "a spreadsheet's error");
    String json = "{\"depot\":\"d0\",\"at\":1,\"who\":\"" + error + "\"}";
    assertThat(read(json)).containsExactly(json);
  }

  @ParameterizedTest
  @ValueSource(strings = {"20270112", "20260104093000", "46399", "46023.39583"})
  void aDateIsNoCountOfASmallUnit(String date) {
    for (TimeRule unit : List.of(TimeRule.MICROSECONDS, TimeRule.NANOSECONDS)) {
      assertThatThrownBy(() -> read(("depot,at\nd0," + date).getBytes(UTF_8), unit))
          .hasMessageContainingAll("line 2", "outside the years 2000 to 2099");
    }
  }

  @Test
  void quotesKeepSpacesAndLineBreaks() throws IOException {
    assertThat(read("depot,at,who\nd0,1,\" a\n\"\"b\"\" \""))
        .containsExactly("{\"depot\":\"d0\",\"at\":1,\"who\":\" a\\n\\\"b\\\" \"}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "depot,who,at\nd0,\",1\nd0,secret,2\nd0,\",3\n",
        "depot;who;at\r\nd0;\";1\r\nsecret;\";3\r\n",
        "depot\tat\twho\rd0\t1\t\"secret\rd0\t2\t5\"\r",
        "remark,depot,at,\n\",d0,1,\n\n\",secret,2,\n"
      })
  void twoStrayQuotesSwallowNoRow(String text) {
    refuses(text, 2, "look like rows");
  }

  @Test
  void aListInTheLastColumnIsNoRow() throws IOException {
    assertThat(read("depot,at,who\nd0,1,\"Contents:\n2 shoes, 4 socks, 1 hat\"\n")).hasSize(1);
    refuses("depot,at,who\nd0,2027-01-04,\"\nd0, 2027-01-04 09:30:00Z,\"\n", 2, "look like rows");
  }

  @Test
  void aTabThatGuardsDigitsIsRefused() {
    refuses("depot,at,who\nd0,1,\"\t0094006\"", 2, "respelled");
  }

  @Test
  void anAddressMayHaveLinesAndCommas() throws IOException {
    assertThat(read("depot,at,who,kg\nd0,1,\"Kim, c/o Lee\n1 Quay, Hull\nUK\",2\nd0,2,,3"))
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9.40011E+21",
        "9,40011E+21",
        "9.40011e+21",
        "1E+15",
        "9.4E+9",
        "=\"NG-0094\"",
        "=\"00940011\"",
        "'00940011"
      })
  void aBarcodeThatWasTakenForANumberIsRefusedUnlessItComesAsJson(String code) throws IOException {
    refuses("depot;at;who\nd0;1;" + code, 2, "respelled");
    String json = "{\"depot\":\"d0\",\"at\":1,\"who\":\"" + code.replace("\"", "\\\"") + "\"}";
    assertThat(read(json)).containsExactly(json);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "009400110000000000000017",
        "1E15",
        "1Z999AA10123456784",
        "2.0",
        "10.0.0.1",
        "192.168.100.200",
        "612 345 678",
        "8471.00",
        "610910.00",
        "01.002.003",
        "120.300.450",
        "1.2E3",
        "044 668 180 000",
        "'123",
        "#RUSH!",
        "#WHERE?",
        "#1042",
        "#NG7",
        "#",
        ""
      })
  void aBarcodeKeepsEveryCharacter(String code) throws IOException {
    assertThat(read("depot,at,who\nd0,1," + code))
        .containsExactly("{\"depot\":\"d0\",\"at\":1,\"who\":\"" + code + "\"}");
  }

  @Test
  void aRefusalHasItsLineAndCauseAndNoValue() {
    refuses("secret report\n\ndepot,at\nd0,1", 1, "no title above it");
    refuses("\nsecret,1", 2, "does not name depot, at");
    refuses("// secret\n" + FACT, 1, "a comment");
    refuses("depot,at\nd0,1\nTotal,", 3, "row of totals");
    refuses("depot,at,weight\n", 1, "unknown column `weight`");
    refuses("depot,at,At\n", 1, "names `at` twice");
    refuses(",depot,at\nsecret,d0,1", 2, "no name");
    refuses("depot,at,who\nd0,1,\"a\nb\"\nd0,secret,", 4, "`at`");
    refuses("depot,at,who\nd0,1,\nd0,1,secret,", 3, "has 4 fields");
    refuses("depot,at,who\nsecret,1", 2, "has 2 fields");
    refuses("depot,at\nd0,1\ndepot,at\n", 3, "repeats the header");
    refuses("depot,at\n\"secret,1", 2, "quote");
    refuses("depot,at\nsecret\u00A0,1", 2, "no-break space");
    refuses("depot,at\nd0,", 2, "empty");
    refuses("depot,at\nd0,2027-01-04 09:30:00", 2, "no zone");
    refuses("depot,at\nd0,01/02/2027", 2, "does not begin with its year");
    refuses("depot,at\nd0,46030.5", 2, "spreadsheet");
    refuses("depot,at\nd0,1.79638E+12", 2, "rounded");
    refuses("depot,at\nd0,1.000", 2, "thousands");
    refuses("depot,at\nd0,99999999999999999999", 2, "out of range");
    refuses("depot;at;kg\nd0;1;1.234", 2, "thousands");
    refuses("depot;at;kg\nd0;1;1,5", 2, "decimal comma");
    refuses("depot,at,kg\nd0,1,NaN", 2, "finite");
    refuses(FACT + "\n{secret}", 2, "not valid JSON");
    refuses(FACT + "\n{\"depot\": \"secret\"\n" + FACT, 2, "not valid JSON");
    refuses("[" + FACT + ",\n" + FACT, 2, "not valid JSON");
    refuses("[[" + FACT + "]]", 1, "not a JSON object");
    refuses("\n{\"depot\": \"secret\"}", 2, "lacks the column `at`");
    refuses("{\"depot\": \"d0\", \"at\": null}", 1, "null");
    refuses("{\"depot\": 7, \"at\": 1}", 1, "a string");
    refuses("{\"at\": 1, \"at\": 2}", 1, "twice");
  }

  @Test
  void inputPastALimitIsRefused() {
    refuses("depot,at\n" + "é".repeat(40_000) + ",1", 2, "more than 65536 bytes");
    refuses("depot,at\n\"" + "d0,1\n".repeat(4 << 20), 2, "over 16 MiB");
  }

  @Test
  void anotherEncodingIsRefusedAtItsLine() {
    String text = "depot,at\nd0,1\nKöln,2\n";
    assertThatThrownBy(() -> read(text.getBytes(ISO_8859_1), TimeRule.MILLISECONDS))
        .hasMessageStartingWith("line 3 is not valid UTF-8");
    assertThatThrownBy(() -> read(text.getBytes(UTF_16), TimeRule.MILLISECONDS))
        .hasMessageStartingWith("line 1 is not valid UTF-8");
  }

  @Test
  void aDateInAnotherUnitThanTheGivenOneIsRefused() throws IOException {
    byte[] mixed = "depot,at\nd0,1740819600\nd0,1740819600000".getBytes(UTF_8);
    assertThatThrownBy(() -> read(mixed, TimeRule.SECONDS))
        .hasMessageContainingAll("line 3", "as seconds, and looks like milliseconds");
    assertThatThrownBy(() -> read(mixed, TimeRule.MICROSECONDS))
        .hasMessageContainingAll("line 2", "as microseconds, and looks like seconds");
    assertThat(read("depot,at\nd0,1740819600000000000".getBytes(UTF_8), TimeRule.NANOSECONDS))
        .containsExactly("{\"depot\":\"d0\",\"at\":1740819600000}");
  }

  @Test
  void aMarkThatWasPastedWithAValueIsRefusedButAJoinerIsSpelling() throws IOException {
    for (int mark : new int[] {0xAD, 0x200B, 0x200E, 0x200F, 0x202A, 0x202C, 0x2060, 0xFEFF}) {
      refuses("depot,at\nsecret" + Character.toString(mark) + ",1", 2, "invisible");
      refuses("depot,at\n" + Character.toString(mark) + "secret,1", 2, "invisible");
    }
    String joined = "d0" + Character.toString(0x200D);
    assertThat(read("depot,at\n" + joined + ",1").getFirst()).contains(joined);
  }

  @Test
  void aDoubleIsExactAsJavaWritesItButNotAsASpreadsheetDoes() throws IOException {
    String fact = "{\"depot\":\"d0\",\"at\":1799055010000}";
    for (String form : List.of("{\"depot\":\"d0\",\"at\":%s}", "depot,at\nd0,%s")) {
      byte[] millis = form.formatted(1799055010000d).getBytes(UTF_8);
      assertThat(read(millis, TimeRule.UNKNOWN)).containsExactly(fact);
      byte[] seconds = form.formatted(1799055010d).getBytes(UTF_8);
      assertThat(read(seconds, TimeRule.SECONDS)).containsExactly(fact);
    }
    assertThat(read("{\"depot\":\"d0\",\"at\":1.79905501e+12}")).containsExactly(fact);
    refuses("{\"depot\":\"d0\",\"at\":\"1.79906E+12\"}", 1, "rounded");
    refuses("{\"depot\":\"d0\",\"at\":1.79906E+12}", 1, "rounded");
    refuses("{\"depot\":\"d0\",\"at\":1.8e+12}", 1, "rounded");
    refuses("depot,at\nd0,0027-01-05T12:00:00Z", 2, "a date in `at` that lies before 1753");
    refuses("depot,at\nd0,0001-01-01", 2, "before 1753");
    refuses("depot,at\nd0,Fri 05 Jan 2027 12:00:00 GMT", 2, "weekday");
  }

  @Test
  void aWholeNumberInJsonMayBeADoubleThatLostNoDigit() throws IOException {
    var fields = new Fields(List.of(new Field("n", Field.Type.NUMBER, false)));
    assertThat(JsonRecord.read("{\"n\":1.5E11}".getBytes(UTF_8), fields, TimeRule.UNKNOWN).value(0))
        .isEqualTo(150_000_000_000L);
    assertThatThrownBy(
            () -> JsonRecord.read("{\"n\":1.5E17}".getBytes(UTF_8), fields, TimeRule.UNKNOWN))
        .hasMessageContaining("rounded");
  }

  @Test
  void aUnitAppliesToNumbersAlone() throws IOException {
    byte[] text = "depot,at\nd0,1799055000.25\nd0,1970-01-01T00:00:01Z".getBytes(UTF_8);
    assertThat(read(text, TimeRule.SECONDS))
        .containsExactly(
            "{\"depot\":\"d0\",\"at\":1799055000250}", "{\"depot\":\"d0\",\"at\":1000}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"depot,at\nd0,1\n", "depot,at\r\nd0,1\r\n", FACT + "\n"})
  void aRowDoesNotWaitForTheNext(String text) throws IOException {
    var silence =
        new InputStream() {
          @Override
          public int read() {
            throw new AssertionError("it waited");
          }
        };
    var pipe = new SequenceInputStream(new ByteArrayInputStream(text.getBytes(UTF_8)), silence);
    assertThat(
            RowReader.ofFacts(pipe, new Fields(SCAN), Optional.empty(), TimeRule.MILLISECONDS)
                .next())
        .isNotNull();
  }

  @Test
  void aRecordMayBeFramedOrMarked() throws IOException {
    var fields = new Fields(SCAN);
    for (String prefix : List.of("", "\0\0\0\0\7", "\uFEFF")) {
      assertThat(
              fields.json(
                  JsonRecord.read((prefix + FACT).getBytes(UTF_8), fields, TimeRule.MILLISECONDS)))
          .isEqualTo(FACT);
    }
    assertThatThrownBy(() -> JsonRecord.text(new byte[] {0, 0, 0, 0, -56, 4, 'd', '0'}))
        .hasMessageContaining("schema registry");
    assertThatThrownBy(
            () -> JsonRecord.read((FACT + FACT).getBytes(UTF_8), fields, TimeRule.MILLISECONDS))
        .hasMessageContaining("not one JSON object");
  }

  private static void refuses(String text, int line, String cause) {
    assertThatThrownBy(() -> read(text))
        .isInstanceOf(BadInput.class)
        .hasMessageStartingWith("line " + line + " ")
        .hasMessageContaining(cause)
        .hasMessageNotContaining("secret");
  }

  private static List<String> read(String text) throws IOException {
    return read(text.getBytes(UTF_8), TimeRule.MILLISECONDS);
  }

  private static List<String> read(byte[] bytes, TimeRule unit) throws IOException {
    var fields = new Fields(SCAN, List.of("remark"), () -> SCAN);
    var rows = RowReader.ofFacts(new ByteArrayInputStream(bytes), fields, Optional.empty(), unit);
    var facts = new ArrayList<String>();
    for (Row row = rows.next(); row != null; row = rows.next()) {
      facts.add(fields.json(row));
    }
    return facts;
  }
}
