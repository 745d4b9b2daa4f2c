package dev.tallymark.connect;

import static dev.tallymark.connect.FakeNodes.answer;
import static dev.tallymark.connect.FakeNodes.event;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.client.Event;
import dev.tallymark.client.Patience;
import dev.tallymark.client.TallyClient;
import dev.tallymark.connect.FakeNodes.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.json.JsonMapper;

@Timeout(120)
class SinksTest {
  private static final String AFTER_A_LOSS =
      event("expired", "2", "{'through': 5}")
          + event("answer", "3", answer("P"))
          + event("progress", "4", "{'through': " + Long.MAX_VALUE + "}");

  @TempDir private Path temp = Path.of("");
  private final List<Event.Answer> sent = new CopyOnWriteArrayList<>();
  private final FakeNodes nodes = new FakeNodes();

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void theCursorDoesNotPassAnswersThatHaveExpired() throws Exception {
    Path cursor = Files.writeString(temp.resolve("cursor"), "1\n");
    assertThatThrownBy(() -> relay(cursor)).rootCause().hasMessageContaining("have expired");
    assertThat(cursor).hasContent("1");

    Files.delete(cursor);
    relay(cursor);
    assertThat(sent).hasSize(1);
  }

  @Test
  void norDoesThatOfANewSinkThatHasHadAnswersButNoProgress() throws Exception {
    Path cursor = temp.resolve("cursor");
    URI node = nodeThatHadExpiredThrough(Long.MIN_VALUE);

    assertThatThrownBy(() -> relay(cursor, node)).rootCause().hasMessageContaining("have expired");
    assertThat(cursor).hasContent("1");
  }

  @Test
  void aRestartDoesNotTakeSuchALossForWhatWasGoneAtFirst() throws Exception {
    Path cursor = temp.resolve("cursor");
    String events = event("expired", "0", "{'through': 1}") + event("answer", "1", answer("O"));
    URI node = nodes.start(_ -> Reply.stream(events + AFTER_A_LOSS));

    assertThatThrownBy(() -> relay(cursor, node)).rootCause().hasMessageContaining("have expired");
    assertThatThrownBy(() -> relay(cursor)).rootCause().hasMessageContaining("have expired");
  }

  @Test
  void norOneThatHappensWhileASinkWithNoProgressIsDown() throws Exception {
    Path cursor = temp.resolve("cursor");
    String events = event("expired", "0", "{'through': 1}") + event("answer", "1", answer("O"));
    // The node sends nonsense after that, which ends the sink.
    URI node = nodes.start(_ -> Reply.stream(events + event("answer", "2", "{}")));
    assertThatThrownBy(() -> relay(cursor, node)).isInstanceOf(IOException.class);
    assertThat(sent).hasSize(1);
    Path copy = Files.exists(cursor) ? Files.copy(cursor, temp.resolve("copy")) : cursor;

    assertThatThrownBy(() -> relay(cursor)).rootCause().hasMessageContaining("have expired");
    String rest = event("progress", "4", "{'through': " + Long.MAX_VALUE + "}");
    relay(copy, nodes.start(_ -> Reply.stream(events + rest)));
  }

  /** One node hangs, so the sink still waits for its reply while the other sends an answer. */
  @Test
  void aSinkThatIsKilledAtItsFirstAnswerIsNotNewAgain() throws Exception {
    Path cursor = temp.resolve("cursor");
    Path atTheKill = temp.resolve("at the kill");
    URI hung = nodes.start(_ -> Reply.stream(""));
    String rest = event("progress", "2", "{'through': " + Long.MAX_VALUE + "}");
    URI well = nodes.start(_ -> Reply.stream(event("answer", "1", answer("O")) + rest));
    relay(cursor, well + "," + hung, () -> copyIfThere(cursor, atTheKill));

    assertThatThrownBy(() -> relay(atTheKill)).rootCause().hasMessageContaining("have expired");
  }

  @Test
  void norIsOneThatIsKilledBeforeItsFirstEvent() throws Exception {
    Path cursor = temp.resolve("cursor");
    var asked = new CountDownLatch(1);
    URI node =
        nodes.start(
            request -> {
              if (request.target().contains("/rows")) {
                asked.countDown();
                return Reply.ok("{'answers': [], 'more': false, 'next': 'c'}");
              }
              asked.await();
              for (int tries = 0; tries < 160 && !Files.exists(cursor); tries++) {
                Thread.sleep(50);
              }
              return new Reply(403, "{}");
            });
    assertThatThrownBy(() -> relay(cursor, node)).isInstanceOf(IOException.class);

    assertThatThrownBy(() -> relay(cursor)).rootCause().hasMessageContaining("have expired");
  }

  private static void copyIfThere(Path file, Path copy) {
    try {
      if (Files.exists(file)) {
        Files.copy(file, copy);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void whatSomeNodeHadLetExpireBeforeANewSinkBeganIsNoLoss() throws Exception {
    relay(temp.resolve("cursor"), nodeThatHadExpiredThrough(5));

    assertThat(sent).hasSize(2);
  }

  private URI nodeThatHadExpiredThrough(long time) throws Exception {
    String page = "{'answers': [], 'more': false, 'next': 'c', 'expired_through': " + time + "}";
    return nodes.start(
        request ->
            request.target().contains("/rows")
                ? Reply.ok(page)
                : Reply.stream(event("answer", "1", answer("O")) + AFTER_A_LOSS));
  }

  @Test
  void pagesComeFromANodeThatHasNews() throws Exception {
    String page = "{'answers': [%s], 'more': false, 'next': 'c'}";
    URI cutOff = nodes.start(_ -> Reply.ok(page.formatted("")));
    URI well = nodes.start(_ -> Reply.ok(page.formatted(answer("P"))));
    var pager =
        new Pager(
            List.of(
                new TallyClient(List.of(cutOff, well), "token", Patience.DEFAULT),
                new TallyClient(List.of(well, cutOff), "token", Patience.DEFAULT)),
            "p",
            Optional.empty(),
            Duration.ZERO);
    assertThat(pager.next(10).answers()).isEmpty();
    assertThat(pager.next(10).answers()).hasSize(1);
    assertThat(pager.next(10).answers()).hasSize(1);
  }

  @Test
  void aLongRowIsNotRepeatedInItsKey() {
    List<String> keys =
        List.of("a", "b").stream()
            .map(end -> JsonMapper.shared().createObjectNode().put("p", "x".repeat(600_000) + end))
            .map(
                row ->
                    Sink.identity(
                        "p", new Event.Answer("r", row, true, Optional.empty(), List.of())))
            .toList();
    assertThat(keys).doesNotHaveDuplicates().allMatch(key -> key.length() < 200);
  }

  private void relay(Path cursor) throws Exception {
    relay(cursor, nodes.start(_ -> Reply.stream(AFTER_A_LOSS)));
  }

  private void relay(Path cursor, URI node) throws Exception {
    relay(cursor, node.toString(), () -> {});
  }

  private void relay(Path cursor, String urls, Runnable atEachAnswer) throws Exception {
    Path token = Files.writeString(temp.resolve("token"), "token");
    CommandLine.populateCommand(
            new RelayOptions(),
            "--program=p",
            "--cursor=" + cursor,
            "--url=" + urls,
            "--token-file=" + token)
        .run(
            () ->
                new Sink() {
                  @Override
                  public void send(String program, Event.Answer answer) {
                    atEachAnswer.run();
                    sent.add(answer);
                  }

                  @Override
                  public void flush() {}
                });
  }
}
