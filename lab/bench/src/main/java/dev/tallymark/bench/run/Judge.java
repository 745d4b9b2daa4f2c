package dev.tallymark.bench.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.OptionalLong;
import org.duckdb.DuckDBConnection;

/**
 * The facts that were acknowledged, as tables in DuckDB, for an {@link Examiner} to check answers
 * with. It shares nothing with the fleet.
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
          "scan(on_journey BOOLEAN, sent BIGINT, parcel TEXT, depot TEXT, t BIGINT, route TEXT, status TEXT, due BIGINT, signer TEXT)",
          "dispatch(on_journey BOOLEAN, sent BIGINT, parcel TEXT, depot TEXT, onward TEXT, t BIGINT)",
          "packed(on_journey BOOLEAN, sent BIGINT, item TEXT, container TEXT, depot TEXT, t BIGINT)",
          "customs(on_journey BOOLEAN, sent BIGINT, parcel TEXT, depot TEXT, t BIGINT, action TEXT)",
          "booked(on_journey BOOLEAN, sent BIGINT, parcel TEXT, depot TEXT, t BIGINT, customer TEXT)",
          "voided(on_journey BOOLEAN, sent BIGINT, parcel TEXT, scanned BIGINT, depot TEXT, t BIGINT)",
          "moved(on_journey BOOLEAN, sent BIGINT, container TEXT, depot TEXT, t BIGINT)",
          "account(customer TEXT, level TEXT)",
          "cancelled(parcel TEXT)",
          "calendar(day TEXT, days BIGINT)",
          "zone(depot TEXT, name TEXT)",
          "region(depot TEXT, name TEXT)",
          "route_stop(route TEXT, depot TEXT)");

  private final Connection connection = DriverManager.getConnection("jdbc:duckdb:");
  private final Statement sql = connection.createStatement();
  private final Ledger ledger;

  /** {@code through} is the last close. */
  Judge(Ledger ledger, long through) throws SQLException {
    this.ledger = ledger;
    sql.execute("SET temp_directory = '" + ledger.fileOf("spill") + "'");
    // By default it takes most of the machine's memory and disk, which a fleet may share.
    sql.execute("SET memory_limit = '8GB'; SET max_temp_directory_size = '16GB'");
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
}
