package dev.tallymark.cli.connect;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.InProcess;
import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.cli.cluster.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An output that is a state, as each tool shows it. */
@SuppressWarnings("NullAway.Init")
class StateOutputIT {
  private static final long START = 1_800_000_000_000L;
  private static final long HOUR = 3_600_000;
  private static final String OPEN =
      """
      .state open(parcel: symbol)
      .output open
      +open(p) @ t :- scan{parcel: p, at: t, status: "arrive"}.
      -open(p) @ t :- scan{parcel: p, at: t, status: "delivered"}.
      """;

  @TempDir private Path temp;
  private Cluster cluster;
  private Postgres database;

  @Test
  void everyReaderHasTheTuplesThatHold() throws Exception {
    try (var postgres = new Postgres();
        Cluster up =
            Cluster.up(
                temp,
                "--depots",
                1,
                "--tallies",
                2,
                "--clock",
                "manual",
                "--retain-answers",
                "4h")) {
      cluster = up;
      database = postgres;
      run("deploy", Files.writeString(temp.resolve("open.dl"), OPEN)).exits(0);
      for (String parcel : List.of("A", "B", "C")) {
        send(parcel, START, "arrive");
      }
      send("C", START + 1, "depart");
      send("D", START + 1, "depart");
      send("B", START + 2, "delivered");
      close(START + HOUR);
      readWithEachTool();

      try (Connector sink = startSink()) {
        awaitTuples(sink, "A", "C");
        String edited = OPEN.replace("arrive", "depart");
        run("deploy", Files.writeString(temp.resolve("open.dl"), edited), "--replace").exits(0);
        close(START + 2 * HOUR);
        awaitTuples(sink, "C", "D");
      }
      assertThat(database.query("select count(*) from tallymark.open")).containsExactly("6");

      send("C", START + 3 * HOUR, "delivered");
      send("E", START + 20 * HOUR, "depart");
      close(START + 21 * HOUR);
      for (String node : List.of("t0", "t1")) {
        Shell.eventually(
            "the deletion to expire",
            () ->
                cluster
                        .node(node)
                        .insist("GET", "/v1/programs/open/rows", "")
                        .json()
                        .path("expired_through")
                        .asLong(0)
                    > START + 3 * HOUR);
      }
      assertThat(run("export", "open", "--current").exits(0)).contains("D", "E").hasLineCount(3);
      try (Connector sink = startSink()) {
        awaitTuples(sink, "D", "E");
      }
      database.query("drop table tallymark.open_now");
      try (Connector sink = startSink()) {
        awaitTuples(sink, "D", "E");
      }
      // As if its deletion had expired unread.
      database.query("insert into tallymark.open_now values ('gone', now(), gen_random_uuid())");
      database.query("drop table tallymark.open");
      database.query("comment on table tallymark.open_now is 'Our own words'");
      try (Connector sink = startSink()) {
        awaitTuples(sink, "D", "E");
      }
      refusesAnotherProgramTheNameOfItsSideTable();
      keepsItsSideTablesBesideOutputsOfTheirNames();
    }
  }

  private void refusesAnotherProgramTheNameOfItsSideTable() throws Exception {
    String rules =
        ".decl open_now(parcel: symbol) .output open_now open_now(p) :- scan{parcel: p}.";
    run("deploy", Files.writeString(temp.resolve("open_now.dl"), rules)).exits(0);
    try (var other =
        new Connector(
            temp,
            "postgres",
            "-c",
            cluster.dir(),
            "--program",
            "open_now",
            "--to",
            database.url())) {
      assertThat(other.lastWords()).contains("another program", "--schema");
    }
    assertThat(database.query("select parcel from tallymark.open_now order by 1"))
        .containsExactly("D", "E");
  }

  private void keepsItsSideTablesBesideOutputsOfTheirNames() throws Exception {
    database.query("create publication everything for all tables");
    try (Connector sink = startSink("--held", "--held-every", "100ms")) {
      Site.eventually(
          sink,
          "a whole look at the held rows",
          () ->
              database
                  .query("select row_to_json(p) ->> 'held_incomplete' from tallymark._progress p")
                  .contains("false"));
      String more =
          OPEN.replace("arrive", "depart")
              + ".decl held, now(parcel: symbol) .output held, now\n"
              + "held(p) :- scan{parcel: p, status: \"hold\"}. now(p) :- held(p).\n";
      run("deploy", Files.writeString(temp.resolve("open.dl"), more), "--replace").exits(0);
      send("F", START + 22 * HOUR, "hold");
      close(START + 23 * HOUR);
      Site.eventually(
          sink,
          "the new outputs' rows",
          () ->
              database
                      .query("select to_regclass('tallymark.open_now_rows') is not null")
                      .contains("t")
                  && database
                      .query(
                          "select parcel from tallymark.open_held natural join (select parcel from tallymark.open_now) n")
                      .equals(List.of("F")));
      assertThat(database.query("select parcel from tallymark.open_now_rows order by 1"))
          .containsExactly("D", "E");
      assertThat(database.query("select count(*) from tallymark.open_held_rows"))
          .containsExactly("0");
    }
  }

  @Test
  void aNewTableEndsATupleAndNoQuestionShowsItAsHolding() throws Exception {
    try (Cluster up = Cluster.up(temp, "--depots", 1, "--tallies", 2, "--clock", "manual")) {
      cluster = up;
      String north = OPEN.replace("status: \"arrive\"}", "depot: d}, region(d, \"north\")");
      Path file = Files.writeString(temp.resolve("open.dl"), north);
      putRegion("north", START);
      run("deploy", file).exits(0);
      send("A", START + HOUR, "arrive");
      close(START + 2 * HOUR);
      assertThat(run("export", "open", "--current").exits(0)).hasLineCount(2);

      putRegion("south", START + 3 * HOUR);
      close(START + 4 * HOUR);

      assertThat(run("export", "open", "--current").exits(0)).hasLineCount(1);
      assertThat(run("ask", file).output()).contains("cannot follow a state");
      assertThat(run("ask", file, "--start", START + 3 * HOUR).exits(0)).doesNotContain("insert");
    }
  }

  @Test
  void aTestExpectsItsChanges() throws Exception {
    Files.writeString(temp.resolve("open.dl"), OPEN);
    Files.copy(Cluster.SCHEMA, temp.resolve("schema.dl"));
    Files.writeString(
        temp.resolve("open.test"),
        """
        program open.dl
        depots leeds, york

        test a delivery closes it
          scan{parcel: "P", depot: "leeds", at: 1h, status: "arrive"}
          scan{parcel: "P", depot: "york", at: 2h, status: "delivered"}
          expect not yet open("P", 1h, "insert")
          close for ever
          expect open("P", 1h, "insert")
          expect open{parcel: "P", change: "delete"}
        """);

    InProcess.run("test", temp).exits(0);
  }

  @Test
  void oneWhoseRowsCouldMisleadIsRefused() throws Exception {
    assertThat(refusalOf(OPEN.replace("@ t", "@ t + 1h"))).contains("early-change");
    assertThat(refusalOf(OPEN.replace("(parcel:", "(change:"))).contains("two columns `change`");
  }

  private String refusalOf(String source) throws Exception {
    Path file = Files.writeString(temp.resolve("open.dl"), source);
    InProcess refused = InProcess.run("explain", file, "--schema", Cluster.SCHEMA);
    assertThat(refused.status()).isNotZero();
    return refused.output();
  }

  private void readWithEachTool() throws Exception {
    assertThat(run("export", "open").exits(0))
        .contains("parcel,at,change", "delete")
        .hasLineCount(5);
    assertThat(run("export", "open", "--current").exits(0).lines())
        .containsExactly("parcel,written_off", "A,", "C,");
    assertThat(run("export", "open", "--current", "--where", "parcel=C").exits(0).lines())
        .containsExactly("parcel,written_off", "C,");
    assertThat(run("ask", temp.resolve("open.dl"), "--as-of", "closed").exits(0))
        .contains("delete");
    assertThat(run("why", "open", "parcel=B", "at=" + (START + 2), "change=delete").exits(0))
        .contains("delivered");
    String rows = "/v1/programs/open/rows?current=true";
    var first = cluster.node("t0").insist("GET", rows + "&limit=1", "").is(200).json();
    run("verify", first.at("/answers/0/seal/id").asString()).exits(0);
    String second = rows + "&after=" + first.path("next").asString();
    assertThat(cluster.node("t1").insist("GET", second, "").json().findValuesAsString("parcel"))
        .containsExactly("C");
    cluster.node("t0").insist("GET", rows + "&after=nonsense", "").is(400);
    cluster.node("t0").insist("GET", rows + "&where=change=insert", "").is(400);
    String script =
        "import sys, tallymark; print([a.row for a in tallymark.Client.from_cluster(sys.argv[1]).current('open')])";
    String path = "PYTHONPATH=" + Shell.HOME.resolve("tools/python");
    assertThat(Shell.run("env", path, "python3", "-B", "-c", script, cluster.dir()).output())
        .contains("[{'parcel': 'A'}, {'parcel': 'C'}]");
  }

  private void putRegion(String region, long from) throws Exception {
    cluster
        .node("t0")
        .as(cluster.adminToken())
        .insist("PUT", "/v1/statics/region?from=" + from, "d000\t" + region + "\n")
        .is(200);
  }

  private Connector startSink(String... more) throws Exception {
    Stream<Object> usual =
        Stream.of(
            "postgres",
            "-c",
            cluster.dir(),
            "--program",
            "open",
            "--every",
            "20ms",
            "--to",
            database.url());
    return new Connector(temp, Stream.concat(usual, Stream.of(more)).toArray());
  }

  private void awaitTuples(Connector sink, String... parcels) throws Exception {
    Site.eventually(
        sink,
        "the tuples " + List.of(parcels),
        () ->
            database.query("select to_regclass('tallymark.open_now') is not null").contains("t")
                && database
                    .query("select parcel from tallymark.open_now order by 1")
                    .equals(List.of(parcels)));
  }

  private void send(String parcel, long at, String status) throws Exception {
    String fact = scan(parcel, "d000", at).replace("arrive", status);
    cluster.node("d000-a").insist("POST", "/v1/facts/scan", fact).is(200);
  }

  private void close(long through) throws Exception {
    cluster.closeAll(through);
    for (String node : List.of("t0", "t1")) {
      Shell.eventually(
          "the progress at " + node,
          () ->
              cluster
                      .node(node)
                      .insist("GET", "/v1/programs/open/rows", "")
                      .json()
                      .path("through")
                      .asLong(0)
                  >= through);
    }
  }

  private InProcess run(Object... words) {
    return InProcess.run(
        Stream.concat(Stream.of(words), Stream.of("--cluster", cluster.dir())).toArray());
  }
}
