package dev.tallymark.cli.remote;

import static dev.tallymark.cli.remote.FakeNodes.answer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.InProcess;
import dev.tallymark.cli.cluster.Shell;
import dev.tallymark.cli.remote.FakeNodes.Reply;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The last page of a node that is behind does not pass for the end of the answers (A11, C5). */
@Timeout(120)
class NodeThatIsBehindIT {
  private static final String PYTHON =
      """
      import sys, tallymark
      tallymark.client.CATCH_UP_SECONDS = 1
      found = tallymark.Client(sys.argv[1].split(','), 't').answers('p')
      print(*(answer.row['p'] for answer in found), sep='\\n')
      """;

  enum Reader {
    EXPORT,
    PYTHON
  }

  private final FakeNodes nodes = new FakeNodes();

  @AfterEach
  void stop() {
    nodes.close();
  }

  @ParameterizedTest
  @EnumSource
  void afterItsNodeIsLostItReadsEveryOther(Reader reader) throws Exception {
    // The second node has been cut off too briefly to know.
    assertThat(read(reader, true, lostAfterOnePage(""), ending(""), ending("", "P1", "P2")))
        .containsExactly("P1", "P2");
  }

  @ParameterizedTest
  @EnumSource
  void itLeavesANodeThatIsCutOff(Reader reader) throws Exception {
    assertThat(read(reader, true, ending("'cut_off': true,", "P1"), ending("", "P1", "P2")))
        .containsExactly("P1", "P2");
  }

  @ParameterizedTest
  @EnumSource
  void itSaysSoIfOnlyANodeThatIsCutOffIsLeft(Reader reader) throws Exception {
    assertThat(read(reader, false, lostAfterOnePage(""), ending("'cut_off': true,")))
        .containsExactly("P1");
  }

  @ParameterizedTest
  @EnumSource
  void itSaysSoIfNoNodeHasComeAsFarAsTheFirst(Reader reader) throws Exception {
    assertThat(read(reader, false, lostAfterOnePage("'node_through': 9,"), ending("'through': 5,")))
        .containsExactly("P1");
  }

  @ParameterizedTest
  @EnumSource
  void itSaysSoIfItsOwnNodeHasGoneBack(Reader reader) throws Exception {
    URI node =
        nodes.start(
            request ->
                request.target().contains("after=")
                    ? page("'more': false,")
                    : page("'more': true, 'through': 9,", "P1"));
    assertThat(read(reader, false, node)).containsExactly("P1");
  }

  @ParameterizedTest
  @EnumSource
  void itSaysSoIfNoNodeHasStreamedAsManyAsTheFirst(Reader reader) throws Exception {
    URI first = lostAfterOnePage("'node_answers': 2,");
    assertThat(read(reader, false, first, ending("'node_answers': 1,"))).containsExactly("P1");
  }

  @ParameterizedTest
  @EnumSource
  void aNodeThatHasStreamedAsManyEndsIt(Reader reader) throws Exception {
    URI first = lostAfterOnePage("'node_answers': 2, 'node_summary': 's',");
    URI second =
        nodes.start(
            request -> {
              String reached = request.target().contains("reach=s") ? "'reached': ['s']," : "";
              return page("'more': false, 'node_answers': 2," + reached, "P2");
            });
    assertThat(read(reader, true, first, second)).containsExactly("P1", "P2");
  }

  @ParameterizedTest
  @EnumSource
  void itSaysSoIfNoNodeCanShowThatItHasThoseOfTheFirst(Reader reader) throws Exception {
    URI first = lostAfterOnePage("'node_answers': 2, 'node_summary': 's',");
    assertThat(read(reader, false, first, ending("'node_answers': 2,", "P3", "P4")))
        .containsExactly("P1", "P3", "P4");
  }

  /** The lost node had P1 and P2. The other has P3 and P4, from a depot that only it heard. */
  @Test
  void itSaysSoIfTheNodeThatIsLeftHasAsManyAnswersButOthers() throws Exception {
    URI first = lostAfterOnePage("'node_answers': 2,");
    String urls = first + "," + ending("'node_answers': 2,", "P3", "P4");
    String path = "PYTHONPATH=" + Shell.HOME.resolve("tools/python");
    assertThat(Shell.run("env", path, "python3", "-Bc", PYTHON, urls).output())
        .as("a warning that P2 is missing")
        .contains("may be missing");
  }

  private URI lostAfterOnePage(String members) throws IOException {
    return nodes.start(
        request ->
            request.target().contains("after=")
                ? new Reply(503, "{}")
                : page("'more': true," + members, "P1"));
  }

  private URI ending(String members, String... parcels) throws IOException {
    return nodes.start(_ -> page("'more': false," + members, parcels));
  }

  private static Reply page(String members, String... parcels) {
    return Reply.ok(
        "{'answers': %s, %s 'next': 'c', 'outputs': {'r': [{'name': 'p', 'type': 'symbol'}]}}"
            .formatted(Stream.of(parcels).map(parcel -> answer(parcel)).toList(), members));
  }

  private static List<String> read(Reader reader, boolean whole, URI... nodes) throws Exception {
    String urls = Stream.of(nodes).map(URI::toString).collect(Collectors.joining(","));
    String path = "PYTHONPATH=" + Shell.HOME.resolve("tools/python");
    String output =
        switch (reader) {
          case EXPORT ->
              InProcess.run("export", "p", "--url", urls, "--token", "t", "--timeout", "3s")
                  .exits(whole ? 0 : 5);
          case PYTHON -> Shell.run("env", path, "python3", "-Bc", PYTHON, urls).output();
        };
    assertThat(output.contains("may be missing")).as(output).isEqualTo(!whole);
    return output
        .lines()
        .filter(line -> line.matches("P\\d.*"))
        .map(line -> line.substring(0, 2))
        .toList();
  }
}
