package dev.tallymark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.client.FakeNodes.Reply;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;

/** A listener that is only a lambda hears nothing but answers, so the log must tell the rest. */
class PartialQuestionTest {
  private static final Question ALL = Question.of("");

  @Test
  void expiredFactsAreLogged() throws Exception {
    assertThat(logOf(ALL, "'start': 86400000", "")).contains("expired", "86400000");
    assertThat(logOf(ALL, "'since': 86400000", "")).contains("expired", "86400000");
  }

  @Test
  void aWriteOffIsLogged() throws Exception {
    assertThat(logOf(ALL, "", ", 'written_off': ['d007']")).contains("lost at d007");
  }

  @Test
  void nothingIsLoggedOfAWholeResult() throws Exception {
    assertThat(logOf(ALL, "'start': null, 'through': 9", "")).isEmpty();
    assertThat(logOf(ALL.startingAt(5), "'start': 5", "")).isEmpty();
  }

  @Test
  void aQuestionThatBreaksOffDoesNotGoOnUnderOtherRules() throws Exception {
    var tries = new AtomicInteger();
    try (var nodes = new FakeNodes()) {
      URI node =
          nodes.start(
              _ ->
                  Reply.ok(
                      tries.incrementAndGet() == 1
                          ? "{'question': {'rules': 'old'}}\n"
                          : "{'question': {'rules': 'new'}}\n{'done': true}\n"));
      var client = new TallyClient(List.of(node), "token", Patience.DEFAULT);

      assertThatThrownBy(() -> client.ask(ALL, _ -> {}))
          .hasMessageContaining("imports has changed");
    }
  }

  private static String logOf(Question question, String covered, String end) throws Exception {
    var text = new ByteArrayOutputStream();
    var handler = new StreamHandler(text, new SimpleFormatter());
    Logger log = Logger.getLogger(Question.class.getName());
    log.addHandler(handler);
    try (var nodes = new FakeNodes()) {
      Reply reply = Reply.ok("{'question': {%s}}\n{'done': true%s}\n".formatted(covered, end));
      new TallyClient(List.of(nodes.start(_ -> reply)), "token", Patience.DEFAULT)
          .ask(question, _ -> {});
    } finally {
      log.removeHandler(handler);
      handler.close();
    }
    return text.toString(UTF_8);
  }
}
