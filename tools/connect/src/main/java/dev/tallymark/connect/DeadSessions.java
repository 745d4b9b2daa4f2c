package dev.tallymark.connect;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps sinks from waiting behind the transaction of one whose machine has lost power. The server
 * would hold its locks for hours.
 */
final class DeadSessions {
  /** For the start of each transaction. They end with it, so a pool passes none on. */
  static final String SETTINGS =
      """
      set local application_name = 'tallymark sink';
      set local idle_in_transaction_session_timeout = '30s';
      set local lock_timeout = '10s'
      """;

  private static final Logger LOG = LoggerFactory.getLogger(DeadSessions.class);
  private static final String LOCK_TIMEOUT = "55P03";

  private DeadSessions() {}

  /** The server's own timeout does not cover a client that is lost in the middle of a statement. */
  static void endAfter(SQLException failure, Connection database) {
    if (!LOCK_TIMEOUT.equals(failure.getSQLState())) {
      return;
    }
    try (Statement statement = database.createStatement()) {
      database.rollback();
      statement.execute(
          """
          select pg_terminate_backend(pid) from pg_stat_activity
          where application_name = 'tallymark sink' and usename = session_user
            and datname = current_database() and xact_start is not null
            and wait_event_type = 'Client' and state_change < now() - interval '30s'
          """);
    } catch (SQLException e) {
      LOG.warn("cannot end the sessions of sinks that are gone: {}", e.getMessage());
    }
  }
}
