package dev.tallymark.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.client.DepotClient.Late;
import dev.tallymark.client.FakeNodes.Reply;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No try times out here, so a client that waits for a hung node never returns. */
@Timeout(60)
class HungNodeTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final Patience ENDLESS = new Patience(DAY, DAY, DAY);
  private static final List<String> LARGE = Collections.nCopies(1_000, "x".repeat(100));

  private final FakeNodes nodes = new FakeNodes();

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void everyCallOfAScannerGetsPastHungNodes() throws Exception {
    URI[] site = {hung(), hung(), nodes.start(_ -> Reply.ok("{'now': 7}"))};
    assertThat(depot(site).append("scan", List.of("x"), Late.DROP)).isEmpty();
    assertThat(depot(site).offer("scan", LARGE, Late.DROP))
        .containsOnly(new DepotClient.Fate.Stored());
    assertThat(depot(site).clock().path("now").asInt()).isEqualTo(7);
    depot(site).closeThrough(1);
    var commands = new Calls(List.of(site), "token", ENDLESS, Trust.SYSTEM, (_, _) -> {});
    assertThat(commands.get("/v1/schema?confirm=true").has("now")).isTrue();
  }

  @Test
  void aReadGetsPastAHungTallyNode() throws Exception {
    List<URI> tallies = List.of(hung(), nodes.start(_ -> Reply.ok("{'now': 7}")));
    var commands = new Calls(tallies, "token", ENDLESS, Trust.SYSTEM, (_, _) -> {});

    assertThat(commands.get("/v1/fleet").has("now")).isTrue();
  }

  @Test
  void aDeployGetsPastAHungNode() throws Exception {
    List<URI> tallies = List.of(hung(), nodes.start(_ -> Reply.ok("{'name': 'p'}")));
    var client = new TallyClient(tallies, "token", new Patience(Duration.ofSeconds(1), DAY, DAY));

    assertThat(client.add("p", "rules").has("name")).isTrue();
  }

  @Test
  void aNodeThatPlansForLongIsLeftToFinish() throws Exception {
    var plans = new AtomicInteger();
    URI slow =
        nodes.start(
            request -> {
              if (request.method().equals("PUT")) {
                plans.incrementAndGet();
                Thread.sleep(3_000);
              }
              return Reply.ok("{'name': 'p'}");
            });
    var client =
        new TallyClient(List.of(slow), "token", new Patience(Duration.ofSeconds(2), DAY, DAY));

    assertThat(client.add("p", "rules").has("name")).isTrue();
    assertThat(plans).hasValue(1);
  }

  @Test
  void soDoAQuestionAndAWhy() throws Exception {
    URI serving =
        nodes.start(
            request ->
                Reply.ok(
                    request.target().endsWith("/why?time_unit=ms")
                        ? "{'verdict': 'derived'}"
                        : "{'done': true}\n"));

    new TallyClient(List.of(hung(), serving), "token", ENDLESS).ask(Question.of(""), _ -> {});
    var client = new TallyClient(List.of(hung(), serving), "token", ENDLESS);
    assertThat(client.inMilliseconds().why("p", "o", Map.of("by", 3_600_000)).has("verdict"))
        .isTrue();
  }

  @Test
  void aSubscriberLooksElsewhereOnceAProgressIsOverdue() throws Exception {
    var seconds = new AtomicInteger();
    URI stops =
        nodes.start(
            _ -> {
              Thread.sleep(700);
              return seconds.incrementAndGet() > 5 ? never() : Reply.ok(progress(seconds.get()));
            });
    URI goesOn = nodes.start(_ -> seconds.get() > 5 ? Reply.stream(progress(9)) : Reply.ok(""));
    var client =
        new TallyClient(
            List.of(stops, goesOn),
            "token",
            new Patience(Duration.ofSeconds(30), DAY, DAY),
            Trust.SYSTEM);

    try (Subscription answers = client.subscribe("p", 1, _ -> {})) {
      assertThat(answers.await(9, Duration.ofSeconds(25))).isTrue();
    }
  }

  private static String progress(int through) {
    return FakeNodes.event("progress", "c" + through, "{'through': " + through + "}");
  }

  @Test
  void theOtherNodeIsAskedAgainUntilItHasTakenOver() throws Exception {
    var calls = new AtomicInteger();
    URI heir = nodes.start(_ -> new Reply(calls.incrementAndGet() < 3 ? 503 : 200, "{}"));
    assertThat(depot(hung(), heir).append("scan", List.of("x"), Late.DROP)).isEmpty();
    assertThat(calls).hasValue(3);
  }

  @Test
  void aSlowReplyStillCountsAfterTheCopyHasLeft() throws Exception {
    var copied = new CountDownLatch(1);
    URI slow =
        nodes.start(
            _ -> {
              copied.await();
              return Reply.ok("{'late': [0]}");
            });
    URI hangs =
        nodes.start(
            _ -> {
              copied.countDown();
              return never();
            });
    assertThat(depot(slow, hangs).append("scan", List.of("x"), Late.KEEP)).containsExactly(0);
  }

  @Test
  void aLargeBodyIsNotCopiedWhileItsNodeKeepsUpWithTheOthers() throws Exception {
    var probes = new CountDownLatch(3);
    var copies = new AtomicInteger();
    URI busy =
        nodes.start(
            request -> {
              if (request.method().equals("POST")) {
                probes.await();
              }
              probes.countDown();
              return Reply.ok("{}");
            });
    URI other =
        nodes.start(
            request -> {
              copies.addAndGet(request.method().equals("POST") ? 1 : 0);
              Thread.sleep(3_000);
              return Reply.ok("{}");
            });
    assertThat(depot(busy, other).append("scan", LARGE, Late.DROP)).isEmpty();
    assertThat(copies).hasValue(0);
  }

  @Test
  void aLargeBodyLeavesANodeThatHoldsItAndCannotServe() throws Exception {
    URI cutOff =
        nodes.start(request -> request.method().equals("POST") ? never() : new Reply(503, "{}"));
    URI well = nodes.start(_ -> Reply.ok("{}"));
    assertThat(depot(cutOff, well).append("scan", LARGE, Late.DROP)).isEmpty();
  }

  private URI hung() throws IOException {
    return nodes.start(_ -> never());
  }

  private static Reply never() throws InterruptedException {
    Thread.sleep(DAY);
    throw new AssertionError();
  }

  private static DepotClient depot(URI... site) {
    return new DepotClient(List.of(site), "token", ENDLESS);
  }
}
