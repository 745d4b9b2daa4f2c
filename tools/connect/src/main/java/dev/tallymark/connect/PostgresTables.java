package dev.tallymark.connect;

import static dev.tallymark.connect.PostgresValues.nameOf;
import static dev.tallymark.connect.PostgresValues.quoted;
import static dev.tallymark.connect.PostgresValues.setTime;
import static dev.tallymark.connect.PostgresValues.sqlType;
import static java.util.stream.Collectors.joining;

import dev.tallymark.client.AnswerQuery;
import dev.tallymark.client.Event;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * One program's tables. Answers, the cursor and how far they are complete are committed together,
 * so whatever survives a crash is consistent. An answer that comes again meets its primary key.
 *
 * <p>Each transaction checks what it relies on, and keeps nothing in the session. So a pool may
 * give each to another server, which may even have lost the last ones.
 */
final class PostgresTables {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresTables.class);

  /** Any number will do, as long as all sinks have the same. */
  static final long CREATION_LOCK = 0x7461_6c6c_796dL;

  /** The columns that a table of an earlier release may lack. */
  private enum Label {
    VERSION("_version", "integer"),
    CATCH_UP("_catch_up", "boolean not null default false"),
    /** Only a state's table has it, from the beginning. */
    TUPLE(CurrentTable.TUPLE, "uuid");

    private final String column;
    private final String type;

    Label(String column, String type) {
      this.column = column;
      this.type = type;
    }
  }

  private record Output(
      List<JsonNode> columns, List<Label> labels, String insert, Optional<CurrentTable> current) {}

  private final Connection database;
  private final String schema;
  private final String program;
  private final Map<String, Output> outputs = new LinkedHashMap<>();

  /** By table: the cursor that this sink last read or wrote. */
  private final Map<String, Optional<String>> cursors = new LinkedHashMap<>();

  private long origin;
  private boolean storesSuspension;

  PostgresTables(Connection database, String schema, String program) {
    this.database = database;
    this.schema = quoted(schema);
    this.program = program;
  }

  /** Creates what is missing, going by a page of the program, and returns the stored cursor. */
  Optional<String> open(JsonNode page) throws SQLException {
    origin = page.required("origin").longValue();
    execute("select pg_advisory_xact_lock(" + CREATION_LOCK + ")");
    // Even "if not exists" takes the right to create.
    if (!holds("to_regnamespace(?) is not null", schema)) {
      execute("create schema " + schema);
    }
    if (!exists(schema + "._progress")) {
      execute(
          """
          create table %s._progress (
            table_name text primary key, program text not null, relation text not null,
            origin bigint not null, complete_through timestamptz, expired_through timestamptz,
            cursor text, updated_at timestamptz not null default now(), written_off jsonb,
            suspended text, complete_from timestamptz)
          """
              .formatted(schema));
    }
    var _ = addColumnIfMissing(schema + "._progress", "written_off", "jsonb");
    storesSuspension = addColumnIfMissing(schema + "._progress", "suspended", "text");
    Collection<String> outputs = page.required("outputs").propertyNames();
    List<String> tables = outputs.stream().map(this::tableName).toList();
    for (String output : outputs) {
      SideTable.makeWay(database, table(output), tableName(output), tables);
    }
    for (Map.Entry<String, JsonNode> output : page.required("outputs").properties()) {
      cursors.put(tableName(output.getKey()), claim(output.getKey()));
      create(
          output.getKey(),
          output.getValue().valueStream().toList(),
          page.required("outputs").propertyNames());
    }
    if (page.has("complete_from")
        && addColumnIfMissing(schema + "._progress", "complete_from", "timestamptz")) {
      showCompleteFrom(page.get("complete_from"));
    }
    boolean beginsAgain = anyCursor().isEmpty();
    for (CurrentTable table : currentTables()) {
      beginsAgain |= table.createIfMissing();
    }
    if (beginsAgain) {
      forgetCursors();
    }
    database.commit();
    return cursors.values().stream().distinct().count() == 1 ? anyCursor() : Optional.empty();
  }

  /** The cursor of some table that has one. */
  Optional<String> anyCursor() {
    return cursors.values().stream().flatMap(Optional::stream).findFirst();
  }

  /**
   * Stores the page that follows the last. Returns false, having stored nothing, if the database is
   * no longer at that place or the program has other outputs. The tables must then be opened anew.
   */
  boolean store(AnswerQuery.Page page) throws SQLException {
    if (page.json().required("origin").longValue() != origin) {
      throw anotherProgram();
    }
    if (!outputs.keySet().containsAll(page.json().required("outputs").propertyNames())
        || !lockCursors().equals(cursors)) {
      database.rollback();
      return false;
    }
    if (hasMissedChanges(page)) {
      forgetCursors();
      database.commit();
      return false;
    }
    if (page.json().has("written_off")) {
      label(page.json().get("written_off"));
    }
    if (storesSuspension) {
      showSuspension(page.suspended());
    }
    for (var output : outputs.entrySet()) {
      List<Event.Answer> answers =
          page.answers().stream().filter(it -> it.relation().equals(output.getKey())).toList();
      if (!answers.isEmpty()) {
        insert(output.getKey(), output.getValue(), answers);
      }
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
    cursors.replaceAll((_, _) -> Optional.of(page.next()));
    return true;
  }

  private List<CurrentTable> currentTables() {
    return outputs.values().stream().flatMap(output -> output.current.stream()).toList();
  }

  /** Whether answers have expired unread since the last page, and some may be a state's. */
  private boolean hasMissedChanges(AnswerQuery.Page page) throws SQLException {
    OptionalLong expired = page.json().path("expired_through").longValueOpt();
    if (expired.isEmpty() || anyCursor().isEmpty() || currentTables().isEmpty()) {
      return false;
    }
    try (PreparedStatement select =
        database.prepareStatement(
            "select count(*) > 0 from %s._progress where table_name = any(?) and not coalesce(expired_through >= ?::timestamptz, false)"
                .formatted(schema))) {
      select.setArray(1, ownTables());
      setTime(select, 2, expired);
      try (ResultSet row = select.executeQuery()) {
        return row.next() && row.getBoolean(1);
      }
    }
  }

  /**
   * All answers are then read again, and the tables are not complete until they have been. A
   * deletion may have expired unread, but the insertions of all tuples that hold will come again.
   */
  private void forgetCursors() throws SQLException {
    for (CurrentTable table : currentTables()) {
      table.clear();
    }
    try (PreparedStatement update =
        database.prepareStatement(
            "update %s._progress set cursor = null, complete_through = null where table_name = any(?)"
                .formatted(schema))) {
      update.setArray(1, ownTables());
      update.executeUpdate();
    }
    cursors.replaceAll((_, _) -> Optional.empty());
  }

  private Map<String, Optional<String>> lockCursors() throws SQLException {
    var found = new HashMap<String, Optional<String>>();
    try (PreparedStatement select =
        database.prepareStatement(
            "select table_name, cursor from %s._progress where table_name = any(?) for update"
                .formatted(schema))) {
      select.setArray(1, ownTables());
      try (ResultSet rows = select.executeQuery()) {
        while (rows.next()) {
          found.put(rows.getString(1), Optional.ofNullable(rows.getString(2)));
        }
      }
    }
    return found;
  }

  /** Counts the rows afterwards, since a trigger can discard one without an error. */
  private void insert(String relation, Output output, List<Event.Answer> answers)
      throws SQLException {
    var byId = new LinkedHashMap<UUID, Event.Answer>();
    answers.forEach(answer -> byId.putIfAbsent(answer.digest(program), answer));
    try (PreparedStatement insert = database.prepareStatement(output.insert)) {
      for (var answer : byId.entrySet()) {
        add(insert, output, answer.getKey(), answer.getValue());
      }
      insert.executeBatch();
    }
    if (!holds(
        "count(*) = ? from %s where _id = any(?)".formatted(table(relation)),
        byId.size(),
        database.createArrayOf("uuid", byId.keySet().toArray()))) {
      throw new Stop(
          "%s did not keep every answer that was inserted. Remove the trigger or policy that discards rows, and start again."
              .formatted(table(relation)));
    }
    if (output.current.isPresent()) {
      output.current.get().follow(answers);
    }
  }

  /** Says without which lost depots {@code complete_through} holds. */
  private void label(JsonNode writtenOff) throws SQLException {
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

  /** Of the outputs that a replacement has added. */
  private void showCompleteFrom(JsonNode times) throws SQLException {
    try (PreparedStatement update =
        database.prepareStatement(
            "update %s._progress set complete_from = ?::timestamptz where table_name = ?"
                .formatted(schema))) {
      for (Map.Entry<String, JsonNode> output : times.properties()) {
        setTime(update, 1, output.getValue().longValueOpt());
        update.setString(2, tableName(output.getKey()));
        update.executeUpdate();
      }
    }
  }

  private void showSuspension(Optional<String> reason) throws SQLException {
    String text = reason.map(why -> why.replace('\0', '\uFFFD')).orElse(null);
    try (PreparedStatement update =
        database.prepareStatement(
            "update %s._progress set suspended = ? where table_name = any(?) and suspended is distinct from ?"
                .formatted(schema))) {
      update.setString(1, text);
      update.setArray(2, ownTables());
      update.setString(3, text);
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

  private void create(String relation, List<JsonNode> columns, Collection<String> all)
      throws SQLException {
    boolean isState = CurrentTable.isOfAState(columns);
    String declared =
        columns.stream()
            .map(it -> nameOf(it) + " " + sqlType(it) + " not null, ")
            .collect(joining());
    if (!exists(table(relation))) {
      execute(
          "create table %s (%s_id uuid primary key, _seal jsonb not null, _stored_at timestamptz not null default now())"
              .formatted(table(relation), declared));
      if (isState) {
        execute("alter table %s add column %s uuid".formatted(table(relation), CurrentTable.TUPLE));
        execute("create index on %s (%s, \"at\")".formatted(table(relation), CurrentTable.TUPLE));
      }
    }
    var labels = new ArrayList<Label>();
    for (Label label : Label.values()) {
      if ((isState || label != Label.TUPLE)
          && columns.stream().noneMatch(it -> nameOf(it).equals(quoted(label.column)))
          && addColumnIfMissing(table(relation), label.column, label.type)) {
        labels.add(label);
      }
    }
    String insert =
        "insert into %s (%s_id, _seal%s) values (%s?, ?::jsonb%s) on conflict (_id) do nothing"
            .formatted(
                table(relation),
                columns.stream().map(it -> nameOf(it) + ", ").collect(joining()),
                labels.stream().map(it -> ", " + it.column).collect(joining()),
                "?, ".repeat(columns.size()),
                ", ?".repeat(labels.size()));
    Optional<CurrentTable> current =
        isState
            ? Optional.of(
                new CurrentTable(
                    database,
                    schema + "." + quoted(SideTable.CURRENT.nameFor(program, relation, all)),
                    table(relation),
                    columns))
            : Optional.empty();
    outputs.put(relation, new Output(columns, labels, insert, current));
  }

  /** Returns whether the table then has the column. Only its owner may add one. */
  boolean addColumnIfMissing(String table, String column, String type) throws SQLException {
    if (holds(
        "count(*) > 0 from pg_attribute where attrelid = to_regclass(?) and attname = ?",
        table,
        column)) {
      return true;
    }
    String alter = "alter table %s add column %s %s".formatted(table, column, type);
    if (!holds("pg_has_role(relowner, 'usage') from pg_class where oid = to_regclass(?)", table)) {
      LOG.warn("a column is missing, and only its table's owner may add it: {}", alter);
      return false;
    }
    execute(alter);
    return true;
  }

  private boolean exists(String table) throws SQLException {
    return holds("to_regclass(?) is not null", table);
  }

  /** Selects one truth value. */
  private boolean holds(String selected, Object... parameters) throws SQLException {
    try (PreparedStatement select = database.prepareStatement("select " + selected)) {
      for (int i = 0; i < parameters.length; i++) {
        select.setObject(i + 1, parameters[i]);
      }
      try (ResultSet row = select.executeQuery()) {
        return row.next() && row.getBoolean(1);
      }
    }
  }

  private static void add(PreparedStatement insert, Output output, UUID id, Event.Answer answer)
      throws SQLException {
    int position = PostgresValues.setRow(insert, output.columns, answer.row());
    insert.setObject(position + 1, id);
    insert.setString(position + 2, answer.json().required("seal").toString());
    position += 2;
    for (Label label : output.labels) {
      switch (label) {
        case VERSION -> insert.setInt(++position, answer.version());
        case CATCH_UP -> insert.setBoolean(++position, answer.catchUp());
        case TUPLE -> insert.setObject(++position, output.current.orElseThrow().tupleOf(answer));
      }
    }
    insert.addBatch();
  }

  private String tableName(String relation) {
    return tableName(program, relation);
  }

  static String tableName(String program, String relation) {
    return relation.equals(program) ? program : program + "_" + relation;
  }

  private String table(String relation) {
    return schema + "." + quoted(tableName(relation));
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
