package dev.tallymark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a real fleet cannot be made to do on cue. The {@code cli} module tries it against one. */
class ClientTest {
  private static final Duration LONG = Duration.ofSeconds(60);
  private static final Patience PATIENCE = new Patience(LONG, LONG, LONG);

  /** With {@code hangs}, the body never ends. */
  private record Reply(int status, String body, boolean hangs) {
    Reply(int status, String body) {
      this(status, body, false);
    }
  }

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void anUnknownOutcomeGoesToTheOtherMemberAndLateFactsAreLeftOut() throws Exception {
    URI a = node("a", new Reply(503, "{}"));
    URI b = node("b", new Reply(409, "{\"late\": [1]}"), new Reply(200, "{\"acked\": 2}"));
    var depot = new DepotClient(List.of(a, b), "token", PATIENCE);

    assertThat(depot.append("scan", List.of("x", "y", "z"), DepotClient.Late.DROP))
        .containsExactly(1);
    assertThat(requests).containsExactly("a x\ny\nz\n", "b x\ny\nz\n", "b x\nz\n");
  }

  @Test
  void lateLinesAreCountedAcrossBatches() throws Exception {
    URI a = node("a", new Reply(200, "{\"late\": []}"), new Reply(200, "{\"late\": [0]}"));
    List<String> facts = Collections.nCopies(3, "x".repeat(600_000));

    assertThat(
            new DepotClient(List.of(a), "token", PATIENCE)
                .append("scan", facts, DepotClient.Late.KEEP))
        .containsExactly(2);
  }

  @Test
  void aRefusalIsNotRepeated() throws Exception {
    var depot =
        new DepotClient(
            List.of(node("a", new Reply(403, "{\"detail\": \"not yours\"}"))), "token", PATIENCE);

    assertThatThrownBy(() -> depot.closeThrough(1))
        .isInstanceOf(Refused.class)
        .hasMessage("403: not yours");
    assertThat(requests).hasSize(1);
  }

  @Test
  void itGivesUpInTheEndWithTheOutcomeUnknown() throws Exception {
    var depot =
        new DepotClient(
            List.of(node("a")), "token", new Patience(LONG, Duration.ofMillis(100), LONG));

    assertThatThrownBy(() -> depot.closeThrough(1))
        .isNotInstanceOf(Refused.class)
        .hasMessageContaining("unknown");
  }

  @Test
  void aSubscriptionLeavesASilentNodeAndResumesAfterTheLastWholeEvent() throws Exception {
    URI a =
        node(
            "a",
            new Reply(200, answer("1", "P1") + ": keep-alive\n\nevent: answer\nid: 2\n", true));
    URI b =
        node(
            "b",
            new Reply(
                200,
                answer("1", "P1")
                    + answer("2", "P2")
                    + "event: progress\ndata: {\"through\": 7}\n\n",
                true));
    var tally =
        new TallyClient(List.of(a, b), "token", new Patience(LONG, LONG, Duration.ofSeconds(1)));
    var heard = new ArrayList<Object>();

    try (Subscription subscription =
        tally.subscribe(
            "p",
            1,
            event -> heard.add(event instanceof Event.Answer answer ? answer.values() : event))) {
      assertThat(subscription.await(7, LONG)).isTrue();
    }
    assertThat(heard).containsExactly(List.of("P1"), List.of("P2"), new Event.Progress(7));
    assertThat(requests).startsWith("a ", "b after 1");
  }

  @Test
  void aBadFactDoesNotKeepTheOthersOut() throws Exception {
    URI a =
        node(
            "a",
            new Reply(
                400,
                "{\"line\": 1, \"detail\": \"Line 1 (counting from 0) is bad. Nothing was stored.\"}"),
            new Reply(200, "{\"late\": [0]}"),
            new Reply(409, "{\"late\": [0]}"),
            new Reply(200, "{}"));
    assertThat(
            new DepotClient(List.of(a), "token", PATIENCE)
                .offer(
                    "scan",
                    List.of("late", "bad", " ", "expired", "go\nod"),
                    DepotClient.Late.KEEP))
        .containsExactly(
            new DepotClient.Fate.KeptLate(),
            new DepotClient.Fate.Rejected("It is bad."),
            new DepotClient.Fate.Rejected("It is empty."),
            new DepotClient.Fate.Rejected("Its time is closed."),
            new DepotClient.Fate.Stored());
    assertThat(requests)
        .containsExactly(
            "a late\nbad\nexpired\ngo\rod\n", "a late\n", "a expired\ngo\rod\n", "a go\rod\n");
  }

  @Test
  void aWriterSendsEachFactOnceAndInOrder() throws Exception {
    int count = 200;
    URI a = node("a", Collections.nCopies(count, new Reply(200, "{}")).toArray(Reply[]::new));
    var fates = new ArrayList<CompletableFuture<DepotClient.Fate>>();
    var all = new StringBuilder();
    try (FactWriter writer =
        new DepotClient(List.of(a), "token", PATIENCE).writer("scan", DepotClient.Late.KEEP)) {
      for (int i = 0; i < count; i++) {
        fates.add(writer.add("f" + i));
        all.append("f").append(i).append('\n');
      }
    }
    assertThat(fates).allMatch(fate -> fate.resultNow() instanceof DepotClient.Fate.Stored);
    assertThat(String.join("", requests).replace("a ", "")).isEqualTo(all.toString());
    assertThat(requests).hasSizeLessThan(count);
  }

  @Test
  void theCursorNeverPassesAnAnswerThatTheListenerDidNotTake() throws Exception {
    var both = new Reply(200, answer("1", "P1") + answer("2", "P2") + answer("3", "P3"), true);
    var tally = new TallyClient(List.of(node("a", both), node("b", both)), "token", PATIENCE);
    try (Subscription subscription =
        tally.subscribe(
            "p",
            new Subscription.Options(2, Optional.of("0"), 10),
            event -> {
              if (((Event.Answer) event).values().contains("P2")) {
                throw new IllegalStateException("the pager is away");
              }
            })) {
      assertThatThrownBy(() -> subscription.await(1, LONG))
          .hasRootCauseMessage("the pager is away");
      assertThat(subscription.cursor()).hasValue("1");
    }
    assertThat(requests).allMatch(request -> request.endsWith("after 0"));
  }

  private static String answer(String id, String parcel) {
    return "event: answer\nid: "
        + id
        + "\ndata: {\"relation\": \"r\", \"row\": {\"p\": \""
        + parcel
        + "\"}}\n\n";
  }

  /** A node that gives these replies, and then 503. */
  private URI node(String name, Reply... replies) throws IOException {
    var script = new ArrayDeque<>(List.of(replies));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String cursor = exchange.getRequestHeaders().getFirst("Last-Event-ID");
          requests.add(
              name
                  + " "
                  + (cursor == null
                      ? new String(exchange.getRequestBody().readAllBytes(), UTF_8)
                      : "after " + cursor));
          Reply reply = script.isEmpty() ? new Reply(503, "{}") : script.remove();
          exchange.sendResponseHeaders(reply.status, 0);
          exchange.getResponseBody().write(reply.body.getBytes(UTF_8));
          exchange.getResponseBody().flush();
          if (!reply.hangs) {
            exchange.close();
          }
        });
    server.start();
    servers.add(server);
    return URI.create("http://localhost:" + server.getAddress().getPort());
  }
}
