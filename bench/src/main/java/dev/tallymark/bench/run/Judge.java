package dev.tallymark.bench.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.duckdb.DuckDBConnection;

/**
 * Checks every answer with DuckDB, over the facts that were acknowledged. It shares nothing with
 * the fleet.
 */
final class Judge implements AutoCloseable {
  /**
   * An answer that should have come.
   *
   * @param need the latest time that it needs closed, unless it is monotone
   * @param sent if it is monotone, when its last fact was due
   * @param depots as it was labeled: {@code all}, or names with commas between
   */
  record Expected(OptionalLong need, long sent, OptionalLong arrival, String depots) {}

  private static final List<String> TABLES =
      List.of(
          "scan(sent BIGINT, parcel TEXT, depot TEXT, t BIGINT, route TEXT, status TEXT, due BIGINT, signer TEXT)",
          "dispatch(sent BIGINT, parcel TEXT, depot TEXT, onward TEXT, t BIGINT)",
          "packed(sent BIGINT, item TEXT, container TEXT, depot TEXT, t BIGINT)",
          "customs(sent BIGINT, parcel TEXT, depot TEXT, t BIGINT, action TEXT)",
          "region(depot TEXT, name TEXT)",
          "route_stop(route TEXT, depot TEXT)");

  private final Connection connection = DriverManager.getConnection("jdbc:duckdb:");
  private final Statement sql = connection.createStatement();
  private final Ledger ledger;

  /** {@code through} is the last close. */
  Judge(Ledger ledger, long through) throws SQLException {
    this.ledger = ledger;
    sql.execute("SET temp_directory = '" + ledger.fileOf("spill") + "'");
    sql.execute("SET VARIABLE through = " + through + "::BIGINT");
    for (String table : TABLES) {
      load(table, table.substring(0, table.indexOf('(')));
    }
    try {
      sql.execute(Workload.resource("analysts.sql").orElseThrow());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Report.Verdict check(Workload workload, Consumer<Expected> each) throws SQLException {
    load(
        "heard(arrival BIGINT, link TEXT, need BIGINT, depots TEXT, answer TEXT)",
        Ledger.answersOf(workload.name()));
    sql.execute("CREATE OR REPLACE TABLE model AS " + workload.query());
    List<String> columns = columnsOfModel();
    boolean monotone = columns.removeLast().equals("\"sent\"");
    sql.execute(
        "CREATE OR REPLACE TABLE expected AS SELECT concat_ws(' ', "
            + String.join(", ", columns)
            + ") AS answer, "
            + (monotone
                ? "NULL::BIGINT AS need, sent FROM model"
                : "need, 0 AS sent FROM model WHERE need <= getvariable('through')"));
    try (ResultSet rows =
        sql.executeQuery(
            "SELECT any_value(e.need), any_value(sent), min(arrival), any_value(depots) FROM expected e LEFT JOIN heard USING (answer) GROUP BY answer")) {
      while (rows.next()) {
        each.accept(
            new Expected(
                optional(rows, 1),
                rows.getLong(2),
                optional(rows, 3),
                Objects.requireNonNullElse(rows.getString(4), "")));
      }
    }
    return new Report.Verdict(
        count("(SELECT DISTINCT answer FROM expected)"),
        count("(SELECT answer FROM heard EXCEPT SELECT answer FROM expected)"),
        count("(SELECT answer FROM expected EXCEPT SELECT answer FROM heard)"),
        count("heard h JOIN expected e USING (answer) WHERE h.need IS DISTINCT FROM e.need"),
        count("(SELECT 1 FROM heard GROUP BY link, answer HAVING count(*) > 1)"),
        0);
  }

  /** Another connection to the same tables, for another thread. */
  Connection duplicate() throws SQLException {
    return connection.unwrap(DuckDBConnection.class).duplicate();
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private void load(String table, String file) throws SQLException {
    sql.execute("CREATE OR REPLACE TABLE " + table);
    if (Files.exists(ledger.fileOf(file))) {
      sql.execute(
          "COPY %s FROM '%s' (DELIMITER '\t', HEADER false, QUOTE '', AUTO_DETECT false)"
              .formatted(table.substring(0, table.indexOf('(')), ledger.fileOf(file)));
    }
  }

  private List<String> columnsOfModel() throws SQLException {
    var columns = new ArrayList<String>();
    try (ResultSet rows = sql.executeQuery("DESCRIBE model")) {
      while (rows.next()) {
        columns.add('"' + rows.getString(1) + '"');
      }
    }
    return columns;
  }

  private long count(String from) throws SQLException {
    try (ResultSet rows = sql.executeQuery("SELECT count(*) FROM " + from)) {
      rows.next();
      return rows.getLong(1);
    }
  }

  private static OptionalLong optional(ResultSet rows, int column) throws SQLException {
    long value = rows.getLong(column);
    return rows.wasNull() ? OptionalLong.empty() : OptionalLong.of(value);
  }
}
