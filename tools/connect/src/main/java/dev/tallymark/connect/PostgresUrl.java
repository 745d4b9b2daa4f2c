package dev.tallymark.connect;

import java.util.Locale;
import java.util.Properties;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/**
 * Refuses a JDBC URL whose password the driver would not take for one. The driver or the server
 * would quote it in an error, as part of the URL or of some name.
 */
final class PostgresUrl {
  /** It logs each URL that it cannot parse. A logger that nobody holds forgets its level. */
  private static final Logger DRIVER_LOG = Logger.getLogger("org.postgresql");

  private PostgresUrl() {}

  static void check(String url) {
    DRIVER_LOG.setLevel(Level.OFF);
    Properties parts = parse(url);
    DRIVER_LOG.setLevel(null);
    if (parts.isEmpty()
        || parts.getProperty(PGProperty.PG_HOST.getName(), "").contains("@")
        || parts.stringPropertyNames().stream()
            .filter(name -> !name.endsWith("password"))
            .map(name -> parts.getProperty(name, "").toLowerCase(Locale.ROOT))
            .anyMatch(value -> value.contains("password="))) {
      throw new Stop(
          "--to takes a URL like jdbc:postgresql://HOST:PORT/DATABASE?user=NAME, with & between its parameters and %25 for a % in them. Put the password in --password-file, and not before the host.");
    }
  }

  /** Empty if it is malformed. */
  private static Properties parse(String url) {
    try {
      return Driver.parseURL(url, null) instanceof Properties parts ? parts : new Properties();
    } catch (RuntimeException _) {
      return new Properties();
    }
  }
}
