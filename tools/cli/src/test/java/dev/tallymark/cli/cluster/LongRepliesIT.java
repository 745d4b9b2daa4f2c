package dev.tallymark.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.Json;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replies that are far longer than what they are made from, at a node with a small heap. */
class LongRepliesIT {
  private static Cluster cluster;
  private static Node tally;

  @BeforeAll
  static void up(@TempDir Path temp) throws Exception {
    cluster =
        Cluster.up(
            temp,
            "--depots",
            1,
            "--tallies",
            1,
            "--clock",
            "manual",
            "--tally-heap",
            "256m",
            "--depot-heap",
            "64m");
    tally = cluster.node("t0");
  }

  @AfterAll
  static void down() throws Exception {
    cluster.close();
  }

  @AfterEach
  void noNodeHasEnded() {
    assertThat(cluster.nodes()).allMatch(Node::listens);
  }

  @Test
  void aPageAndATrialCountTheNamesOfColumns() throws Exception {
    String source =
        ".decl o(%s: number)\n.output o\no(n) :- n = range(0, 2000)."
            .formatted("c".repeat(200_000));
    deploy("names", source, 2_000);

    String page = tally.get("/v1/programs/names/rows?limit=10000").is(200).text();
    assertThat(page.length()).isBetween(200_000, 10 << 20);
    assertThat(page.contains("\"more\":true")).isTrue();
    Reply trial =
        tally.insist("POST", "/v1/drafts/trial", Json.object().put("source", source).toString());
    assertThat(trial.is(200).text().length()).isLessThan(2 << 20);
  }

  @Test
  void manyPagesAtOnceAreServedOrPutOff() throws Exception {
    deploy(
        "notes",
        ".decl o(n: number, s: symbol)\n.output o\no(n, \"%s\") :- n = range(0, 10000)."
            .formatted("x".repeat(400)),
        10_000);

    var request = tally.request("/v1/programs/notes/rows?limit=10000").build();
    var replies =
        IntStream.range(0, 150)
            .mapToObj(_ -> tally.http().sendAsync(request, BodyHandlers.discarding()))
            .toList();
    assertThat(replies.stream().map(reply -> reply.join().statusCode()))
        .contains(200)
        .isSubsetOf(200, 429);
  }

  @Test
  void aLongAnswerComesWholeInEveryWayWhileOthersDoNotReadIt() throws Exception {
    String source =
        ".decl o(s: symbol)\n.output o\no(replace(\"%s\", \"x\", \"%s\"))."
            .formatted("x".repeat(1000), "\\a\\a📦".repeat(300));
    String value = "\007\007📦".repeat(300_000);
    deploy("long", source, 1);
    var idle = new ArrayList<Socket>();
    try {
      URI url = URI.create(tally.url());
      for (int i = 0; i < 2; i++) {
        idle.add(new Socket(url.getHost(), url.getPort()));
        String call =
            "GET /v1/programs/long/answers HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n";
        idle.getLast().getOutputStream().write(call.formatted(tally.token()).getBytes(UTF_8));
      }
      var values = new ArrayList<String>();
      values.add(
          tally.get("/v1/programs/long/rows").is(200).json().at("/answers/0/row/s").asString());
      String line =
          tally.insist("POST", "/v1/ask", source).is(200).text().lines().findFirst().orElseThrow();
      values.add(Json.MAPPER.readTree(line).at("/row/s").asString());
      try (Subscriber subscriber = tally.subscribe("long")) {
        Shell.eventually("the answer", () -> !subscriber.answers().isEmpty());
        values.addAll(subscriber.column("s"));
      }
      assertThat(values.stream().map(value::equals)).containsExactly(true, true, true);
    } finally {
      for (Socket socket : idle) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 8000})
  void sixtyQuestionsWithLongAnswersEndNoNode(int kilobytes) throws Exception {
    String source =
        ".decl o(s: symbol)\n.output o\no(cat(to_string(n), replace(\"%s\", \"x\", \"%s\"))) :- n = range(0, 3)."
            .formatted("x".repeat(1000), "y".repeat(kilobytes));
    callAndReadOneByte(60, "POST /v1/ask", source);
    Shell.eventually(
        "a question that is answered",
        () -> tally.call("POST", "/v1/ask", ".decl o(n: number) .output o o(1).").status() == 200);
  }

  /** As JSON, the forty copies would take twice the heap. */
  @Test
  void subscribersOfALongAnswerThatReadNothingEndNoNode() throws Exception {
    deploy(
        "bells",
        ".decl o(s: symbol)\n.output o\no(replace(\"%s\", \"x\", \"%s\"))."
            .formatted("x".repeat(2000), "\\a".repeat(1000)),
        1);
    callAndReadOneByte(40, "GET /v1/programs/bells/answers", "");
    tally.insist("DELETE", "/v1/programs/bells", "").is(204);
  }

  @Test
  void aBurstOfAnswersForManySubscribersEndsNoNode() throws Exception {
    String source =
        ".decl o(n: number, s: symbol)\n.output o\no(n, \"%s\") :- scan{parcel: \"burst\"}, n = range(0, 300)."
            .formatted("x".repeat(900));
    tally
        .as(cluster.adminToken())
        .insist("PUT", "/v1/programs/burst?priority=critical", source)
        .is(201);
    URI url = URI.create(tally.url());
    String call =
        "GET /v1/programs/burst/answers HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n";
    var sockets = new ArrayList<Socket>();
    try (Subscriber subscriber = tally.subscribe("burst")) {
      for (int i = 0; i < 1_500; i++) {
        var socket = new Socket(url.getHost(), url.getPort());
        sockets.add(socket);
        socket.setSoTimeout(120_000);
        socket.getOutputStream().write(call.formatted(tally.token()).getBytes(UTF_8));
        assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).endsWith("200");
      }
      cluster
          .node("d000-a")
          .insist("POST", "/v1/facts/scan", Cluster.scan("burst", "d000", 600))
          .is(200);
      Shell.eventually("the burst", () -> subscriber.answers().size() == 300 || !tally.listens());
      for (Socket socket : sockets) {
        assertThat(socket.getInputStream().readNBytes(2_000)).asString(UTF_8).contains("xxxx");
        socket.close();
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    tally.as(cluster.adminToken()).insist("DELETE", "/v1/programs/burst", "").is(204);
  }

  @Test
  void norDoWideAnswersForManyWhoHaveStoppedReading() throws Exception {
    String source =
        ".decl o(t: time, s: symbol)\n.output o\no(t, r) :- scan{parcel: \"wide\", at: t, route: r}.";
    tally.insist("PUT", "/v1/programs/wide-burst", source).is(201);
    URI url = URI.create(tally.url());
    String call =
        "GET /v1/programs/wide-burst/answers HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n";
    var sockets = new ArrayList<Socket>();
    try {
      for (int i = 0; i < 300; i++) {
        var socket = new Socket(url.getHost(), url.getPort());
        sockets.add(socket);
        socket.setSoTimeout(120_000);
        socket.getOutputStream().write(call.formatted(tally.token()).getBytes(UTF_8));
        assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).endsWith("200");
      }
      try (Subscriber subscriber = tally.subscribe("wide-burst")) {
        for (int sent = 1; sent <= 100; sent++) {
          String scan = Cluster.scan("wide", "d000", 600 + sent).replace("R1", "x".repeat(60_000));
          cluster.node("d000-a").insist("POST", "/v1/facts/scan", scan).is(200);
          int expected = sent;
          Shell.eventually(
              "an answer", () -> subscriber.answers().size() == expected || !tally.listens());
          assertThat(tally.listens()).as("the node is alive").isTrue();
        }
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    tally.insist("DELETE", "/v1/programs/wide-burst", "").is(204);
  }

  /** A reply that is made whole on the node's first thread would have its length. */
  @Test
  void aLongListOfVersionsIsWrittenInPieces() throws Exception {
    String rules = ".decl o(t: time)\n.output o\no(t) :- scan{at: t, route: \"none\"}.\n//";
    deploy("listed", rules + "a".repeat(100_000), 0);
    tally
        .insist(
            "PUT",
            "/v1/programs/listed?replace=true",
            rules.replace("none", "other") + "b".repeat(100_000))
        .is(200);

    var reply =
        tally
            .http()
            .send(tally.request("/v1/programs/listed/versions").build(), BodyHandlers.ofString());
    assertThat(reply.body().length()).isGreaterThan(200_000);
    assertThat(reply.headers().firstValue("Content-Length")).isEmpty();
  }

  /** All stay open until each has had the start of its reply, or has been closed by the node. */
  private static void callAndReadOneByte(int connections, String call, String body)
      throws Exception {
    URI url = URI.create(tally.url());
    String request =
        "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(call, tally.token(), body.length(), body);
    var sockets = new ArrayList<Socket>();
    try {
      for (int i = 0; i < connections; i++) {
        sockets.add(new Socket(url.getHost(), url.getPort()));
        sockets.getLast().getOutputStream().write(request.getBytes(UTF_8));
      }
      for (Socket socket : sockets) {
        socket.setSoTimeout(120_000);
        try {
          var _ = socket.getInputStream().read();
        } catch (SocketException _) {
          // The node may cut a caller off to make room.
        }
      }
      assertThat(tally.get("/v1/me").status()).isEqualTo(200);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void anExplanationThatRepeatsALongValueIsCutShort() throws Exception {
    String atoms = IntStream.range(0, 150).mapToObj(i -> "b(x, " + i + ")").collect(joining(", "));
    deploy(
        "repeats",
        ".decl b(x: symbol, n: number)\nb(replace(\"%s\", \"x\", \"%s\"), n) :- n = range(0, 150).\n.decl o(n: number)\n.output o\no(1) :- %s."
            .formatted("x".repeat(1000), "y".repeat(1000), atoms),
        1);

    Reply why =
        tally.insist(
            "POST", "/v1/programs/repeats/why", "{\"relation\": \"o\", \"row\": {\"n\": 1}}");
    assertThat(why.is(200).json().get("incomplete").asBoolean()).isTrue();
    assertThat(why.text().length()).isLessThan(20 << 20);
  }

  @Test
  void aDepotRefusesFactsThatItsHeapHasNoRoomToCopy() throws Exception {
    for (String member : List.of("d000-a", "d000-b")) {
      String body =
          IntStream.range(0, 200)
              .mapToObj(i -> Cluster.scan("P".repeat(60_000), "d000", i))
              .collect(joining());
      cluster.node(member).call("POST", "/v1/facts/scan", body).is(413);
    }
  }

  @Test
  void manyAuditsOfALargeEntryThatNobodyReadsEndNoDepot() throws Exception {
    Node owner = cluster.node("d000-a");
    String body =
        IntStream.range(0, 25)
            .mapToObj(i -> Cluster.scan("P".repeat(60_000), "d000", i))
            .collect(joining());
    owner.insist("POST", "/v1/facts/scan", body).is(200);
    URI url = URI.create(owner.url());
    String call = "GET /v1/facts/scan HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n";
    var idle = new ArrayList<Socket>();
    try {
      for (int i = 0; i < 150; i++) {
        idle.add(new Socket(url.getHost(), url.getPort()));
      }
      for (Socket socket : idle) {
        socket.getOutputStream().write(call.formatted(owner.token()).getBytes(UTF_8));
      }
      for (Socket socket : idle) {
        socket.setSoTimeout(120_000);
        assertThat(socket.getInputStream().read()).isEqualTo('H');
      }
    } finally {
      for (Socket socket : idle) {
        socket.close();
      }
    }
    assertThat(
            owner
                .insist("GET", "/v1/facts/scan", "")
                .is(200)
                .text()
                .lines()
                .filter(line -> line.contains("PPPP"))
                .count())
        .isEqualTo(25);
  }

  /** The sockets take the first page, which must be let go while the next waits for its turn. */
  @Test
  void manyAuditsThatAreBetweenTwoLargeEntriesEndNoDepot() throws Exception {
    Node owner = cluster.node("d000-a");
    String fact = "{\"parcel\": \"%s\", \"depot\": \"d000\", \"at\": %d, \"action\": \"\"}\n";
    for (int entry = 0; entry < 8; entry++) {
      String body =
          IntStream.range(25 * entry, 25 * entry + 25)
              .mapToObj(at -> fact.formatted("C".repeat(60_000), 1_000_000 + at))
              .collect(joining());
      owner.insist("POST", "/v1/facts/customs", body).is(200);
    }
    URI url = URI.create(owner.url());
    String call = "GET /v1/facts/customs HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n";
    var idle = new ArrayList<Socket>();
    try {
      for (int i = 0; i < 150; i++) {
        idle.add(new Socket(url.getHost(), url.getPort()));
      }
      for (Socket socket : idle) {
        socket.getOutputStream().write(call.formatted(owner.token()).getBytes(UTF_8));
      }
      for (Socket socket : idle) {
        socket.setSoTimeout(120_000);
        assertThat(socket.getInputStream().read()).isEqualTo('H');
      }
    } finally {
      for (Socket socket : idle) {
        socket.close();
      }
    }
    assertThat(owner.insist("GET", "/v1/facts/customs", "").is(200).text().lines().count())
        .isEqualTo(200);
  }

  @Test
  void bodiesThatTakeManyTimesTheirLengthEndNoNode() throws Exception {
    Node depot = cluster.node("d000-b");
    String unknownColumn = "{\"k\": \"%s\"}\n".formatted("x".repeat(900_000));
    atOnce(30, depot, "/v1/facts/scan", unknownColumn.repeat(3));
    atOnce(1, depot, "/v1/facts/scan", unknownColumn.repeat(18));
    String streams = "{\"through\": 1, \"streams\": [%s\"a\"]}".formatted("\"a\",".repeat(16_000));
    atOnce(200, depot, "/v1/close", streams);
    deploy("asked", ".decl o(n: number) .output o o(1).", 1);
    String row = "{\"relation\": \"o\", \"row\": {\"n\": [%s{}]}}".formatted("{},".repeat(85_000));
    atOnce(100, tally, "/v1/programs/asked/why", row);
  }

  private static void atOnce(int calls, Node node, String path, String body) throws Exception {
    var request = node.request(path).POST(BodyPublishers.ofString(body)).build();
    var replies =
        IntStream.range(0, calls)
            // A node may hang up on a body that it has refused.
            .mapToObj(
                _ ->
                    node.http()
                        .sendAsync(request, BodyHandlers.discarding())
                        .handle((reply, _) -> reply == null ? 429 : reply.statusCode()))
            .toList();
    assertThat(replies.stream().map(CompletableFuture::join)).as(path).isSubsetOf(400, 429, 503);
    assertThat(node.listens()).as(path).isTrue();
  }

  @Test
  void aDepotMakesNoSymbolThatItsHeapHasNoRoomToCopy() throws Exception {
    cluster.node("d000-a").insist("POST", "/v1/facts/scan", Cluster.scan("Q", "d000", 500)).is(200);
    String source =
        ".decl o(s: symbol)\n.output o\no(replace(\"%s\", \"x\", cat(r, \"%s\"))) :- scan{route: r, at: 500}."
            .formatted("x".repeat(1000), "y".repeat(3000));
    assertThat(tally.insist("PUT", "/v1/programs/maker", source).status()).isIn(200, 201);

    Shell.eventually(
        "its suspension", () -> tally.get("/v1/programs/maker").json().has("suspended"));
    assertThat(tally.get("/v1/programs/maker").json().get("suspended").asString())
        .contains("made a symbol of more than 1 MiB");
  }

  private static void deploy(String name, String source, int answers) throws Exception {
    String path = "/v1/programs/" + name;
    assertThat(tally.insist("PUT", path, source).status()).isIn(200, 201);
    Shell.eventually(
        "the answers", () -> tally.get(path).json().at("/meters/answers").asInt(0) == answers);
  }
}
