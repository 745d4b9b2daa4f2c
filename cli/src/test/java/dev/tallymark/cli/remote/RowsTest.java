package dev.tallymark.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.cli.remote.Rows.Row;
import dev.tallymark.server.Json;
import java.io.BufferedReader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class RowsTest {
  private static final JsonNode COLUMNS =
      Json.MAPPER.readTree(
          """
      [{"name": "d", "type": "symbol", "role": "owner"}, {"name": "at", "type": "time", "role": "clock"},
       {"name": "s", "type": "symbol", "role": "private"}, {"name": "kg", "type": "float", "role": "plain"}]""");

  @Test
  void csvAsASpreadsheetWritesIt() throws Exception {
    assertThat(
            read(
                "\uFEFFkg,x,at,d,s\r\n1.5,,7,a,\"two\nlines, \"\"quoted\"\"\"\r\n\r\n2,,2027-01-04 09:00:00Z,b, 007 "))
        .containsExactly(
            new Row(
                "f",
                2,
                "a",
                "{\"d\":\"a\",\"at\":7,\"s\":\"two\\nlines, \\\"quoted\\\"\",\"kg\":1.5}"),
            new Row(
                "f",
                5,
                "b",
                "{\"d\":\"b\",\"at\":\"2027-01-04T09:00:00Z\",\"s\":\" 007 \",\"kg\":2}"));
  }

  @Test
  void ndjsonIsSentAsItIs() throws Exception {
    assertThat(read("\n{\"d\": \"a\"}\r\n\n{\"d\": \"b\", \"at\": 1e3}"))
        .containsExactly(
            new Row("f", 2, "a", "{\"d\": \"a\"}"),
            new Row("f", 4, "b", "{\"d\": \"b\", \"at\": 1e3}"));
  }

  @Test
  void aBadLineIsNamedAndNeverQuoted() {
    for (String text :
        List.of(
            "d,at,s,kg\na,secret,,1",
            "d,at,s,kg\na,1,secret",
            "d,at,s,kg\na,1,\"secret,1",
            "\nsecret,1,2,3",
            "{\"d\": \"a\"}\n{secret}")) {
      assertThatThrownBy(() -> read(text))
          .hasMessageStartingWith("f:2: ")
          .hasMessageNotContaining("secret");
    }
  }

  private static List<Row> read(String text) throws Exception {
    var rows = new ArrayList<Row>();
    new Rows("f", COLUMNS, _ -> COLUMNS, rows::add)
        .read(new BufferedReader(new StringReader(text)), ',');
    return rows;
  }
}
