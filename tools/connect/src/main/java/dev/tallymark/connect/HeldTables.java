package dev.tallymark.connect;

import static dev.tallymark.connect.PostgresValues.nameOf;
import static dev.tallymark.connect.PostgresValues.quoted;
import static dev.tallymark.connect.PostgresValues.sqlType;
import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * The rows that silent depots hold back, in a table for each output. They are no answers, so each
 * look at them replaces the last, in one transaction.
 */
final class HeldTables {
  private static final Logger LOG = LoggerFactory.getLogger(HeldTables.class);
  private static final String COMMENT = "Rows that wait for depots. They are not final.";

  private final Connection database;
  private final String schema;
  private final String program;
  private boolean storesExtent;
  private boolean wasIncomplete;

  HeldTables(Connection database, String schema, String program) {
    this.database = database;
    this.schema = quoted(schema);
    this.program = program;
  }

  /** The first look can take long, and a dashboard must find its tables meanwhile. */
  void open(JsonNode outputs, PostgresTables tables) throws SQLException {
    execute("select pg_advisory_xact_lock(" + PostgresTables.CREATION_LOCK + ")");
    storesExtent =
        tables.addColumnIfMissing(schema + "._progress", "held_at", "timestamptz")
            && tables.addColumnIfMissing(schema + "._progress", "held_incomplete", "boolean");
    for (Map.Entry<String, JsonNode> output : outputs.properties()) {
      createIfMissing(tableOf(output.getKey(), outputs), output.getValue().valueStream().toList());
    }
    database.commit();
  }

  /** {@code outputs} are those of a page, and {@code held} is the reply of that call. */
  void replace(JsonNode outputs, JsonNode held) throws SQLException {
    boolean isIncomplete = held.path("incomplete").asBoolean(false);
    if (isIncomplete && !wasIncomplete) {
      LOG.warn(
          "the held rows of {} are incomplete: more may wait than could be worked out", program);
    }
    wasIncomplete = isIncomplete;
    for (Map.Entry<String, JsonNode> output : outputs.properties()) {
      String table = tableOf(output.getKey(), outputs);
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
      insert(table, columns, rows, isIncomplete);
    }
    if (storesExtent) {
      showExtent(isIncomplete);
    }
    database.commit();
  }

  /** A table with no rows cannot say these things itself. */
  private void showExtent(boolean isIncomplete) throws SQLException {
    try (PreparedStatement update =
        database.prepareStatement(
            "update %s._progress set held_at = now(), held_incomplete = ? where program = ?"
                .formatted(schema))) {
      update.setBoolean(1, isIncomplete);
      update.setString(2, program);
      update.executeUpdate();
    }
  }

  private String tableOf(String output, JsonNode outputs) {
    return schema + "." + quoted(SideTable.HELD.nameFor(program, output, outputs.propertyNames()));
  }

  private void createIfMissing(String table, List<JsonNode> columns) throws SQLException {
    if (!SideTable.HELD.exists(database, table)) {
      execute("select pg_advisory_xact_lock(" + PostgresTables.CREATION_LOCK + ")");
    }
    if (!SideTable.HELD.exists(database, table)) {
      execute(
          "create table %s (%s_awaits text[] not null, _incomplete boolean not null, _seen_at timestamptz not null default now())"
              .formatted(
                  table,
                  columns.stream()
                      .map(it -> nameOf(it) + " " + sqlType(it) + " not null, ")
                      .collect(joining())));
      execute("comment on table %s is '%s'".formatted(table, COMMENT));
    }
    // It has no key, and a database that publishes its changes would refuse each deletion.
    if (SideTable.holds(
        database,
        "select relreplident = 'd' and pg_has_role(relowner, 'usage') from pg_class where oid = to_regclass(?)",
        table)) {
      execute("alter table " + table + " replica identity full");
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
