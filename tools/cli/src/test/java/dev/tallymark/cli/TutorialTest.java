package dev.tallymark.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Follows the tutorial: writes its files, runs its commands and compares what they print. */
class TutorialTest {
  private static final Pattern BLOCK =
      Pattern.compile("(?:`([\\w/.]+)`:\n)?```(\\w+)\n(.*?)```", Pattern.DOTALL);

  @TempDir private Path directory;

  @Test
  void everyCommandPrintsWhatTheTutorialShows() throws IOException {
    Path tutorial = Path.of(System.getProperty("tallymark.home"), "docs", "tutorial.md");
    int commands = 0;
    for (var block = BLOCK.matcher(Files.readString(tutorial)); block.find(); ) {
      // These commands need a fleet, and are OperationsRoomIT's.
      if (block.group(2).equals("sh")) {
        continue;
      }
      if (!block.group(2).equals("console")) {
        Path file = directory.resolve(requireNonNull(block.group(1), "a snippet has a file name"));
        Files.createDirectories(file.getParent());
        Files.writeString(file, block.group(3));
        continue;
      }
      for (String exchange : block.group(3).substring("$ ".length()).split("(?m)^\\$ ", -1)) {
        String command = exchange.substring(0, exchange.indexOf('\n'));
        String shown = exchange.substring(command.length() + 1);
        assertThat(run(List.of(command.split(" ", -1)))).as(command).matches(withGaps(shown));
        commands++;
      }
    }
    assertThat(commands).isGreaterThan(10);
  }

  // A line of three dots stands for any lines.
  private static String withGaps(String shown) {
    return Arrays.stream(shown.split("(?m)^\\.\\.\\.\n", -1))
        .map(Pattern::quote)
        .collect(Collectors.joining("(?s:.*)"));
  }

  private String run(List<String> words) throws IOException {
    if (words.getFirst().equals("sort")) {
      List<String> lines = Files.readAllLines(directory.resolve(words.getLast()));
      return lines.stream().sorted().map(line -> line + "\n").collect(Collectors.joining());
    }
    assertThat(words.getFirst()).isEqualTo("tallymark");
    String[] arguments =
        words.stream()
            .skip(1)
            .map(word -> word.matches(".*\\.dl|facts|out") ? directory.resolve(word) + "" : word)
            .map(
                word ->
                    word.startsWith("examples/")
                        ? System.getProperty("tallymark.home") + "/" + word
                        : word)
            .toArray(String[]::new);
    var printed = new StringWriter();
    var writer = new PrintWriter(printed);
    new CommandLine(Tallymark.class).setOut(writer).setErr(writer).execute(arguments);
    return printed.toString().replace(directory + "/", "");
  }
}
