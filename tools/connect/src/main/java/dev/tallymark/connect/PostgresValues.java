package dev.tallymark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;

/** Writes an output's names, types and values as PostgreSQL takes them. */
final class PostgresValues {
  private static final int MAX_NAME_BYTES = 63;

  // Years 1 and 9999. A time outside them is stored as an infinity.
  private static final long FIRST_TIME = -62_135_596_800_000L;
  private static final long LAST_TIME = 253_402_300_799_999L;

  private PostgresValues() {}

  /** Sets the first parameters, and returns how many. */
  static int setRow(PreparedStatement insert, List<JsonNode> columns, JsonNode row)
      throws SQLException {
    int position = 0;
    for (JsonNode column : columns) {
      JsonNode value = row.required(column.required("name").stringValue());
      position++;
      switch (column.required("type").stringValue()) {
        // PostgreSQL's text cannot hold U+0000. The key is of the true value.
        case "symbol" -> insert.setString(position, value.stringValue().replace('\0', '\uFFFD'));
        case "time" -> setTime(insert, position, OptionalLong.of(value.longValue()));
        case "float" -> insert.setDouble(position, Double.parseDouble(value.asString()));
        case "unsigned" -> insert.setBigDecimal(position, value.decimalValue());
        default -> insert.setLong(position, value.longValue());
      }
    }
    return position;
  }

  static void setTime(PreparedStatement statement, int position, OptionalLong time)
      throws SQLException {
    long millis = time.orElse(0);
    OffsetDateTime value =
        millis < FIRST_TIME
            ? OffsetDateTime.MIN
            : millis > LAST_TIME
                ? OffsetDateTime.MAX
                : Instant.ofEpochMilli(millis).atOffset(ZoneOffset.UTC);
    statement.setObject(position, time.isPresent() ? value : null);
  }

  static String sqlType(JsonNode column) {
    return switch (column.required("type").stringValue()) {
      case "symbol" -> "text";
      case "time" -> "timestamptz";
      case "float" -> "double precision";
      case "unsigned" -> "numeric(20)";
      default -> "bigint";
    };
  }

  static String nameOf(JsonNode column) {
    return quoted(column.required("name").stringValue());
  }

  /** PostgreSQL would cut a longer name short, and two tables could then be one. */
  static String quoted(String name) {
    if (name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
      throw new Stop("`" + name + "` is too long for a name in PostgreSQL.");
    }
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
