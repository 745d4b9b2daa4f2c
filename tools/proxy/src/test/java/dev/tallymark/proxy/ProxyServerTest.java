package dev.tallymark.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.TestPorts;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.server.Budget;
import dev.tallymark.server.Json;
import dev.tallymark.server.config.Blueprint;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Tokens;
import dev.tallymark.server.wire.Address;
import dev.tallymark.server.wire.Credentials;
import dev.tallymark.server.wire.Loop;
import dev.tallymark.server.wire.Switchboard;
import dev.tallymark.server.wire.Transport;
import io.vertx.core.Vertx;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The proxy between real transports. */
class ProxyServerTest {
  private static final int MESSAGES = 2_000;

  private final Path temp;

  private final HttpClient http = HttpClient.newHttpClient();
  private final Loop loop = new Loop(Loop.threads(1));
  private final Map<String, Transport> nodes = new HashMap<>();
  private final List<Envelope> arrived = new CopyOnWriteArrayList<>();
  private final FleetConfig config;
  private final Vertx proxy;

  ProxyServerTest(@TempDir Path temp) throws Exception {
    this.temp = temp;
    var here = List.of(Address.LOOPBACK);
    var blueprint = new Blueprint(2, 0, 1, 1, OptionalLong.empty(), true, here, here);
    config = blueprint.place(Tokens.create(blueprint.depotNames()), _ -> TestPorts.claim());
    var dir = new FleetDir(temp);
    FleetDir.writeJson(dir.fleetFile(), config);
    proxy = new ProxyServer(dir).start();
    for (Endpoint node : config.nodes()) {
      var board =
          new Switchboard(
              loop,
              new Credentials(node.name(), config.secret(), Optional.empty()),
              new Budget(1 << 30),
              1_000);
      var transport =
          new Transport(board, peer -> Optional.of(config.process(peer).peer()), (_, _) -> {});
      loop.listen(node.peer(), () -> transport.start(node.peer(), arrived::add));
      nodes.put(node.name(), transport);
    }
    for (Endpoint node : config.nodes()) {
      String other = node.name().equals("t0") ? "d000-a" : "t0";
      until(
          () -> {
            send(other, node.name(), "hello");
            return arrived.stream().anyMatch(it -> it.to().equals(node.name()));
          });
    }
  }

  @AfterEach
  void stop() {
    loop.vertx().close().await();
    proxy.close().await();
  }

  private static void until(Callable<Boolean> condition) throws Exception {
    for (int tries = 0; !condition.call(); tries++) {
      assertThat(tries).isLessThan(1_500);
      Thread.sleep(20);
    }
  }

  private void send(String from, String to, String text) {
    loop.execute(() -> requireNonNull(nodes.get(from)).send(to, Topic.PAIR, text.getBytes(UTF_8)));
  }

  private List<String> texts() {
    return arrived.stream()
        .map(it -> new String(it.body(), UTF_8))
        .filter(it -> !it.equals("hello"))
        .toList();
  }

  private HttpResponse<String> call(String method, String path, String body) throws Exception {
    var uri = URI.create(config.process(Transport.PROXY).http().url(false) + path);
    return http.send(
        HttpRequest.newBuilder(uri).method(method, BodyPublishers.ofString(body)).build(),
        BodyHandlers.ofString());
  }

  private void faults(String json) throws Exception {
    assertThat(call("PUT", "/faults", json).statusCode()).isEqualTo(200);
  }

  private long stat(String name) throws Exception {
    return Json.MAPPER.readTree(call("GET", "/stats", "").body()).get(name).longValue();
  }

  private void flood() {
    IntStream.range(0, MESSAGES).forEach(i -> send("d000-a", "t0", Integer.toString(i)));
  }

  @Test
  void withNoFaultsEveryMessageArrivesOnceAndInOrder() throws Exception {
    flood();
    until(() -> texts().size() == MESSAGES);
    assertThat(texts()).map(Integer::valueOf).isSorted().doesNotHaveDuplicates();
    assertThat(
            stat("delayed")
                + stat("reordered")
                + stat("duplicated")
                + stat("dropped")
                + stat("corrupted"))
        .isZero();
  }

  @Test
  void aSitesLineKeepsTheOrderAndTakesItsBytesTime() throws Exception {
    faults("{\"site_lines\": {\"d000\": {\"delay_ms\": 500, \"kbit_s\": 800}}}");
    long began = System.nanoTime();
    String kilobyte = "x".repeat(1_000);
    IntStream.range(100, 200).forEach(i -> send("d000-a", "t0", i + kilobyte));
    until(() -> texts().size() == 100);
    assertThat((System.nanoTime() - began) / 1_000_000).isGreaterThan(500 + 1_000);
    assertThat(texts()).isSorted();

    faults("{\"site_lines\": {\"d000\": {\"delay_ms\": 3600000}}}");
    send("t0", "d000-b", "over the line");
    send("t0", "d001-b", "to another site");
    send("d000-a", "d000-b", "within the site");
    until(() -> texts().size() == 102);
    assertThat(texts()).contains("to another site", "within the site");
    for (String wrong : List.of("{\"d000-a\": {}}", "{\"d009\": {}}", "{\"d000\": {\"ms\": 1}}")) {
      assertThat(call("PUT", "/faults", "{\"site_lines\": " + wrong + "}").statusCode())
          .isEqualTo(400);
    }
  }

  @Test
  void faultsReachTheReceiverJustAsTheyAreCounted() throws Exception {
    faults("{\"seed\": 1, \"reorder\": 0.2, \"duplicate\": 0.2, \"drop\": 0.1, \"corrupt\": 0.05}");
    long undeliveredGreetings = stat("undelivered");
    flood();
    // The greetings count too, since a repeated one may still have been on its way.
    until(
        () ->
            stat("messages_leaving_depots") >= MESSAGES
                && arrived.size()
                    == stat("messages")
                        - stat("undelivered")
                        - stat("dropped")
                        + stat("duplicated")
                        - stat("corrupted"));
    assertThat(stat("undelivered")).isEqualTo(undeliveredGreetings);
    assertThat(texts()).hasSizeGreaterThan(MESSAGES / 2);
    assertThat(stat("dropped")).isBetween(140L, 260L);
    assertThat(stat("duplicated")).isBetween(280L, 440L);
    assertThat(stat("corrupted")).isBetween(60L, 160L);
    List<Integer> numbers = texts().stream().map(Integer::valueOf).toList();
    int highest = -1;
    int overtaken = 0;
    for (int number : numbers) {
      overtaken += number < highest ? 1 : 0;
      highest = Math.max(highest, number);
    }
    assertThat(overtaken).isGreaterThan(MESSAGES / 10);
    // A message is held for one of 50 times, and a flood that is taken in one go falls once at
    // each.
    assertThat(
            IntStream.range(1, numbers.size())
                .filter(i -> numbers.get(i) < numbers.get(i - 1))
                .count())
        .isGreaterThanOrEqualTo(50);
  }

  @Test
  void aDelayIsKept() throws Exception {
    faults("{\"delay_ms\": [300, 400]}");
    long start = System.nanoTime();
    send("t0", "d001-b", "slow");
    until(() -> texts().contains("slow"));
    assertThat(Duration.ofNanos(System.nanoTime() - start))
        .isGreaterThanOrEqualTo(Duration.ofMillis(300));
  }

  @Test
  void onlyWhatCrossesTheNamedLinesIsTouched() throws Exception {
    faults("{\"delay_ms\": [3600000, 3600000], \"lines\": [\"d000\"]}");
    send("d000-a", "t0", "out");
    send("t0", "d000-b", "in");
    send("d000-a", "d000-b", "within");
    send("d001-a", "t0", "elsewhere");

    until(() -> stat("delayed") >= 2 && texts().size() == 2);
    assertThat(texts()).containsExactlyInAnyOrder("within", "elsewhere");
  }

  @Test
  void aCutSiteKeepsItsOwnLinkAndACutNodeHasNone() throws Exception {
    faults("{\"cut\": [\"d000\", \"d001-b\"]}");
    send("d000-a", "t0", "out");
    send("t0", "d000-b", "in");
    send("d001-a", "d001-b", "to the cut node");
    send("d000-a", "d000-b", "within");
    send("d001-a", "t0", "elsewhere");
    until(() -> stat("dropped") >= 3 && texts().size() == 2);
    faults("{}");
    send("d000-a", "t0", "healed");
    until(() -> texts().contains("healed"));
    assertThat(texts()).containsExactlyInAnyOrder("within", "elsewhere", "healed");
  }

  @Test
  void theTapShowsAllThatLeavesASiteAndNothingElse() throws Exception {
    Path tap = temp.resolve("tap");
    faults(Json.object().put("tap", tap.toString()).toString());
    send("d000-a", "d000-b", "stays");
    send("d000-a", "t0", "leaks\n");
    until(() -> texts().size() == 2);
    assertThat(Files.readString(tap))
        .contains("d000-a -> t0 PAIR leaks.\n")
        .doesNotContain("stays");
  }

  @Test
  void aMistakenFaultIsRefused() throws Exception {
    for (String json :
        List.of(
            "{\"dorp\": 1}",
            "{\"drop\": 2}",
            "{\"cut\": [\"d9\"]}",
            "{\"delay_ms\": [9, 1]}",
            "{\"tap\": \"/no/such/dir\"}",
            "[")) {
      assertThat(call("PUT", "/faults", json).statusCode()).as(json).isEqualTo(400);
    }
  }
}
