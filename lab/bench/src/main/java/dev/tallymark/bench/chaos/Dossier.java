package dev.tallymark.bench.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.run.Ledger;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link Logbook}'s files as tables in DuckDB, which goes to disk when they outgrow its memory.
 */
final class Dossier implements AutoCloseable {
  private final Connection connection = DriverManager.getConnection("jdbc:duckdb:");
  private final Path directory;

  /** The tables are empty until they are loaded. */
  Dossier(Path directory) throws SQLException, IOException {
    this.directory = directory;
    execute("SET memory_limit = '2GB'; SET threads = 4; SET preserve_insertion_order = false");
    execute("SET temp_directory = " + quoted(directory.resolve("spill")));
    execute(script("tables.sql"));
  }

  Dossier load(List<String> tables) throws SQLException {
    for (String table : tables) {
      Path file = new Ledger(directory).fileOf(table);
      if (Files.exists(file)) {
        execute(
            "COPY "
                + table
                + " FROM "
                + quoted(file)
                + " (DELIMITER '\t', HEADER false, QUOTE '', AUTO_DETECT false)");
      }
    }
    return this;
  }

  Dossier loadAll() throws SQLException {
    return load(rows("SHOW TABLES").stream().map(List::getFirst).toList());
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  List<List<String>> rows(String query) throws SQLException {
    var rows = new ArrayList<List<String>>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      while (result.next()) {
        var row = new ArrayList<String>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(String.valueOf(result.getString(column)));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  long count(String query) throws SQLException {
    return Long.parseLong(rows("SELECT count(*) FROM (" + query + ")").getFirst().getFirst());
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  static String script(String name) throws IOException {
    try (InputStream in = requireNonNull(Dossier.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  static String quoted(Object text) {
    return "'" + text.toString().replace("'", "''") + "'";
  }
}
