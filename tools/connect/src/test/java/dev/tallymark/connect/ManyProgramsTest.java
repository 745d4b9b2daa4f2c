package dev.tallymark.connect;

import static dev.tallymark.connect.FakeNodes.answer;
import static dev.tallymark.connect.FakeNodes.event;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.connect.FakeNodes.Reply;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One webhook sink with several programs, a filter, and a program that is suspended. */
@Timeout(120)
class ManyProgramsTest {
  private static final String ALL =
      event("answer", "1", answer("P"))
          + event("progress", "2", "{'through': " + Long.MAX_VALUE + "}");
  private static final String PAGE = "{'answers': [], 'more': false, 'next': 'c'%s}";

  @TempDir private Path temp = Path.of("");
  private final FakeNodes nodes = new FakeNodes();
  private final BlockingQueue<String> posted = new LinkedBlockingQueue<>();
  private final AtomicReference<String> suspension = new AtomicReference<>("");
  private final StringWriter errors = new StringWriter();

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void aProgramThatIsGoneStopsNoOther() throws Exception {
    URI node =
        node(
            request -> {
              if (request.target().contains("/gone/")) {
                return new Reply(404, "{'detail': 'No such program.'}");
              }
              Thread.sleep(1_000);
              return Reply.stream(ALL);
            });
    assertThat(webhook(node, "--program=a,gone", "--program=b")).isOne();
    assertThat(errors.toString()).contains("No such program");
    assertThat(posted).hasSize(2).anyMatch(body -> body.contains("\"program\":\"b\""));
    assertThat(temp.resolve("cursor/a.cursor")).hasContent("2");
    assertThat(temp.resolve("cursor/b.cursor")).hasContent("2");
  }

  @Test
  void aProgramThatHasStoppedIsStartedAgainWhileTheOthersRun() throws Exception {
    var refusals = new AtomicInteger();
    URI node =
        node(
            request -> {
              if (request.target().contains("/a/")) {
                return refusals.getAndIncrement() == 0 ? new Reply(404, "{}") : Reply.stream(ALL);
              }
              return Reply.stream("");
            });
    var sink = new FutureTask<>(() -> webhook(node, "--program=a,b"));
    Thread thread = Thread.ofVirtual().start(sink);
    try {
      assertThat(posted.take()).contains("\"program\":\"a\"");
      // Its files must be at rest before the directory is deleted.
      while (!Files.readString(temp.resolve("cursor/a.cursor")).equals("2\n")) {
        Thread.sleep(20);
      }
    } finally {
      sink.cancel(true);
      thread.join();
    }
  }

  @Test
  void oneProgramsCursorIsNotTakenForThatOfSeveral() throws Exception {
    Files.writeString(temp.resolve("cursor"), "1");
    assertThat(webhook(node(_ -> Reply.stream(ALL)), "--program=a,b")).isOne();
    assertThat(errors.toString()).contains("is a directory");
    assertThat(posted).isEmpty();
  }

  @Test
  void theNodesAreGivenTheFilter() throws Exception {
    String filtered = "/v1/programs/a/answers?relation=r&where=p%3DP%2CQ&where=n%3E1";
    URI node = node(it -> it.target().equals(filtered) ? Reply.stream(ALL) : new Reply(403, "{}"));
    assertThat(webhook(node, "--program=a", "--relation=r", "--where=p=P,Q", "--where=n>1"))
        .isZero();
    assertThat(posted).hasSize(1);
  }

  @Test
  void aMistypedColumnIsNotBlamedOnTheCursor() throws Exception {
    URI node = nodes.start(_ -> new Reply(400, "{'detail': 'No column q.'}"));
    assertThat(webhook(node, "--program=a", "--where=q=1")).isOne();
    assertThat(errors.toString()).contains("--where", "No column q").doesNotContain("delete");
  }

  @Test
  void aSuspensionAndItsEndArePosted() throws Exception {
    URI node = node(_ -> Reply.stream(""));
    var sink = new FutureTask<>(() -> webhook(node, "--program=a", "--status-to=" + receiver()));
    suspension.set(", 'suspended': 'too much work'");
    Thread thread = Thread.ofVirtual().start(sink);
    try {
      assertThat(posted.take()).isEqualTo("{\"program\":\"a\",\"suspended\":\"too much work\"}");
      suspension.set("");
      assertThat(posted.take()).isEqualTo("{\"program\":\"a\",\"suspended\":null}");
    } finally {
      sink.cancel(true);
      thread.join();
    }
  }

  private URI node(FakeNodes.Script subscriptions) throws IOException {
    return nodes.start(
        request ->
            request.target().contains("/rows")
                ? Reply.ok(PAGE.formatted(suspension.get()))
                : subscriptions.to(request));
  }

  private URI receiver() throws IOException {
    return nodes.start(
        request -> {
          posted.add(request.body());
          return Reply.ok("");
        });
  }

  private int webhook(URI node, String... more) throws IOException {
    Path token = Files.writeString(temp.resolve("token"), "token");
    var arguments = new ArrayList<>(List.of("webhook", "--url=" + node, "--to=" + receiver()));
    arguments.addAll(List.of("--token-file=" + token, "--cursor=" + temp.resolve("cursor")));
    arguments.addAll(List.of(more));
    return Connect.commandLine()
        .setErr(new PrintWriter(errors, true))
        .execute(arguments.toArray(String[]::new));
  }
}
