package dev.tallymark.connect;

import static dev.tallymark.connect.PostgresValues.nameOf;
import static dev.tallymark.connect.PostgresValues.sqlType;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.tallymark.client.Event;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/**
 * The tuples of a state that hold. It follows from the table of that state's changes, and is
 * written in the same transactions. A tuple's latest change decides, in whatever order they came.
 */
final class CurrentTable {
  /** In both tables. A long symbol could not be part of an index itself. */
  static final String TUPLE = "_tuple";

  private static final String COMMENT = "The tuples of a state that hold.";

  private final Connection database;
  private final String table;
  private final String changes;
  private final List<JsonNode> columns;

  /** Both names are quoted and qualified. {@code all} are the columns of the changes. */
  CurrentTable(Connection database, String table, String changes, List<JsonNode> all) {
    this.database = database;
    this.table = table;
    this.changes = changes;
    columns = all.subList(0, all.size() - 2);
  }

  static boolean isOfAState(List<JsonNode> columns) {
    return !columns.isEmpty() && columns.getLast().path("role").asString("").equals("change");
  }

  /** Says whether it was missing, so that all changes must be read again. */
  boolean createIfMissing() throws SQLException {
    if (SideTable.CURRENT.exists(database, table)) {
      return false;
    }
    execute(
        "create table %s (%s_since timestamptz not null, %s uuid primary key)"
            .formatted(
                table,
                columns.stream()
                    .map(it -> nameOf(it) + " " + sqlType(it) + " not null, ")
                    .collect(joining()),
                TUPLE));
    execute("comment on table %s is '%s'".formatted(table, COMMENT));
    return true;
  }

  UUID tupleOf(Event.Answer change) {
    return UUID.nameUUIDFromBytes(
        columns.stream()
            .map(column -> change.row().required(column.required("name").stringValue()).toString())
            .collect(joining(","))
            .getBytes(UTF_8));
  }

  /** The table of changes has these now. */
  void follow(List<Event.Answer> stored) throws SQLException {
    Array tuples = database.createArrayOf("uuid", stored.stream().map(this::tupleOf).toArray());
    String names = columns.stream().map(it -> nameOf(it) + ", ").collect(joining());
    for (String sql :
        List.of(
            "delete from %s where %s = any(?)".formatted(table, TUPLE),
            """
            insert into %1$s (%2$s_since, %3$s) select %2$s"at", %3$s
            from (select distinct on (%3$s) * from %4$s where %3$s = any(?) order by %3$s, "at" desc) latest
            where change = 'insert'
            """
                .formatted(table, names, TUPLE, changes))) {
      try (PreparedStatement statement = database.prepareStatement(sql)) {
        statement.setArray(1, tuples);
        statement.executeUpdate();
      }
    }
  }

  void clear() throws SQLException {
    execute("delete from " + table);
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute(sql);
    }
  }
}
