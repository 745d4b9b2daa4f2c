package dev.tallymark.oracle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A program with an output {@code out}, and what the language reference says must become of it.
 *
 * <p>In a file, a case is a paragraph: {@code # title}, the program, and lines that begin with
 * {@code =>}. They are {@code refused: WORDS}, {@code warns: WORDS}, {@code since T}, {@code until
 * T} (the last close, if not for ever), and {@code COORDINATION: ROW @T; ROW}, which gives every
 * answer with the close at which it is first final, if it needs one.
 */
record WrittenCase(String title, String program, Map<String, String> expected) {
  private static final List<String> COORDINATIONS = List.of("none", "depot", "group", "fleet");

  static List<WrittenCase> read(Path file) throws IOException {
    var cases = new ArrayList<WrittenCase>();
    for (String paragraph : Files.readString(file).split("\n\n", -1)) {
      var program = new StringBuilder();
      var expected = new LinkedHashMap<String, String>();
      List<String> lines = paragraph.lines().toList();
      for (String line : lines.subList(1, lines.size())) {
        if (line.startsWith("=> ")) {
          String[] parts = line.substring(3).split("[: ]", 2);
          expected.put(parts[0], parts[1].strip());
        } else {
          program.append(line).append('\n');
        }
      }
      String title = file.getFileName() + " " + lines.getFirst();
      cases.add(new WrittenCase(title, program + ".output out\n", expected));
    }
    return cases;
  }

  Optional<String> says(String key) {
    return Optional.ofNullable(expected.get(key));
  }

  long since() {
    return says("since").map(Long::parseLong).orElse(0L);
  }

  long until() {
    return says("until").map(Long::parseLong).orElse(Event.FOR_EVER);
  }

  String coordination() {
    return COORDINATIONS.stream().filter(expected::containsKey).findFirst().orElseThrow();
  }

  /** Each answer's need, the millisecond before it, and the end. */
  List<Long> tellingCloses() {
    var closes = new TreeSet<>(List.of(-5L, until()));
    answers().values().stream()
        .filter(need -> need != Event.NEVER)
        .forEach(need -> closes.addAll(List.of(need - 1, need)));
    return List.copyOf(closes);
  }

  Set<String> finalAt(long close) {
    return answers().entrySet().stream()
        .filter(answer -> answer.getValue() <= close)
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private Map<String, Long> answers() {
    var answers = new LinkedHashMap<String, Long>();
    for (String answer : says(coordination()).orElseThrow().split("; ", -1)) {
      String[] parts = answer.split(" @", 2);
      if (!answer.isEmpty()) {
        answers.put(parts[0], parts.length == 1 ? Event.NEVER : Long.parseLong(parts[1]));
      }
    }
    return answers;
  }

  @Override
  public String toString() {
    return title;
  }
}
