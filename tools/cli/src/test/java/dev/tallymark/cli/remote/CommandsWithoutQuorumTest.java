package dev.tallymark.cli.remote;

import static dev.tallymark.cli.remote.FakeNodes.event;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.InProcess;
import dev.tallymark.cli.remote.FakeNodes.Reply;
import java.io.IOException;
import java.net.URI;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node without a quorum describes no program, and the commands still follow one (P2, P5). */
@Timeout(120)
class CommandsWithoutQuorumTest {
  private static final String ANSWER =
      "{'relation': 'r', 'row': {'at': 86400000}, 'seal': {'id': null, 'needs': []}}";

  private final FakeNodes nodes = new FakeNodes();

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void tailPrintsTheAnswers() throws Exception {
    assertThat(InProcess.run("tail", "p", "--through", 7, "--url", node(), "--token", "t").exits(0))
        .contains("r  at=" + Times.show(86_400_000));
  }

  @Test
  void waitingNamesTheDepotsAndASuspension() throws Exception {
    assertThat(InProcess.run("waiting", "p", "--url", node(), "--token", "t").exits(0))
        .contains("d007", "p is suspended: no room");
  }

  private URI node() throws IOException {
    return nodes.start(
        request ->
            switch (request.target().replaceFirst("\\?.*", "")) {
              case "/v1/programs/p/answers" ->
                  Reply.stream(
                      event("answer", "1", ANSWER) + event("progress", "2", "{'through': 7}"));
              case "/v1/programs/p/rows" ->
                  Reply.ok("{'answers': [], 'outputs': {'r': [{'name': 'at', 'type': 'time'}]}}");
              case "/v1/programs/p/waiting" ->
                  Reply.ok(
                      "{'depots': [{'depot': 'd007', 'stream': 's', 'through': 5, 'needed': 9}]}");
              case "/v1/fleet/programs" ->
                  Reply.ok("{'programs': [{'name': 'p', 'suspended': 'no room'}]}");
              default -> new Reply(503, "{'detail': 'it cannot reach the catalog'}");
            });
  }
}
