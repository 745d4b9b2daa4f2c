package dev.tallymark.bench.traffic;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** Writes {@code REL.facts} files, as {@code eval -F} and {@code up --static} read them. */
public final class TrafficFiles implements AutoCloseable {
  private final Map<String, Writer> streams = new LinkedHashMap<>();
  private final StringBuilder line = new StringBuilder();

  /** Writes the static relations, and starts a file for each stream. */
  public TrafficFiles(Path directory, Geography geography) throws IOException {
    writeStatics(directory, geography);
    for (String stream : Fact.STREAMS) {
      streams.put(stream, Files.newBufferedWriter(directory.resolve(stream + ".facts")));
    }
  }

  public static void writeStatics(Path directory, Geography geography) throws IOException {
    Files.createDirectories(directory);
    for (var relation : geography.statics().entrySet()) {
      Files.write(
          directory.resolve(relation.getKey() + ".facts"),
          relation.getValue().stream().map(row -> String.join("\t", row)).toList());
    }
  }

  /** Writes the static relations, and uploads in their order until there are this many scans. */
  public static void write(Path directory, Profile profile, long scans) throws IOException {
    var traffic = new Traffic(profile);
    try (var files = new TrafficFiles(directory, traffic.geography())) {
      for (long written = 0; written < scans; ) {
        for (Fact fact : traffic.next().facts()) {
          files.add(fact);
          written += fact instanceof Fact.Scan ? 1 : 0;
        }
      }
    }
  }

  public void add(Fact fact) {
    line.setLength(0);
    fact.appendLine(line);
    try {
      requireNonNull(streams.get(fact.stream())).append(line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    for (Writer writer : streams.values()) {
      writer.close();
    }
  }
}
