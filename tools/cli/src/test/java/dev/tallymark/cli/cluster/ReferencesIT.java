package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.cli.InProcess;
import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Patience;
import dev.tallymark.client.ReferenceClient;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** References on a running fleet, through the command, HTTP and both clients. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class ReferencesIT {
  private static final String STREAMS =
      """
      .stream booked(parcel: symbol blinded, depot: symbol owner, at: time clock, customer: symbol)
      """;
  private static final List<String> NAMES =
      List.of("account", "posted", "python", "java", "secret");

  private Path temp;
  private Cluster cluster;
  private Node office;
  private Node depot;

  /** The fleet is founded with no office and no reference, and gains them while it runs. */
  @BeforeAll
  void up(@TempDir Path dir) throws Exception {
    temp = dir;
    cluster =
        Cluster.up(
            dir,
            "--depots",
            1,
            "--tallies",
            2,
            "--allowance",
            "1s",
            "--schema",
            write("schema.dl", STREAMS));
    String references =
        NAMES.stream()
            .map(
                name ->
                    ".reference " + name + "(customer: symbol key, at: time clock, tier: symbol)\n")
            .collect(Collectors.joining());
    run("schema", write("grown.dl", STREAMS + references)).exits(0);
    assertThat(run("reference", "account").exits(2)).contains("no office");
    assertThat(Shell.tallymark("depot", "add", "office", "--dir", cluster.dir()).output())
        .contains("Give --office");
    Shell.succeed(Shell.tallymark("depot", "add", "office", "--office", "--dir", cluster.dir()));
    Shell.succeed(Shell.tallymark("up", "--dir", cluster.dir()));
    cluster = new Cluster(cluster.dir());
    office = cluster.node("office-b");
    depot = cluster.node("d000-a");
  }

  @AfterAll
  void down() throws Exception {
    cluster.close();
  }

  @Test
  void aScanFromBeforeTheFirstSnapshotFindsItsCustomerAndALaterSnapshotSendsWhatDiffers()
      throws Exception {
    Path rules =
        write(
            "tiers.dl",
            ".decl o(p: symbol, k: symbol)\n.output o\no(p, k) :- booked{parcel: p, customer: c, at: t}, account{customer: c, tier: k} @ t.\n");
    run("deploy", rules).exits(0);
    long first = book("early", "ann");
    Shell.eventually(
        "the wait for the office", () -> run("waiting", "tiers").exits(0).contains("office"));
    Thread.sleep(3_000);
    assertThat(
            run(
                    "reference",
                    "account",
                    write("a.csv", "customer,tier\nann,gold\nbob,gold\ncy,gold\n"))
                .exits(0))
        .contains("3 added");
    assertThat(tiersThrough(first)).containsExactly("gold");

    assertThat(
            run("reference", "account", write("bad.csv", "customer,tier\nann,gold\nann,basic\n"))
                .exits(1))
        .contains("bad.csv:3", "key of an earlier row");
    assertThat(run("reference", "account", write("empty.csv", "")).exits(1)).contains("is empty");
    assertThat(
            run(
                    "reference",
                    "account",
                    write("b.csv", "customer,tier\nann,basic\nbob,gold\ndi,gold\n"))
                .exits(0))
        .contains("1 added, 1 changed, 1 deleted, 1 unchanged");
    assertThat(office.insist("GET", "/v1/facts/account", "").text().lines()).hasSize(6);
    book("gone", "cy");
    assertThat(tiersThrough(book("later", "ann"))).containsExactly("gold", "basic");
    assertThat(run("why", "tiers", "p=early").exits(0))
        .contains("fact: account  customer=ann  at=the beginning  tier=gold\n");
    assertThat(run("ask", rules).exits(0)).contains("2 answers");
    cluster.node("t0").get("/v1/programs/tiers").is(200).includes("{\"version\": 1}");
  }

  @Test
  void linesAreTakenOrRefusedWhole() throws Exception {
    String path = "/v1/facts/posted";
    String gold = "{\"customer\":\"ann\",\"at\":\"2026-01-01T00:00:00Z\",\"tier\":\"gold\"}";
    office.insist("POST", path, gold).is(200);
    office.insist("POST", path, gold).is(200);
    office
        .insist("POST", path, gold.replace("ann", "bob") + "\n" + gold.replace("gold", "basic"))
        .is(409)
        .includes("{\"conflicts\": [1]}");
    office
        .insist(
            "POST",
            "/v1/close",
            "{\"through\": \"2026-06-01T00:00:00Z\", \"streams\": [\"posted\"]}")
        .is(200);
    office
        .insist("POST", path + "?late=keep", gold.replace("ann", "bob"))
        .is(409)
        .includes("{\"late\": [0]}");
    for (String bad :
        List.of(
            "{\"tier\":\"gold\"}",
            "{\"customer\":\"bob\"}",
            "{\"customer\":\"ann\",\"_deleted\":1}",
            "{\"customer\":\"ann\",\"tier\":\"a\",\"_request\":1}")) {
      office.insist("POST", path, bad).is(400);
    }
    depot.insist("POST", path, gold).is(403);
    office.insist("POST", "/v1/facts/booked", "").is(403);

    String basic = "{\"customer\":\"ann\",\"tier\":\"basic\"}";
    office.insistUnderKey("the-first-request-id", path, basic).is(200);
    office
        .insist("POST", path, "{\"customer\":\"ann\",\"tier\":\"dropped\",\"_deleted\":true}")
        .is(200);
    office.insistUnderKey("the-first-request-id", path, basic).is(200);
    assertThat(office.insist("GET", path + "?current=true", "").is(200).text()).isEmpty();
    // The deletion has superseded the line before it, unless a close came between them.
    String changes = office.insist("GET", path, "").text();
    assertThat(changes)
        .hasLineCount(changes.contains("basic") ? 3 : 2)
        .contains("\"_deleted\":true")
        .doesNotContain("dropped");
  }

  @Test
  void aGrantKeepsAReferenceFromOtherAnalysts() throws Exception {
    Node admin = cluster.node("t0").as(cluster.adminToken());
    admin.insist("PUT", "/v1/grants/secret", "{\"groups\": [\"sales\"]}").is(200);
    String rules =
        ".decl o(k: symbol) .output o o(k) :- booked{customer: c, at: t}, secret{customer: c, tier: k} @ t.";
    cluster.node("t0").as(cluster.analystToken()).insist("PUT", "/v1/programs/nosy", rules).is(403);
  }

  @Test
  void theJavaClientSendsASnapshot() throws Exception {
    String token =
        Json.MAPPER
            .readTree(cluster.dir().resolve("cluster.json"))
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("name").asString().equals("office-a"))
            .findFirst()
            .orElseThrow()
            .path("token")
            .asString();
    ReferenceClient java =
        new DepotClient(List.of(URI.create(office.url())), token, Patience.DEFAULT)
            .reference("java");
    assertThat(java.snapshot(sink -> rows(0, 12_000, sink)))
        .isEqualTo(new ReferenceClient.Difference(12_000, 0, 0, 0, 0));
    java.change(List.of("{\"customer\":\"c11000\",\"tier\":\"other\"}"));
    assertThat(java.snapshot(sink -> rows(100, 12_005, sink)))
        .extracting("added", "changed", "deleted", "unchanged")
        .containsExactly(5L, 1L, 100L, 11_899L);
    assertThatThrownBy(
            () ->
                java.snapshot(
                    sink -> {
                      rows(0, 11_000, sink);
                      sink.take("{\"customer\":\"last\",\"tier\":7}");
                    }))
        .isInstanceOfSatisfying(
            ReferenceClient.BadRow.class, bad -> assertThat(bad.number()).isEqualTo(11_000));
    assertThat(office.insist("GET", "/v1/facts/java?current=true", "").text()).hasLineCount(11_905);
  }

  @Test
  void soDoesThePythonClient() throws Exception {
    Shell.succeed(
        Shell.run(
            "python3",
            "-B",
            "-c",
            """
            import sys; sys.path.insert(0, sys.argv[1]); import tallymark
            kept = tallymark.Reference.from_cluster("python", sys.argv[2])
            assert kept.snapshot({"customer": name, "tier": "gold"} for name in "abc") == (3, 0, 0, 0)
            kept.change([{"customer": "a", "tier": "basic"}])
            kept.delete([{"customer": "b"}])
            assert kept.snapshot({"customer": name, "tier": "gold"} for name in "abd") == (2, 1, 1, 0)
            assert sorted((row["customer"], row["tier"]) for row in kept.rows()) == [(name, "gold") for name in "abd"]
            for bad in float("nan"), 7, "silver":
                try:
                    kept.snapshot([{"customer": "e", "tier": "gold"}, {"customer": "e", "tier": bad}])
                    sys.exit("a bad row was taken")
                except ValueError as refusal:
                    assert str(refusal).startswith("row 2"), refusal
            assert sorted(row["customer"] for row in kept.rows()) == list("abd")
            """,
            Shell.HOME.resolve("tools/python"),
            cluster.dir()));
  }

  @Test
  void thePythonClientNoticesAListingThatIsBrokenOff() throws Exception {
    Shell.succeed(
        Shell.run(
            "python3",
            "-B",
            "-c",
            """
            import socket, sys, threading; sys.path.insert(0, sys.argv[1]); import tallymark
            server = socket.create_server(("127.0.0.1", 0))
            def serve():
                with server.accept()[0] as link, link.makefile("rb") as request:
                    while request.readline().strip():
                        pass
                    link.sendall(b"HTTP/1.1 200 OK\\r\\nTransfer-Encoding: chunked\\r\\n\\r\\n3\\r\\n{}\\n\\r\\n")
            threading.Thread(target=serve, daemon=True).start()
            try:
                rows = list(tallymark.Reference("any", f"http://127.0.0.1:{server.getsockname()[1]}", "token").rows())
                sys.exit(f"{rows} passed for the whole listing")
            except tallymark.Unavailable:
                pass
            """,
            Shell.HOME.resolve("tools/python")));
  }

  @Test
  void thePythonClientDoesNotWaitForANodeThatHangs() throws Exception {
    Shell.succeed(
        Shell.run(
            "python3",
            "-B",
            "-c",
            """
            import socket, sys; sys.path.insert(0, sys.argv[1]); import tallymark
            silent = socket.create_server(("127.0.0.1", 0))
            urls = [f"http://127.0.0.1:{silent.getsockname()[1]}", sys.argv[2]]
            tallymark.Reference("secret", urls, sys.argv[3]).change([{"customer": "ann", "tier": "gold"}])
            with silent.accept()[0] as link:
                link.settimeout(1)
                try:
                    while link.recv(1 << 16):
                        pass
                    sys.exit("the first try had been given up before the second was made")
                except socket.timeout:
                    pass
            """,
            Shell.HOME.resolve("tools/python"),
            office.url(),
            cluster.adminToken()));
  }

  @Test
  void evalAndTestReadReferencesWithoutAFleet() throws Exception {
    Path schema =
        write(
            "alone.dl",
            STREAMS + ".reference account(customer: symbol key, at: time clock, tier: symbol)\n");
    Path rules =
        write(
            "rules.dl",
            ".decl o(p: symbol, k: symbol)\n.output o(IO=stdout)\no(p, k) :- booked{parcel: p, customer: c, at: t}, account{customer: c, tier: k} @ t.\n");
    write("booked.facts", "p1\td\t10\tann\np2\td\t11\tann\np3\td\t21\tann\n");
    write("account.facts", "ann\t1\tgold\nann\t10\tbasic\nann\t20\t\t1\n");

    assertThat(Shell.tallymark("eval", rules, "--schema", schema, "-F", temp, "-D", temp).output())
        .contains("p1\tgold", "p2\tbasic")
        .doesNotContain("p3");
    Path sums =
        write(
            "sums.dl",
            """
        .decl each(n: number) .decl keys(n: number) .decl both(n: number)
        .output each(IO=stdout) .output keys(IO=stdout) .output both(IO=stdout)
        each(100 + n) :- n = sum strlen(k) : { booked{customer: c, at: t}, t <= 30, account{customer: c, tier: k} @ t }.
        keys(200 + n) :- n = sum strlen(k) : { account{tier: k} @ 5 }.
        both(300 + n) :- n = sum strlen(k) : { account{customer: c} @ 5, account{customer: c, tier: k} @ 6 }.
        """);
    write("account.facts", "ann\t1\tgold\nbob\t1\tgold\n");
    write("booked.facts", "p1\td\t10\tann\np2\td\t10\tann\np3\td\t10\tann\n");
    assertThat(Shell.tallymark("eval", sums, "--schema", schema, "-F", temp, "-D", temp).output())
        .contains("112", "208", "308")
        .doesNotContain("uncounted-wildcard");
    write("account.facts", "ann\t1\tgold\nann\t1\tbasic\n");
    assertThat(Shell.tallymark("eval", rules, "--schema", schema, "-F", temp, "-D", temp).output())
        .contains("another row for this key and time");

    String test =
        """
        program rules.dl
        schema alone.dl
        test an answer waits for the office alone
          account{customer: "ann", tier: "gold"}
          booked("p1", "d000", 1h, "ann")
          close at d000 through 5h
          expect waiting for office
          account{customer: "ann", at: 2h, _deleted: 1}
          booked("p2", "d001", 3h, "ann")
          close at office through 3h
          expect o("p1", "gold")
        test an undated row supersedes those that are not closed
          account{customer: "ann", at: 2h, tier: "basic"}
          account{customer: "ann", tier: "gold"}
          booked("p1", "d000", 3h, "ann")
          close through 5h
          expect o("p1", "gold")
        """;
    InProcess.run("test", write("rules.test", test)).exits(0);
  }

  private static void rows(int from, int to, ReferenceClient.Sink sink)
      throws IOException, InterruptedException {
    for (int i = from; i < to; i++) {
      sink.take("{\"tier\": \"gold\", \"customer\": \"c" + i + "\"}");
    }
  }

  private long book(String parcel, String customer) throws Exception {
    long at = System.currentTimeMillis() + 2_000;
    depot
        .insist(
            "POST",
            "/v1/facts/booked",
            "{\"parcel\":\"%s\",\"depot\":\"d000\",\"at\":%d,\"customer\":\"%s\"}"
                .formatted(parcel, at, customer))
        .is(200);
    return at;
  }

  private List<String> tiersThrough(long time) throws Exception {
    try (Subscriber answers = cluster.node("t0").subscribe("tiers")) {
      return answers.through(time).column("k");
    }
  }

  private InProcess run(Object... words) {
    return InProcess.run(
        Stream.concat(Stream.of(words), Stream.of("--cluster", cluster.dir())).toArray());
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(temp.resolve(name), text);
  }
}
