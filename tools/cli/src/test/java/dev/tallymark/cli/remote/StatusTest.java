package dev.tallymark.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.InProcess;
import dev.tallymark.cli.remote.FakeNodes.Reply;
import dev.tallymark.cli.remote.FakeNodes.Request;
import dev.tallymark.tally.Tally;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class StatusTest {
  @Test
  void theLastTallyNodeTellsWhichTwinsAreDown() throws IOException {
    try (var nodes = new FakeNodes()) {
      assertThat(
              InProcess.run("status", "--url", nodes.start(StatusTest::isolated), "--token", "t")
                  .exits(1))
          .contains("its twin on t0 is silent", "heard from no twin");
    }
  }

  private static Reply isolated(Request request) {
    return switch (request.target()) {
      case "/v1/health" ->
          new Reply(503, "{'detail': 'it has heard from no twin" + Tally.ISOLATED + "'}");
      case "/v1/fleet" -> Reply.ok("{'twins': [{'shard': 0, 'node': 't0', 'state': 'silent'}]}");
      default -> Reply.ok("{}");
    };
  }
}
