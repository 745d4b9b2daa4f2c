package dev.tallymark.connect;

import static dev.tallymark.connect.PostgresValues.quoted;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;

/**
 * The kinds of table that lie beside a table of answers. An output could have the same name, so
 * such a table is known by a column, and gives way to the output's.
 */
enum SideTable {
  CURRENT("_now", "_since"),
  HELD("_held", "_awaits");

  /** Ends the name of one that has given way. */
  static final String ASIDE = "_rows";

  private final String suffix;
  private final String column;

  SideTable(String suffix, String column) {
    this.suffix = suffix;
    this.column = column;
  }

  /** Its name, not quoted. {@code outputs} are all those of the program. */
  String nameFor(String program, String output, Collection<String> outputs) {
    String usual = PostgresTables.tableName(program, output) + suffix;
    return outputs.stream().anyMatch(one -> PostgresTables.tableName(program, one).equals(usual))
        ? usual + ASIDE
        : usual;
  }

  /** False if there is no such table. Stops the sink if it is of another kind. */
  boolean exists(Connection database, String table) throws SQLException {
    if (is(database, table)) {
      return true;
    }
    if (holds(database, "select to_regclass(?) is not null", table)) {
      throw new Stop(table + " is some other table. Rename it, or give another --schema.");
    }
    return false;
  }

  boolean is(Connection database, String table) throws SQLException {
    return holds(
        database,
        "select coalesce(bool_or(attname = '%s') and not bool_or(attname = '_id'), false) from pg_attribute where attrelid = to_regclass(?)"
            .formatted(column),
        table);
  }

  /**
   * Renames a side table that has the name which an output's table needs. Stops the sink if that is
   * beside none of the program's own {@code tables}, since another sink is writing to it.
   */
  static void makeWay(Connection database, String table, String name, Collection<String> tables)
      throws SQLException {
    for (SideTable kind : values()) {
      if (!kind.is(database, table)) {
        continue;
      }
      if (tables.stream().noneMatch(own -> name.equals(own + kind.suffix))) {
        throw new Stop(table + " belongs to the sink of another program. Give another --schema.");
      }
      try (PreparedStatement rename =
          database.prepareStatement(
              "alter table %s rename to %s".formatted(table, quoted(name + ASIDE)))) {
        rename.execute();
      }
    }
  }

  static boolean holds(Connection database, String question, String table) throws SQLException {
    try (PreparedStatement select = database.prepareStatement(question)) {
      select.setString(1, table);
      try (ResultSet row = select.executeQuery()) {
        return row.next() && row.getBoolean(1);
      }
    }
  }
}
