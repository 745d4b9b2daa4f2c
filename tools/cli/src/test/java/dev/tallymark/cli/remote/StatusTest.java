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

  @Test
  void namesBuildsAndTheSitesThatHaveStoppedOrAreOneFaultAway() throws IOException {
    try (var nodes = new FakeNodes()) {
      assertThat(
              InProcess.run("status", "--url", nodes.start(StatusTest::mixed), "--token", "t")
                  .exits(1))
          .containsPattern("taking no facts +d2\n")
          .containsPattern("one fault away +d1:")
          .containsPattern("slow machine +b1 is slow")
          .contains("new on 3 nodes", "old on 1 node");
    }
  }

  @Test
  void aSilentSiteIsNamedAsThatAndTheFleetIsNotWell() throws IOException {
    try (var nodes = new FakeNodes()) {
      var url = nodes.start(_ -> Reply.ok("{'depots': [{'depot': 'd1', 'silent': true}]}"));
      assertThat(InProcess.run("status", "--url", url, "--token", "t").exits(1))
          .containsPattern("not heard from +d1:")
          .doesNotContain("taking no facts");
    }
  }

  @Test
  void noWaveHasTwoNodesOfASiteTwoVotersOrTwoTwins() throws IOException {
    try (var nodes = new FakeNodes()) {
      assertThat(
              InProcess.run("waves", "--url", nodes.start(StatusTest::mixed), "--token", "t")
                  .exits(0))
          .contains("c0\nb0 b1 b2\na0 a1 a2\nt0 t4\nt1\nt2\nt3\n");
    }
  }

  @Test
  void aProgramThatIsWithheldIsNotSaidToRun() throws IOException {
    try (var nodes = new FakeNodes()) {
      var url = nodes.start(_ -> Reply.ok("{'programs': [{'name': 'a', 'id': 1}, {'name': 'b'}]}"));
      assertThat(InProcess.run("status", "--url", url, "--token", "t").exits(0))
          .contains("1 running, 0 suspended, 1 unknown");
    }
  }

  @Test
  void aNodeThatHasSetFactsAsideIsShown() throws IOException {
    try (var nodes = new FakeNodes()) {
      var url = nodes.start(_ -> Reply.ok("{'warning': 'it has set aside acknowledged facts'}"));
      assertThat(InProcess.run("status", "--url", url, "--token", "t").exits(0))
          .contains("serving, but it has set aside acknowledged facts");
    }
  }

  private static Reply mixed(Request request) {
    return Reply.ok(
        !request.target().equals("/v1/fleet")
            ? "{}"
            : """
        {'depots': [
          {'depot': 'd0', 'owner': 'a0', 'replica': 'b0', 'spares': ['c0'], 'builds': {'a0': 'old', 'b0': 'new', 'c0': 'new'}},
          {'depot': 'd1', 'owner': 'a1', 'replica': 'b1', 'takes_facts': true, 'one_fault_away': true,
           'slow_machines': [{'node': 'b1', 'detail': 'b1 is slow'}]},
          {'depot': 'd2', 'owner': 'a2', 'replica': 'b2', 'takes_facts': false},
          {'depot': 'd3', 'owner': 'a3', 'replica': 'b3', 'takes_facts': false, 'write_off': {'reason': 'fire'}}],
         'tallies': [{'node': 't0', 'build': 'new'}, {'node': 't1'}, {'node': 't2'}, {'node': 't3'}, {'node': 't4'}],
         'twins': [{'shard': 0, 'node': 't0', 'state': 'current'}, {'shard': 0, 'node': 't3', 'state': 'current'}]}
        """);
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
