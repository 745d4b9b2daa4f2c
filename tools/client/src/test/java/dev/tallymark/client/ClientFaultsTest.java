package dev.tallymark.client;

import static dev.tallymark.client.FakeNodes.answer;
import static dev.tallymark.client.FakeNodes.event;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.client.FakeNodes.Reply;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client neither stalls in silence nor passes a part off as the whole. */
@Timeout(120)
class ClientFaultsTest {
  private static final Duration LONG = Duration.ofSeconds(60);
  private static final Patience PATIENT = new Patience(LONG.multipliedBy(2), LONG, LONG);
  private static final Patience HASTY = new Patience(Duration.ofMillis(300), LONG, LONG);
  private static final String PROGRESS = event("progress", "1", "{'through': 7}");

  private final FakeNodes nodes = new FakeNodes();

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void aProgramThatTakesLongerToPlanThanOneTryIsStillDeployed() throws Exception {
    URI node =
        nodes.start(
            request -> {
              if (request.method().equals("PUT")) {
                Thread.sleep(1_000);
              }
              return Reply.ok("{'name': 'p'}");
            });
    var patience =
        new Patience(Duration.ofMillis(500), Duration.ofSeconds(15), Duration.ofSeconds(15));
    var tally = new TallyClient(List.of(node), "t", patience);
    assertThat(tally.add("p", "rules").path("name").asString()).isEqualTo("p");
    assertThat(tally.extendSchema("streams").path("name").asString()).isEqualTo("p");
  }

  @Test
  void aSnapshotWhoseRowsCannotBeReadAgainIsNotEndedAsAnEmptyOne() throws Exception {
    var ends = new CopyOnWriteArrayList<String>();
    URI node =
        nodes.start(
            request -> {
              if (!request.target().contains("/end")) {
                return new Reply(202, "{}");
              }
              ends.add(request.target());
              return new Reply(410, "{}");
            });
    var rows = List.of("{}").iterator();
    ReferenceClient.Rows once =
        sink -> {
          while (rows.hasNext()) {
            sink.take(rows.next());
          }
        };
    ReferenceClient account = new DepotClient(List.of(node), "token", PATIENT).reference("account");

    assertThatThrownBy(() -> account.snapshot(once)).hasMessageContaining("read twice");
    assertThat(ends).isNotEmpty().allMatch(end -> end.endsWith("rows=1"));
  }

  @Test
  void linesInDoubtGoAgainUnderTheirKeyAndNoOthersWithThem() throws Exception {
    var tries = new CopyOnWriteArrayList<FakeNodes.Request>();
    URI node =
        nodes.start(
            request -> {
              tries.add(request);
              return new Reply(tries.size() == 1 ? 503 : tries.size() == 2 ? 413 : 200, "{}");
            });
    var depot = new DepotClient(List.of(node), "token", PATIENT);
    List<String> facts = IntStream.range(0, 1_500).mapToObj(i -> i + "x".repeat(1_000)).toList();

    var _ = depot.offer("scan", facts, DepotClient.Late.KEEP);

    FakeNodes.Request first = tries.getFirst();
    List<FakeNodes.Request> stored = tries.subList(2, tries.size());
    assertThat(first.key()).hasSizeGreaterThanOrEqualTo(16);
    assertThat(stored.stream().flatMap(it -> it.body().lines())).isEqualTo(facts);
    assertThat(stored.stream().filter(it -> it.key().equals(first.key())))
        .hasSizeGreaterThan(1)
        .flatMap(it -> it.body().lines().toList())
        .isEqualTo(first.body().lines().toList());
  }

  @Test
  void aNodeThatFallsSilentInMidReplyIsLeft() throws Exception {
    URI silent = nodes.start(_ -> Reply.stream("{'programs': ["));
    URI well = nodes.start(_ -> Reply.ok("{'programs': [{'name': 'p'}]}"));
    assertThat(new TallyClient(List.of(silent, well), "token", HASTY).programs())
        .containsExactly("p");
  }

  @Test
  void batchesShrinkUntilTheDepotHasRoomForThem() throws Exception {
    var stored = new CopyOnWriteArrayList<String>();
    URI small =
        nodes.start(
            request -> {
              List<String> lines = request.body().lines().toList();
              if (lines.size() > 30 || lines.contains(fact(-1))) {
                return new Reply(413, "{'detail': 'Send fewer at a time.'}");
              }
              stored.addAll(lines);
              int late = lines.indexOf(fact(90));
              return Reply.ok(late < 0 ? "{}" : "{'late': [" + late + "]}");
            });
    List<String> facts = IntStream.range(0, 100).mapToObj(ClientFaultsTest::fact).toList();
    var depot = new DepotClient(List.of(small), "token", PATIENT);
    assertThat(depot.append("scan", facts, DepotClient.Late.KEEP)).containsExactly(90);
    assertThat(stored).isEqualTo(facts);
    assertThatThrownBy(() -> depot.append("scan", List.of(fact(-1)), DepotClient.Late.KEEP))
        .isInstanceOf(Refused.class);
  }

  @Test
  void batchesShrinkUntilASlowLineCarriesThem() throws Exception {
    var stored = new CopyOnWriteArrayList<String>();
    URI slow =
        nodes.start(
            request -> {
              if (request.body().length() > 20_000) {
                Thread.sleep(Long.MAX_VALUE);
              }
              List<String> lines = request.body().lines().toList();
              stored.addAllAbsent(lines);
              int late = lines.indexOf(fact(900));
              return Reply.ok(late < 0 ? "{}" : "{'late': [" + late + "]}");
            });
    List<String> facts = IntStream.range(0, 1_000).mapToObj(ClientFaultsTest::fact).toList();
    var depot = new DepotClient(List.of(slow), "token", HASTY);
    assertThat(depot.append("scan", facts, DepotClient.Late.KEEP)).containsExactly(900);
    assertThat(stored).containsExactlyInAnyOrderElementsOf(facts);

    stored.clear();
    List<DepotClient.Fate> fates = depot.offer("scan", facts, DepotClient.Late.KEEP);
    assertThat(fates.indexOf(new DepotClient.Fate.KeptLate())).isEqualTo(900);
    assertThat(stored).containsExactlyInAnyOrderElementsOf(facts);
  }

  @Test
  void aProgramThatTakesLongerThanAnAttemptToSendGetsThrough() throws Exception {
    URI slow =
        nodes.start(
            _ -> {
              Thread.sleep(HASTY.attempt().multipliedBy(2));
              return Reply.ok("{}");
            });
    assertThat(new TallyClient(List.of(slow), "token", HASTY).add("p", " ".repeat(200_000)))
        .isEmpty();
  }

  @Test
  void twoAttachmentsNeverShareANode() throws Exception {
    URI down = nodes.start(_ -> new Reply(503, "{}"));
    URI cutOff = nodes.start(_ -> Reply.stream(""));
    URI well = nodes.start(_ -> Reply.stream(PROGRESS));
    try (Subscription answers =
        new TallyClient(List.of(down, cutOff, well), "token", PATIENT).subscribe("p", 2, _ -> {})) {
      assertThat(answers.await(7, LONG)).isTrue();
    }
  }

  @Test
  void aSubscriptionWithNoNewsFindsTheNodeThatHasSome() throws Exception {
    var urls = new ArrayList<URI>();
    for (String events : List.of("", "", "", PROGRESS)) {
      urls.add(nodes.start(_ -> Reply.stream(events)));
    }
    try (Subscription answers = new TallyClient(urls, "token", HASTY).subscribe("p", 1, _ -> {})) {
      assertThat(answers.await(7, LONG)).isTrue();
    }
  }

  @Test
  void anAttachmentWithNoCursorDoesNotGoOnIntoAnotherProgram() throws Exception {
    var heardOld = new CountDownLatch(1);
    URI old = nodes.start(_ -> Reply.stream(event("answer", "1", answer("OLD"))));
    URI newer =
        nodes.start(
            _ -> {
              heardOld.await();
              return new Reply(200, event("answer", "1", answer("NEW")) + PROGRESS, true, 2);
            });
    try (Subscription answers =
        new TallyClient(List.of(old, newer), "token", PATIENT)
            .subscribe("p", 2, _ -> heardOld.countDown())) {
      assertThatThrownBy(() -> answers.await(7, LONG)).hasMessageStartingWith("410");
    }
  }

  @Test
  void progressKeepsItsWriteOff() throws Exception {
    URI node =
        nodes.start(
            _ -> Reply.stream(event("progress", "1", "{'through': 7, 'written_off': ['d001']}")));
    try (Connection connection =
        new TallyClient(List.of(node), "token", PATIENT).connect("p", Optional.empty())) {
      assertThat(connection.next()).asString().contains("d001");
    }
  }

  @Test
  void aFactThatHasExpiredIsNotReportedAsKept() throws Exception {
    URI node = nodes.start(_ -> new Reply(409, "{'late': [0], 'expired_through': 5}"));
    assertThatThrownBy(
            () ->
                new DepotClient(List.of(node), "token", PATIENT)
                    .append("scan", List.of("x"), DepotClient.Late.KEEP))
        .isInstanceOf(Refused.class);
  }

  @Test
  void aFactFromTheFarFutureDoesNotKeepTheOthersOut() throws Exception {
    URI node =
        nodes.start(
            request ->
                request.body().contains("2099")
                    ? new Reply(400, "{'far_ahead': [1]}")
                    : Reply.ok("{}"));
    assertThat(
            new DepotClient(List.of(node), "token", PATIENT)
                .offer("scan", List.of("now", "2099"), DepotClient.Late.KEEP))
        .hasExactlyElementsOfTypes(DepotClient.Fate.Stored.class, DepotClient.Fate.Rejected.class);
  }

  @Test
  void halfACharacterIsNeverSent() throws Exception {
    var bodies = new CopyOnWriteArrayList<String>();
    URI node =
        nodes.start(
            request -> {
              bodies.add(request.body());
              return Reply.ok("{}");
            });
    var depot = new DepotClient(List.of(node), "token", PATIENT);
    String whole = "P" + Character.toString(0x1F4E6);
    List<String> facts = List.of(whole, whole.substring(0, 2));
    assertThat(depot.offer("scan", facts, DepotClient.Late.DROP))
        .hasExactlyElementsOfTypes(DepotClient.Fate.Stored.class, DepotClient.Fate.Rejected.class);
    assertThatThrownBy(() -> depot.append("scan", facts, DepotClient.Late.DROP))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(bodies).containsExactly(whole + "\n");
  }

  @Test
  void aCallbackMayFillAndCloseItsWriter() throws Exception {
    var hasCallback = new CountDownLatch(1);
    URI node =
        nodes.start(
            _ -> {
              hasCallback.await();
              return Reply.ok("{}");
            });
    FactWriter writer =
        new DepotClient(List.of(node), "token", PATIENT).writer("scan", DepotClient.Late.KEEP);
    var later = new ArrayList<CompletableFuture<DepotClient.Fate>>();
    CompletableFuture<Void> callback =
        writer
            .add("first")
            .thenRun(
                () -> {
                  try {
                    for (int i = 0; i <= 10_000; i++) {
                      later.add(writer.add("f" + i));
                    }
                    writer.close();
                  } catch (InterruptedException e) {
                    throw new IllegalStateException(e);
                  }
                });
    hasCallback.countDown();
    callback.get();
    writer.close();
    assertThat(later).allMatch(CompletableFuture::isDone);
  }

  private static String fact(int number) {
    return number + "x".repeat(100);
  }
}
