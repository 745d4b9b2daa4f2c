package dev.tallymark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.tallymark.client.AnswerQuery;
import dev.tallymark.client.Event;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;

/**
 * One program's tables. Answers, the cursor and how far they are complete are committed together,
 * so whatever survives a crash is consistent. An answer that comes again meets its primary key.
 */
final class PostgresTables {
  private static final int MAX_NAME_BYTES = 63;

  /** Any number will do, as long as all sinks have the same. */
  private static final long CREATION_LOCK = 0x7461_6c6c_796dL;

  // Years 1 and 9999. A time outside them is stored as an infinity.
  private static final long FIRST_TIME = -62_135_596_800_000L;
  private static final long LAST_TIME = 253_402_300_799_999L;

  private record Output(List<JsonNode> columns, PreparedStatement insert) {}

  private final Connection database;
  private final String schema;
  private final String program;
  private final Map<String, Output> outputs = new LinkedHashMap<>();
  private long origin;
  private Optional<String> anyCursor = Optional.empty();
  private boolean hasLabelColumn;

  PostgresTables(Connection database, String schema, String program) {
    this.database = database;
    this.schema = quoted(schema);
    this.program = program;
  }

  /** Creates what is missing, going by a page of the program, and returns the stored cursor. */
  Optional<String> open(JsonNode page) throws SQLException {
    origin = page.required("origin").longValue();
    database.setAutoCommit(false);
    execute("select pg_advisory_xact_lock(" + CREATION_LOCK + ")");
    try (PreparedStatement exists = database.prepareStatement("select to_regnamespace(?)")) {
      // Even "if not exists" takes the right to create a schema.
      exists.setString(1, schema);
      try (ResultSet row = exists.executeQuery()) {
        if (row.next() && row.getString(1) == null) {
          execute("create schema " + schema);
        }
      }
    }
    execute(
        """
        create table if not exists %s._progress (
          table_name text primary key, program text not null, relation text not null,
          origin bigint not null, complete_through timestamptz, expired_through timestamptz,
          cursor text, updated_at timestamptz not null default now(), written_off jsonb)
        """
            .formatted(schema));
    Optional<String> cursor = Optional.empty();
    boolean allStarted = true;
    for (Map.Entry<String, JsonNode> output : page.required("outputs").properties()) {
      cursor = claim(output.getKey());
      allStarted &= cursor.isPresent();
      anyCursor = cursor.isPresent() ? cursor : anyCursor;
      create(output.getKey(), output.getValue().valueStream().toList());
    }
    database.commit();
    return allStarted ? cursor : Optional.empty();
  }

  /** The cursor of some table that had one when it was opened. */
  Optional<String> anyCursor() {
    return anyCursor;
  }

  void store(AnswerQuery.Page page) throws SQLException {
    if (page.json().required("origin").longValue() != origin) {
      throw anotherProgram();
    }
    if (page.json().has("written_off")) {
      label(page.json().get("written_off"));
    }
    for (Event.Answer answer : page.answers()) {
      if (outputs.get(answer.relation()) instanceof Output output) {
        add(output, answer);
      }
    }
    for (Output output : outputs.values()) {
      output.insert.executeBatch();
    }
    try (PreparedStatement update =
        database.prepareStatement(
            """
            update %s._progress set cursor = ?, updated_at = now(),
              complete_through = greatest(complete_through, ?::timestamptz),
              expired_through = greatest(expired_through, ?::timestamptz)
            where table_name = any(?) and cursor is distinct from ?
            """
                .formatted(schema))) {
      update.setString(1, page.next());
      setTime(update, 2, page.json().path("through").longValueOpt());
      setTime(update, 3, page.json().path("expired_through").longValueOpt());
      update.setArray(4, ownTables());
      update.setString(5, page.next());
      update.executeUpdate();
    }

    database.commit();
  }

  /** Says without which lost depots {@code complete_through} holds. */
  private void label(JsonNode writtenOff) throws SQLException {
    if (!hasLabelColumn) {
      // An earlier build made the table without it. The lock is taken before any of this sink's
      // own.
      execute(
          "alter table %s._progress add column if not exists written_off jsonb".formatted(schema));
      database.commit();
      hasLabelColumn = true;
    }
    try (PreparedStatement update =
        database.prepareStatement(
            "update %s._progress set written_off = ?::jsonb where table_name = any(?) and not coalesce(written_off @> ?::jsonb, false)"
                .formatted(schema))) {
      update.setString(1, writtenOff.toString());
      update.setArray(2, ownTables());
      update.setString(3, writtenOff.toString());
      update.executeUpdate();
    }
  }

  /** An earlier program of this name may have left tables of other outputs. */
  private Array ownTables() throws SQLException {
    return database.createArrayOf("text", outputs.keySet().stream().map(this::tableName).toArray());
  }

  /** Makes sure that the output's table is this program's, and returns its cursor. */
  private Optional<String> claim(String relation) throws SQLException {
    try (PreparedStatement upsert =
        database.prepareStatement(
            """
            insert into %s._progress as held (table_name, program, relation, origin)
            values (?, ?, ?, ?)
            on conflict (table_name) do update
              set cursor = case when to_regclass(?) is not null then held.cursor end,
                  complete_through = case when to_regclass(?) is not null then held.complete_through end
            returning program, origin, cursor
            """
                .formatted(schema))) {
      upsert.setString(1, tableName(relation));
      upsert.setString(2, program);
      upsert.setString(3, relation);
      upsert.setLong(4, origin);
      upsert.setString(5, table(relation));
      upsert.setString(6, table(relation));
      try (ResultSet row = upsert.executeQuery()) {
        if (!row.next() || !row.getString(1).equals(program) || row.getLong(2) != origin) {
          throw anotherProgram();
        }
        return Optional.ofNullable(row.getString(3));
      }
    }
  }

  private void create(String relation, List<JsonNode> columns) throws SQLException {
    String declared =
        columns.stream()
            .map(it -> nameOf(it) + " " + sqlType(it) + " not null, ")
            .collect(joining());
    execute(
        "create table if not exists %s (%s_id uuid primary key, _seal jsonb not null, _stored_at timestamptz not null default now())"
            .formatted(table(relation), declared));
    String insert =
        "insert into %s (%s_id, _seal) values (%s?, ?::jsonb) on conflict do nothing"
            .formatted(
                table(relation),
                columns.stream().map(it -> nameOf(it) + ", ").collect(joining()),
                "?, ".repeat(columns.size()));
    outputs.put(relation, new Output(columns, database.prepareStatement(insert)));
  }

  private void add(Output output, Event.Answer answer) throws SQLException {
    PreparedStatement insert = output.insert;
    int position = 0;
    for (JsonNode column : output.columns) {
      JsonNode value = answer.row().required(column.required("name").stringValue());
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
    insert.setObject(position + 1, answer.digest(program));
    insert.setString(position + 2, answer.json().required("seal").toString());
    insert.addBatch();
  }

  private static void setTime(PreparedStatement statement, int position, OptionalLong time)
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

  private static String sqlType(JsonNode column) {
    return switch (column.required("type").stringValue()) {
      case "symbol" -> "text";
      case "time" -> "timestamptz";
      case "float" -> "double precision";
      case "unsigned" -> "numeric(20)";
      default -> "bigint";
    };
  }

  private String tableName(String relation) {
    return relation.equals(program) ? program : program + "_" + relation;
  }

  private String table(String relation) {
    return schema + "." + quoted(tableName(relation));
  }

  private static String nameOf(JsonNode column) {
    return quoted(column.required("name").stringValue());
  }

  /** PostgreSQL would cut a longer name short, and two tables could then be one. */
  private static String quoted(String name) {
    if (name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
      throw new Stop("`" + name + "` is too long for a name in PostgreSQL.");
    }
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute(sql);
    }
  }

  private Stop anotherProgram() {
    return new Stop(
        "The tables for `%s` hold the answers of another program, perhaps an earlier one of that name. Drop them and delete their rows from %s._progress, or give another --schema."
            .formatted(program, schema));
  }
}
