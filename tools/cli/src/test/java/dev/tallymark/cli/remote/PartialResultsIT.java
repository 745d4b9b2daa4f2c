package dev.tallymark.cli.remote;

import static dev.tallymark.cli.remote.FakeNodes.answer;
import static dev.tallymark.cli.remote.FakeNodes.event;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.InProcess;
import dev.tallymark.cli.cluster.Shell;
import dev.tallymark.cli.remote.FakeNodes.Reply;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands and the Python package never pass a part off as the whole. */
@Timeout(120)
class PartialResultsIT {
  private static final String PAGE =
      "{'answers': ["
          + answer("P")
          + "], 'more': false, 'next': 'c', %s 'outputs': {'r': [{'name': 'p', 'type': 'symbol'}]}}";
  private static final String EXPIRED = event("expired", "1", "{'through': 5}");
  private static final String PROGRESS = event("progress", "2", "{'through': 7}");

  @TempDir private Path temp = Path.of("");
  private final FakeNodes nodes = new FakeNodes();

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void exportTailAndAskAreDoneInPartIfAnswersHaveExpired() throws Exception {
    URI node = afterExpiry();
    InProcess.run("export", "p", "--url", node, "--token", "t").exits(5);
    InProcess.run("tail", "p", "--through", 7, "--url", node, "--token", "t").exits(5);
    InProcess.run("ask", json("question.dl", ""), "--url", node, "--token", "t").exits(5);
  }

  @Test
  void askAndCompareAreDoneInPartIfTheyCoverLessThanTheirStart() throws Exception {
    URI node = afterExpiry();
    Path file = json("question.dl", "");
    InProcess.run("ask", file, "--start", 4, "--url", node, "--token", "t").exits(5);
    InProcess.run("ask", file, "--since", 1, "--url", node, "--token", "t").exits(5);
    InProcess.run("ask", file, "--start", 5, "--url", node, "--token", "t").exits(0);
    InProcess.run("programs", "compare", "p", file, "--start", 4, "--url", node, "--token", "t")
        .exits(5);
    InProcess.run("programs", "compare", "p", file, "--start", 5, "--url", node, "--token", "t")
        .exits(0);
  }

  @Test
  void aQuestionThatIsAskedAgainAfterFactsHaveExpiredIsNotDone() throws Exception {
    var tries = new AtomicInteger();
    URI node =
        nodes.start(
            _ ->
                Reply.ok(
                    tries.getAndIncrement() == 0
                        ? "{'question': {'start': null, 'through': 7, 'outputs': {}}}\n"
                        : "{'question': {'start': 5, 'through': 7, 'outputs': {}}}\n{'done': true}\n"));
    assertThat(
            InProcess.run("ask", json("question.dl", ""), "--url", node, "--token", "t").exits(3))
        .contains("have expired");
  }

  /** No row has a label here: those that are missing were lost with their site. */
  @Test
  void everyCommandThatReadsAnswersNamesAWriteOff() throws Exception {
    String lost = "'written_off': ['d1']";
    URI node =
        nodes.start(
            request ->
                request.target().endsWith("/answers")
                    ? Reply.stream(event("progress", "2", "{'through': 7, " + lost + "}"))
                    : Reply.ok(
                        request.target().startsWith("/v1/ask")
                            ? "{'question': {'through': 7, 'outputs': {}}}\n{'done': true, "
                                + lost
                                + "}\n"
                            : PAGE.formatted(lost + ", 'source': '', 'verdict': 'no candidate',")));
    Path file = json("question.dl", "");
    for (String words :
        List.of("export p", "tail p --through 7", "ask FILE", "programs compare p FILE", "why p")) {
      Object[] command =
          Stream.of((words + " --token t --url " + node).split(" "))
              .map(word -> word.equals("FILE") ? file.toString() : word)
              .toArray();
      assertThat(InProcess.run(command).exits(words.startsWith("why") ? 0 : 5))
          .as(words)
          .contains("d1 (WRITTEN OFF)");
    }
  }

  @Test
  void pythonWarnsOfWhatHasExpired() throws Exception {
    assertThat(
            python(
                """
        for call in (lambda: list(fleet.subscribe("p", 7)), lambda: fleet.answers("p").expired_through,
                     lambda: fleet.ask("").start):
            with warnings.catch_warnings(record=True) as caught:
                warnings.simplefilter("always", UserWarning)
                print(call(), len(caught))
        """,
                afterExpiry()))
        .containsExactly("[] 1", "5 1", "5 1");
  }

  @Test
  void aPythonSubscriberThatFallsBehindTheRetentionIsStopped() throws Exception {
    URI node =
        nodes.start(
            _ -> Reply.stream(event("progress", "0", "{'through': 1}") + EXPIRED + PROGRESS));
    assertThat(python("list(fleet.subscribe('p', 7))", node)).last().asString().contains("Expired");
  }

  @Test
  void soIsOneThatHasHadAnswersButNoProgress() throws Exception {
    URI node =
        nodes.start(_ -> Reply.stream(event("answer", "0", answer("P")) + EXPIRED + PROGRESS));
    assertThat(python("list(fleet.subscribe('p', 7))", node)).last().asString().contains("Expired");
  }

  @Test
  void aPythonSubscriberLeavesANodeWithNoNews() throws Exception {
    URI cutOff = nodes.start(_ -> Reply.stream(""));
    URI well = nodes.start(_ -> Reply.stream(event("answer", "1", answer("P")) + PROGRESS));
    assertThat(
            python(
                "tallymark.client.QUIET_SECONDS = 0.2\nprint(len(list(fleet.subscribe('p', 7))))",
                cutOff,
                well))
        .containsExactly("1");
  }

  @Test
  void verifyNamesAWriteOffHoweverTheSealIsGiven() throws Exception {
    String seal =
        "{'id': 'S', 'written_off': ['d1'], 'marks': [{'depot': 'd0', 'stream': 's', 'through': 5, 'count': 1}]}";
    URI node =
        nodes.start(
            request ->
                Reply.ok(
                    request.target().startsWith("/v1/seals")
                        ? seal
                        : """
        {'depots': [{'depot': 'd0', 'admitted': true}, {'depot': 'd1', 'admitted': true, 'write_off': {}}],
         'depot': 'd0', 'closed': 5, 'held': 1, 'expired': 0}
        """));
    Path cluster =
        json(
            "cluster.json",
            "{'nodes': [{'url': '%s'}, {'depot': 'd0', 'url': '%s'}]}".formatted(node, node));
    Path whole =
        json(
            "answer.json",
            "{'seal': {'id': 'S', 'needs': [{'stream': 's', 'through': 5, 'depots': 'all'}]}}");
    for (Object subject : List.<Object>of("S", json("seal.json", seal), whole)) {
      assertThat(InProcess.run("verify", subject, "-c", cluster, "--token", "t").exits(5))
          .contains("write-off of d1");
    }
  }

  @Test
  void outputThatCannotBeWrittenIsAnError() throws Exception {
    URI node = nodes.start(_ -> Reply.ok(PAGE.formatted("")));
    Shell.Outcome outcome = sh("\"$0\" export p --url $1 --token t > /dev/full", node);
    assertThat(outcome.status()).as(outcome.output()).isEqualTo(2);
    assertThat(outcome.output()).contains("could not be written");
  }

  @Test
  void withNoLocaleAnArgumentIsUtf8OrIsRefused() throws Exception {
    var targets = new CopyOnWriteArrayList<String>();
    URI node =
        nodes.start(
            request -> {
              targets.add(request.target());
              return Reply.ok(PAGE.formatted(""));
            });
    String export = "LC_ALL=C \"$0\" export p --url $1 --token t --where \"$(printf 'p=Z%s')\"";
    Shell.succeed(sh(export.formatted("\\303\\274"), node));
    assertThat(sh(export.formatted("\\374"), node).status()).isEqualTo(2);
    assertThat(targets)
        .containsExactly("/v1/programs/p/rows?where=p%3DZ%C3%BC&limit=5000", "/v1/programs/p");
  }

  private URI afterExpiry() throws IOException {
    return nodes.start(
        request ->
            request.target().endsWith("/answers")
                ? Reply.stream(EXPIRED + PROGRESS)
                : Reply.ok(
                    request.target().startsWith("/v1/ask")
                        ? "{'question': {'start': 5, 'since': null, 'through': 7, 'outputs': {}}}\n{'done': true}\n"
                        : PAGE.formatted("'expired_through': 5, 'source': '',")));
  }

  private Path json(String name, String text) throws IOException {
    return Files.writeString(temp.resolve(name), text.replace('\'', '"'));
  }

  private static Shell.Outcome sh(String line, URI node) throws Exception {
    return Shell.run("sh", "-c", line, Shell.HOME.resolve("bin/tallymark"), node);
  }

  private static List<String> python(String script, URI... urls) throws Exception {
    var command =
        new ArrayList<Object>(
            List.of(
                "env",
                "PYTHONPATH=" + Shell.HOME.resolve("tools/python"),
                "timeout",
                "60",
                "python3",
                "-Bc",
                "import sys, tallymark, warnings\nfleet = tallymark.Client(sys.argv[1:], 't')\n"
                    + script));
    command.addAll(List.of(urls));
    return Shell.run(command.toArray()).output().lines().toList();
  }
}
