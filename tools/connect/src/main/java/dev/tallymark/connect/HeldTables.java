package dev.tallymark.connect;

import static dev.tallymark.connect.PostgresValues.nameOf;
import static dev.tallymark.connect.PostgresValues.quoted;
import static dev.tallymark.connect.PostgresValues.sqlType;
import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * The rows that silent depots hold back, in a table for each output. They are no answers, so each
 * look at them replaces the last, in one transaction.
 */
final class HeldTables {
  /** Marks such a table, since an output could have its name. */
  private static final String COMMENT = "Rows that wait for depots. They are not final.";

  private final Connection database;
  private final String schema;
  private final String program;

  HeldTables(Connection database, String schema, String program) {
    this.database = database;
    this.schema = quoted(schema);
    this.program = program;
  }

  /** The first look can take long, and a dashboard must find its tables meanwhile. */
  void open(JsonNode outputs) throws SQLException {
    for (Map.Entry<String, JsonNode> output : outputs.properties()) {
      createIfMissing(tableOf(output.getKey()), output.getValue().valueStream().toList());
    }
    database.commit();
  }

  /** {@code outputs} are those of a page, and {@code held} is the reply of that call. */
  void replace(JsonNode outputs, JsonNode held) throws SQLException {
    for (Map.Entry<String, JsonNode> output : outputs.properties()) {
      String table = tableOf(output.getKey());
      List<JsonNode> columns = output.getValue().valueStream().toList();
      createIfMissing(table, columns);
      // Readers go on meanwhile, but a second sink must not add its rows to these.
      execute("lock table " + table + " in exclusive mode");
      execute("delete from " + table);
      List<JsonNode> rows =
          held.required("held")
              .valueStream()
              .filter(row -> row.required("relation").stringValue().equals(output.getKey()))
              .toList();
      insert(table, columns, rows, held.path("incomplete").asBoolean(false));
    }
    database.commit();
  }

  private String tableOf(String output) {
    return schema + "." + quoted(PostgresTables.tableName(program, output) + "_held");
  }

  private void createIfMissing(String table, List<JsonNode> columns) throws SQLException {
    if (!isOwn(table)) {
      execute("select pg_advisory_xact_lock(" + PostgresTables.CREATION_LOCK + ")");
    }
    if (!isOwn(table)) {
      execute(
          "create table %s (%s_awaits text[] not null, _incomplete boolean not null, _seen_at timestamptz not null default now())"
              .formatted(
                  table,
                  columns.stream()
                      .map(it -> nameOf(it) + " " + sqlType(it) + " not null, ")
                      .collect(joining())));
      execute("comment on table %s is '%s'".formatted(table, COMMENT));
    }
  }

  /** False if there is no such table. */
  private boolean isOwn(String table) throws SQLException {
    try (PreparedStatement select =
        database.prepareStatement(
            "select obj_description(oid, 'pg_class') from pg_class where oid = to_regclass(?)")) {
      select.setString(1, table);
      try (ResultSet row = select.executeQuery()) {
        boolean exists = row.next();
        if (exists && !COMMENT.equals(row.getString(1))) {
          throw new Stop(
              table + " is not a table of held rows. Rename it, or give another --schema.");
        }
        return exists;
      }
    }
  }

  private void insert(String table, List<JsonNode> columns, List<JsonNode> rows, boolean incomplete)
      throws SQLException {
    try (PreparedStatement insert =
        database.prepareStatement(
            "insert into %s (%s_awaits, _incomplete) values (%s?, ?)"
                .formatted(
                    table,
                    columns.stream().map(it -> nameOf(it) + ", ").collect(joining()),
                    "?, ".repeat(columns.size())))) {
      for (JsonNode row : rows) {
        int position = PostgresValues.setRow(insert, columns, row.required("row"));
        Object[] depots = row.required("awaits").valueStream().map(JsonNode::stringValue).toArray();
        insert.setArray(position + 1, database.createArrayOf("text", depots));
        insert.setBoolean(position + 2, incomplete);
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute(sql);
    }
  }
}
