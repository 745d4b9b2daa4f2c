package dev.tallymark.cli.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Runs the answer set solver clingo, which must be on the path. Its integers have 32 bits. */
final class Clingo {
  private static final int SATISFIABLE_AND_EXHAUSTED = 30;

  private Clingo() {}

  static String atom(String relation, List<?> values) {
    return values.stream()
        .map(v -> v instanceof Long number ? "" + Math.toIntExact(number) : "\"" + v + "\"")
        .collect(Collectors.joining(",", relation + "(", ")."));
  }

  /** Each {@code row(...)} of the one stable model, as a tab-separated line. */
  static List<String> rows(List<Path> files, long through, long horizon)
      throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of("clingo", "--models=0", "--verbose=0", "--warn=none"));
    command.addAll(List.of("-c", "through=" + through, "-c", "horizon=" + horizon));
    files.forEach(file -> command.add(file.toString()));
    Process clingo = new ProcessBuilder(command).redirectErrorStream(true).start();
    List<String> lines = new String(clingo.getInputStream().readAllBytes(), UTF_8).lines().toList();
    assertThat(clingo.waitFor()).as("%s", lines).isEqualTo(SATISFIABLE_AND_EXHAUSTED);
    assertThat(lines.size()).as("one model, and the verdict").isEqualTo(2);
    return Arrays.stream(lines.getFirst().split(" ", -1))
        .filter(term -> !term.isEmpty())
        .map(term -> term.substring("row(".length(), term.length() - 1))
        .map(values -> values.replace("\"", "").replace(',', '\t'))
        .sorted()
        .toList();
  }
}
