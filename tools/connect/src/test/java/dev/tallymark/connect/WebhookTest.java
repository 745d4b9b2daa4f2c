package dev.tallymark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.tallymark.client.Event;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class WebhookTest {
  private static final int ENDLESS_BODY = 0;

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final List<String> keys = new CopyOnWriteArrayList<>();
  private final List<String> authorizations = new CopyOnWriteArrayList<>();

  WebhookTest() throws IOException {}

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void everyTryAtAnAnswerHasOneKeyWhateverItsSeal() throws Exception {
    Webhook hook = replying(503, ENDLESS_BODY, 429, 200, 204, 204, 204);
    hook.send("missing", answer("P1", "a"));
    assertThat(keys).hasSize(4);
    hook.send("missing", answer("P1", "b"));
    assertThat(keys).containsOnly(keys.getFirst());

    hook.send("missing", answer("P2", "a"));
    hook.send("another", answer("P1", "a"));
    assertThat(Set.copyOf(keys)).hasSize(3);
  }

  /** HTTP forbids these, so Java's own server cannot send them. */
  @ParameterizedTest
  @ValueSource(
      strings = {"Content-Length: 2\r\n\r\n{}", "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n"})
  @Timeout(30)
  void a204WithABodyIsTaken(String rest) throws Exception {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var url = URI.create("http://localhost:" + listener.getLocalPort());
      var hook = new Webhook(url, Optional.empty(), Map.of(), Duration.ofMinutes(1));
      var sending =
          new FutureTask<>(
              () -> {
                hook.send("missing", answer("P1", "a"));
                return true;
              });
      Thread.startVirtualThread(sending);
      try (var only = listener.accept()) {
        assertThat(only.getInputStream().read()).isEqualTo('P');
        only.getOutputStream().write(("HTTP/1.1 204 No Content\r\n" + rest).getBytes(UTF_8));
        assertThat(sending.get()).isTrue();
      } finally {
        sending.cancel(true);
      }
    }
  }

  @Test
  void aRefusalStopsTheSinkAndSkipsNothing() {
    assertThatThrownBy(() -> replying(401).send("missing", answer("P1", "a")))
        .isInstanceOf(Stop.class)
        .hasMessageContaining("401");
    assertThat(keys).hasSize(1);
  }

  @Test
  void aUserAndPasswordInTheUrlAreSentAsBasicAuthorization() throws Exception {
    var _ = replying(200, 200);
    var url = URI.create("http://ann:p%40ss@localhost:" + server.getAddress().getPort());
    new Webhook(url, Optional.empty(), Map.of(), Duration.ofMinutes(1))
        .send("missing", answer("P1", "a"));
    new Webhook(url, Optional.empty(), Map.of("authorization", "Bearer x"), Duration.ofMinutes(1))
        .send("missing", answer("P1", "a"));
    assertThat(authorizations).containsExactly("Basic YW5uOnBAc3M=", "Bearer x");
  }

  private Webhook replying(Integer... statuses) {
    var script = new ArrayDeque<>(List.of(statuses));
    server.createContext(
        "/",
        exchange -> {
          keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
          authorizations.addAll(
              exchange.getRequestHeaders().getOrDefault("Authorization", List.of()));
          int status = script.remove();
          if (status == ENDLESS_BODY) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().flush();
          } else {
            exchange.sendResponseHeaders(status, -1);
            exchange.close();
          }
        });
    server.start();
    return new Webhook(
        URI.create("http://localhost:" + server.getAddress().getPort()),
        Optional.empty(),
        Map.of(),
        Duration.ofSeconds(3));
  }

  private static Event.Answer answer(String parcel, String seal) {
    return new Event.Answer(
        "missing",
        JsonMapper.shared().createObjectNode().put("parcel", parcel),
        true,
        Optional.of(seal),
        List.of());
  }
}
