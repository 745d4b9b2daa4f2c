package dev.tallymark.connect;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** A connection to PostgreSQL on which several programs take turns, a transaction at a time. */
final class SharedConnection {
  /** It ends with a commit or a rollback, unless it throws. */
  interface Transaction<T> {
    T run() throws SQLException;
  }

  private final String url;
  private final Properties properties;
  private @Nullable Connection current;

  SharedConnection(String url, Properties properties) {
    this.url = url;
    this.properties = properties;
  }

  /** Connects again if a user has closed the last connection. */
  synchronized Connection get() throws SQLException {
    if (current == null || current.isClosed()) {
      current = DriverManager.getConnection(url, properties);
      current.setAutoCommit(false);
    }
    return current;
  }

  /** What a failed transaction has written must not be committed by the next. */
  synchronized <T> T inTurn(Connection used, Transaction<T> transaction) throws SQLException {
    try (Statement opening = used.createStatement()) {
      // What follows the wait for a lock must see the work of the transaction that held it.
      opening.execute("set transaction isolation level read committed;" + DeadSessions.SETTINGS);
      return transaction.run();
    } catch (SQLException | RuntimeException | Error failure) {
      if (failure instanceof SQLException refusal) {
        DeadSessions.endAfter(refusal, used);
      }
      used.close();
      throw failure;
    }
  }
}
