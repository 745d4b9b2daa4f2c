package dev.tallymark.bench.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** What clients sent and got, as tab-separated files for DuckDB to judge. */
public final class Ledger implements AutoCloseable {
  private final Path directory;
  private final Map<String, Writer> files = new TreeMap<>();

  public Ledger(Path directory) {
    this.directory = directory;
  }

  public Path fileOf(String table) {
    return directory.resolve(table + ".tsv");
  }

  public synchronized void add(String table, CharSequence lines) {
    try {
      Writer file = files.get(table);
      if (file == null) {
        file = Files.newBufferedWriter(fileOf(table));
        files.put(table, file);
      }
      file.append(lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public synchronized void flush() throws IOException {
    for (Writer file : files.values()) {
      file.flush();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    for (Writer file : files.values()) {
      file.close();
    }
  }
}
