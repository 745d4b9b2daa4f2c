package dev.tallymark.connect;

import dev.tallymark.client.AnswerQuery;
import dev.tallymark.client.TallyClient;
import dev.tallymark.input.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code tallymark connect postgres}. */
@Command(
    name = "postgres",
    sortOptions = false,
    description = "Keeps programs' answers in PostgreSQL, each once, in a table for each output.")
final class PostgresCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresCommand.class);
  private static final int ANSWERS_A_TRANSACTION = 5_000;
  private static final int MAX_CONNECTIONS = 8;
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final Duration QUIET = Duration.ofSeconds(5);

  /**
   * The SQLSTATEs that trying again may mend: a connection that failed but was not rejected, a
   * standby or an ended transaction, a conflict, a lack of resources, a lock, a shutdown, and
   * faults of the server, a pool or the driver.
   */
  private static final Pattern MAY_PASS =
      Pattern.compile("(08(?!004)|25|40|53|55|57|58|72|99|XX)...");

  @Mixin private ProgramOptions programs;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "URL",
      description = "Such as jdbc:postgresql://db.example/reports?user=tallymark.")
  private String url;

  @Option(names = "--password-file", paramLabel = "FILE", description = "Holds the password.")
  private @Nullable Path passwordFile;

  @Option(
      names = "--schema",
      paramLabel = "NAME",
      description = "Where the tables go. It is created if need be (default: tallymark).")
  private String schema = "tallymark";

  @Option(
      names = "--every",
      paramLabel = "SPAN",
      description = "How often to look for new answers (default: 500ms).")
  private Duration every = Duration.ofMillis(500);

  // Shows a dashboard what a silent depot holds back. It is off because those rows are not final,
  // and each look costs the twins work and discloses values. Turn it on for alerts that people act
  // on. See journal/questions-go-on-beside-a-silent-depot.md.
  @Option(
      names = "--held",
      description = "Also keeps the rows that wait for depots, in tables whose names end in _held.")
  private boolean held;

  @Option(
      names = "--held-every",
      paramLabel = "SPAN",
      description = "How often to look at those (default: 5s).")
  private Duration heldEvery = Duration.ofSeconds(5);

  @Mixin private FleetOptions fleet;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PostgresUrl.check(url);
    List<TallyClient> tallies = fleet.talliesInTurn();
    var properties = new Properties();
    properties.setProperty("socketTimeout", "120");
    properties.setProperty("reWriteBatchedInserts", "true");
    // A named statement lives in one session, and a pool of transactions gives out any.
    properties.setProperty("prepareThreshold", "0");
    if (passwordFile != null) {
      properties.setProperty("password", SettingsFile.text(passwordFile).strip());
    }
    List<SharedConnection> connections =
        Stream.generate(() -> new SharedConnection(url, properties))
            .limit(MAX_CONNECTIONS)
            .toList();
    List<String> names = programs.names();
    programs.serveEach(
        name -> serve(name, tallies, connections.get(names.indexOf(name) % MAX_CONNECTIONS)));
    return 0;
  }

  private void serve(String program, List<TallyClient> tallies, SharedConnection shared)
      throws InterruptedException {
    while (true) {
      try {
        copy(program, tallies, shared);
        Thread.sleep(every);
      } catch (SQLException e) {
        // That of a batch would quote the whole statement.
        String why = Objects.requireNonNullElse(e.getNextException(), e).getMessage();
        if (e.getSQLState() instanceof String state
            && !state.isEmpty()
            && !MAY_PASS.matcher(state).matches()) {
          throw new Stop("PostgreSQL refused: " + why);
        }
        LOG.warn("still trying PostgreSQL: {}", why);
        Thread.sleep(RETRY);
      }
    }
  }

  /** Goes on from the database's own cursor, until a crash or another sink has moved that. */
  private void copy(String program, List<TallyClient> tallies, SharedConnection shared)
      throws SQLException, InterruptedException {
    Connection database = shared.get();
    var tables = new PostgresTables(database, schema, program);
    AnswerQuery.Page first = new Pager(tallies, program, Optional.empty(), QUIET).next(1);
    Optional<String> cursor = shared.inTurn(database, () -> tables.open(first.json()));
    if (cursor.isEmpty() && tables.anyCursor().isPresent()) {
      // One table is filled afresh, and the others must be of this fleet all the same.
      var _ = new Pager(tallies, program, tables.anyCursor(), QUIET).next(1);
    }
    var pager = new Pager(tallies, program, cursor, QUIET);
    var heldTables = new HeldTables(database, schema, program);
    if (held) {
      var _ =
          shared.inTurn(
              database,
              () -> {
                heldTables.open(first.json().required("outputs"), tables);
                return true;
              });
    }
    var heldRows = new HeldWatch(tallies, program, heldEvery);
    for (Optional<String> suspended = Optional.empty(); ; ) {
      AnswerQuery.Page page = pager.next(ANSWERS_A_TRANSACTION);
      suspended = SuspensionWatch.log(program, suspended, page);
      if (!shared.inTurn(database, () -> tables.store(page))) {
        return;
      }
      if (held && heldRows.poll().orElse(null) instanceof JsonNode rows) {
        var _ =
            shared.inTurn(
                database,
                () -> {
                  heldTables.replace(page.json().required("outputs"), rows);
                  return true;
                });
      }
      if (!page.more()) {
        Thread.sleep(every);
      }
    }
  }
}
