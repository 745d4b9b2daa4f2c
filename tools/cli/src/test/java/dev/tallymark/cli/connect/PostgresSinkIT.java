package dev.tallymark.cli.connect;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.cli.cluster.Shell;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The PostgreSQL sink shares its database with readers, other roles and earlier sinks (C3). */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class PostgresSinkIT {
  private static final List<String> PROGRAMS =
      List.of("indexed", "filtered", "undone", "pooled", "earlier", "raised", "cut", "growing");

  private Path temp;
  private Postgres database;
  private Cluster cluster;
  private long second;

  /** Every page then has a write-off to record. */
  @BeforeAll
  void upWithADepotWrittenOff(@TempDir Path temp) throws Exception {
    this.temp = temp;
    database = new Postgres();
    cluster = Cluster.up(temp, "--depots", 2, "--tallies", 1, "--clock", "manual");
    for (String name : PROGRAMS) {
      deploy(name, "");
    }
    cluster.closeAll(0);
    for (String name : PROGRAMS) {
      String rows = "/v1/programs/" + name + "/rows";
      Shell.eventually(
          name + " to have read both depots",
          () -> cluster.node("t0").insist("GET", rows, "").json().path("through").asLong(-1) == 0);
    }
    cluster.node("d001-a").kill();
    cluster.node("d001-b").kill();
    Object[] writeOff = {
      "depot", "write-off", "d001", "--reason", "fire", "--yes", "--cluster", cluster.dir()
    };
    Shell.eventually("the write-off", () -> Shell.tallymark(writeOff).status() == 0);
  }

  @AfterAll
  void down() throws Exception {
    try (var _ = database;
        var _ = cluster) {
      // Each is closed if it was made.
    }
  }

  @Test
  void aReadersUniqueIndexStopsTheSinkAndCostsNoAnswer() throws Exception {
    try (Connector sink = startAndStore("indexed")) {
      database.query("create unique index mine on tallymark.indexed (parcel)");
      answer("indexed");
      assertThat(sink.lastWords()).contains("mine");
    }
    assertThat(isComplete("indexed")).isFalse();
    database.query("drop index tallymark.mine");
    try (Connector sink = start("indexed", database.url())) {
      assertThat(versionsOnceComplete(sink, "indexed")).containsExactly("1", "1");
    }
  }

  @Test
  void soDoesATriggerThatDiscardsRows() throws Exception {
    try (Connector sink = startAndStore("filtered")) {
      database.query(
          """
          create function discard() returns trigger language plpgsql as 'begin return null; end';
          create trigger discard before insert on tallymark.filtered
            for each row execute function discard()
          """);
      answer("filtered");
      assertThat(sink.lastWords()).contains("trigger");
    }
    assertThat(isComplete("filtered")).isFalse();
  }

  @Test
  void anAddedOutputGetsItsTableWhileTheSinkRuns() throws Exception {
    String source =
        """
        .decl places(depot: symbol, at: time) .output places
        places(d, t) :- scan{depot: d, at: t, status: "growing"}.
        .decl growing(parcel: symbol, at: time) .output growing
        growing(p, t) :- scan{parcel: p, at: t, status: "growing"}.
        """;
    var tally = cluster.node("t0");
    try (Connector sink = startAndStore("growing")) {
      long from = second * 1_000;
      JsonNode outputs =
          tally
              .insist("PUT", "/v1/programs/growing?replace=true", source)
              .is(200)
              .json()
              .get("outputs");
      assertThat(outputs.at("/places/complete_from").asLong()).isEqualTo(from);
      assertThat(outputs.at("/growing/complete_from").isNull()).isTrue();
      answer("growing");

      assertThat(versionsOnceComplete(sink, "growing")).containsExactly("1", "2");
      assertThat(database.query("select depot from tallymark.growing_places"))
          .containsExactly("d000");
      assertThat(
              database.query(
                  "select table_name from tallymark._progress where complete_from = to_timestamp(%d)"
                      .formatted(from / 1_000)))
          .containsExactly("growing_places");
    }
    assertThat(
            tally
                .insist("GET", "/v1/programs/growing/rows?where=parcel=P", "")
                .is(200)
                .json()
                .get("answers"))
        .hasSize(2);
    assertThat(Shell.tallymark("programs", "show", "growing", "--cluster", cluster.dir()).output())
        .containsOnlyOnce("It was added")
        .contains("places streams. It was added");
    String earlier = "{\"relation\": \"places\", \"row\": {\"depot\": \"d009\"}}";
    assertThat(tally.insist("POST", "/v1/programs/growing/why", earlier).status()).isIn(200, 422);
    tally.insist("POST", "/v1/programs/growing/versions/1/restore", "").is(422);
  }

  @Test
  void andOneThatRaisesAnError() throws Exception {
    try (Connector sink = startAndStore("raised")) {
      database.query(
          """
          create function refuse() returns trigger language plpgsql
            as $$begin raise exception 'not here'; end$$;
          create trigger refuse before insert on tallymark.raised
            for each row execute function refuse()
          """);
      answer("raised");
      assertThat(sink.lastWords()).contains("not here");
    }
  }

  @Test
  void aSinkDoesNotWaitBehindTheSessionThatAPowerCutHasLeft() throws Exception {
    try (var line = new DeadLine(database.port())) {
      answer("cut");
      String relayed = database.url().replace(":" + database.port(), ":" + line.port());
      try (Connector sink = start("cut", relayed)) {
        assertThat(versionsOnceComplete(sink, "cut")).hasSize(1);
        line.dieAfter("set cursor");
        Site.eventually(sink, "the power cut", line::isDead);
      }
      answer("cut");
      try (Connector sink = start("cut", database.url())) {
        assertThat(versionsOnceComplete(sink, "cut")).hasSize(2);
      }
    }
  }

  /** All wait for the lock of creation, so each begins before the first has made the tables. */
  @Test
  void sinksThatStartTogetherUnderRepeatableReadSeeEachOthersTables() throws Exception {
    List<String> names = List.of("strict0", "strict1", "strict2");
    for (String name : names) {
      deployRunaway(name, "rise");
    }
    long lock = 0x7461_6c6c_796dL;
    String waiting = "select count(*) from pg_locks where locktype = 'advisory' and not granted";
    String hold =
        "select pg_advisory_lock(%d); do $$begin while (%s) < 3 loop perform pg_sleep(0.05); end loop; end$$";
    Thread.startVirtualThread(
        new FutureTask<>(() -> database.query(hold.formatted(lock, waiting))));
    Shell.eventually("the lock", () -> database.query(waiting.replace("not ", "")).contains("1"));
    String strict = "&options=-c%20default_transaction_isolation=repeatable%5C%20read";
    Object[] line = {
      "postgres",
      "-c",
      cluster.dir(),
      "--program",
      String.join(",", names),
      "--schema",
      "fresh",
      "--to",
      database.url() + strict
    };
    try (var sink = new Connector(temp, line)) {
      answer("rise");
      String shown = "select count(suspended) from fresh._progress";
      Site.eventually(sink, "the reasons", () -> database.query(shown).contains("3"));
    }
  }

  /** Behind a pool, a connection outlives the server that has lost its last transactions. */
  @Test
  void aDatabaseThatGoesBackUnderAnOpenConnectionIsFilledAgain() throws Exception {
    try (Connector sink = startAndStore("undone")) {
      database.query(
          """
          update tallymark._progress set cursor = null, complete_through = null
            where table_name = 'undone';
          delete from tallymark.undone
          """);
      answer("undone");
      assertThat(versionsOnceComplete(sink, "undone")).hasSize(2);
    }
  }

  /** A pool of transactions would hand such a statement to the next sink, which names it again. */
  @Test
  void itLeavesNoNamedStatementInItsSession() throws Exception {
    try (Connector sink = startAndStore("pooled")) {
      database.query(
          """
          create function named() returns bigint language sql
            as 'select count(*) from pg_prepared_statements';
          alter table tallymark.pooled add column named bigint default named()
          """);
      answer("pooled");
      assertThat(versionsOnceComplete(sink, "pooled")).hasSize(2);
      assertThat(database.query("select max(named) from tallymark.pooled")).containsExactly("0");
    }
  }

  @Test
  void anExistingTableGetsTheMarkOfRowsThatCatchUp() throws Exception {
    deploy("changed", "?since=" + (second * 1_000 + 1));
    startAndStore("changed").close();
    database.query("alter table tallymark.changed drop column _catch_up");
    answer("other");
    String waiting =
        """
        .decl changed(parcel: symbol, at: time) .output changed
        changed(p, t) :- scan{parcel: p, at: t, status: "changed"}.
        changed(p, t) :- scan{parcel: p, at: t, status: "open"}, !{ scan{status: "never", at: u}, t < u, u <= t + %s }.
        """;
    String path = "/v1/programs/changed?replace=true";
    cluster.node("t0").insist("PUT", path, waiting.formatted("1h")).is(200);
    answer("open");
    answer("other");
    try (Connector sink = start("changed", database.url())) {
      assertThat(versionsOnceComplete(sink, "changed")).containsExactly("1");
      cluster.node("t0").insist("PUT", path, waiting.formatted("1ms")).is(200);
      answer("changed");

      assertThat(versionsOnceComplete(sink, "changed")).containsExactly("1", "3", "3");
      assertThat(database.query("select _catch_up::text from tallymark.changed order by at"))
          .containsExactly("false", "true", "false");
    }
  }

  @Test
  void aTableWithoutVersionsGoesOnUnderAnyRoleAndItsOwnerAddsThem() throws Exception {
    startAndStore("earlier").close();
    database.query(
        """
        alter table tallymark.earlier drop column _version;
        create role team login;
        grant usage on schema tallymark to team;
        grant select, insert, update on all tables in schema tallymark to team
        """);
    answer("earlier");
    try (Connector sink = start("earlier", database.url().replace("=test", "=team"))) {
      assertThat(versionsOnceComplete(sink, "earlier")).containsExactly("none", "none");
    }
    answer("earlier");
    try (Connector sink = start("earlier", database.url())) {
      assertThat(versionsOnceComplete(sink, "earlier")).containsExactly("none", "none", "1");
    }
    assertThat(
            database.query(
                "select written_off from tallymark._progress where table_name = 'earlier'"))
        .singleElement()
        .asString()
        .contains("d001");
  }

  @Test
  void oneProcessServesMoreProgramsThanItHasConnectionsAndOutlivesOneOfThem() throws Exception {
    List<String> names = IntStream.range(0, 10).mapToObj(number -> "many" + number).toList();
    for (String name : names) {
      deploy(name, "?since=" + (second * 1_000 + 1));
    }
    try (Connector sink = start(String.join(",", names), database.url())) {
      for (String name : names) {
        answer(name);
        assertThat(versionsOnceComplete(sink, name)).hasSize(1);
      }
      // The first and the ninth share a connection.
      database.query("create unique index theirs on tallymark.many0 (parcel)");
      answer("many0");
      answer("many8");
      assertThat(versionsOnceComplete(sink, "many8")).hasSize(2);
      assertThat(isComplete("many0")).isFalse();
    }
  }

  @Test
  void theProgressTableShowsASuspension() throws Exception {
    deployRunaway("runaway", "climb");
    String reason = "select suspended from tallymark._progress where suspended is not null";
    try (Connector sink = startAndStore("runaway")) {
      assertThat(database.query(reason)).isEmpty();
      answer("climb");
      Site.eventually(sink, "the reason", () -> database.query(reason).size() == 1);
    }
  }

  /** It is suspended after a scan with that status. */
  private void deployRunaway(String name, String status) throws Exception {
    String source =
        """
        .decl runaway(at: number)
        .output runaway
        runaway(0) :- scan{status: "runaway"}.
        runaway(n) :- climb(n), n < 0.
        .decl climb(n: number)
        climb(0) :- scan{status: "%s"}.
        climb(n + 1) :- climb(n).
        """;
    String path = "/v1/programs/" + name + "?since=" + (second * 1_000 + 1);
    cluster.node("t0").insist("PUT", path, source.formatted(status)).is(201);
  }

  private void deploy(String name, String query) throws Exception {
    String source =
        """
        .decl NAME(parcel: symbol, at: time)
        .output NAME
        NAME(p, t) :- scan{parcel: p, at: t, status: "NAME"}.
        """;
    cluster
        .node("t0")
        .insist("PUT", "/v1/programs/" + name + query, source.replace("NAME", name))
        .is(201);
  }

  /** Returns a program's running sink, once it has stored one answer. */
  private Connector startAndStore(String name) throws Exception {
    answer(name);
    Connector sink = start(name, database.url());
    try {
      assertThat(versionsOnceComplete(sink, name)).hasSize(1);
    } catch (Exception | AssertionError e) {
      sink.close();
      throw e;
    }
    return sink;
  }

  private Connector start(String name, String url) throws Exception {
    return new Connector(
        temp, "postgres", "-c", cluster.dir(), "--program", name, "--every", "20ms", "--to", url);
  }

  private void answer(String name) throws Exception {
    long at = ++second * 1_000;
    var depot = cluster.node("d000-a");
    depot.insist("POST", "/v1/facts/scan", scan("P", "d000", at).replace("arrive", name)).is(200);
    depot.insist("POST", "/v1/close", "{\"through\": " + at + "}").is(200);
  }

  private boolean isComplete(String name) throws Exception {
    return database
        .query(
            "select table_name from tallymark._progress where complete_through = to_timestamp(%d)"
                .formatted(second))
        .contains(name);
  }

  private List<String> versionsOnceComplete(Connector sink, String name) throws Exception {
    Site.eventually(sink, "the table to be complete", () -> isComplete(name));
    return database.query(
        "select coalesce(to_jsonb(t)->>'_version', 'none') from tallymark.%s t order by at"
            .formatted(name));
  }
}
