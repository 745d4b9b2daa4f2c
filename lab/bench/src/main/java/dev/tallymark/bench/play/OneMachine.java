package dev.tallymark.bench.play;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Geography;
import dev.tallymark.bench.traffic.TrafficFiles;
import dev.tallymark.engine.files.Evaluation;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the acknowledged facts in memory, and evaluates Northgate's programs on them in this
 * process.
 */
public final class OneMachine implements Witness {
  private final Path schema;
  private final Path directory;
  private final Geography geography;
  private final List<Fact> facts = new ArrayList<>();
  private long refused;

  /** It works in {@code directory}. */
  public OneMachine(Path schema, Geography geography, Path directory) {
    this.schema = schema;
    this.geography = geography;
    this.directory = directory;
  }

  @Override
  public synchronized void acked(List<Fact> more) {
    facts.addAll(more);
  }

  @Override
  public synchronized void refused(List<Fact> more) {
    refused += more.size();
  }

  public synchronized List<Fact> facts() {
    return List.copyOf(facts);
  }

  public synchronized long refusedFacts() {
    return refused;
  }

  /**
   * The rows of a program with one output that are final once every depot is closed through a time.
   */
  public synchronized Set<List<String>> answers(String source, long through) throws IOException {
    try (var files = new TrafficFiles(directory, geography)) {
      facts.forEach(files::add);
    }
    Path answers = Files.createTempDirectory(directory, "answers");
    Language.schema(new Source("schema.dl", Files.readString(schema)))
        .then(checked -> Evaluation.compile(checked, new Source("program.dl", source)))
        .value()
        .orElseThrow()
        .run(directory, answers, 0, through, OutputStream.nullOutputStream());
    try (Stream<Path> outputs = Files.list(answers)) {
      return Files.readAllLines(outputs.findFirst().orElseThrow()).stream()
          .map(line -> List.of(line.split("\t")))
          .collect(Collectors.toSet());
    }
  }
}
