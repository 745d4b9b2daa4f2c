package dev.tallymark.cli.northgate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.bench.traffic.Fact;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Looks for private values in what a stopped fleet has left behind. */
final class Leaks {
  private Leaks() {}

  /**
   * In the bytes of a file, or of any file beneath a directory. There must be something to read.
   */
  static boolean inFiles(Path root) throws IOException {
    long read = 0;
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        read += Files.size(file);
        if (holdsOne(Files.readAllBytes(file))) {
          return true;
        }
      }
    }
    assertThat(read).as("the size of " + root).isPositive();
    return false;
  }

  /** Among a node's keys and values, which its files may hold compressed. */
  static boolean inStore(Path data) throws RocksDBException {
    RocksDB.loadLibrary();
    try (RocksDB store = RocksDB.openReadOnly(data.resolve("store").toString());
        RocksIterator entries = store.newIterator()) {
      for (entries.seekToFirst(); entries.isValid(); entries.next()) {
        if (holdsOne(entries.key()) || holdsOne(entries.value())) {
          return true;
        }
      }
      entries.status();
      return false;
    }
  }

  private static boolean holdsOne(byte[] bytes) {
    return new String(bytes, ISO_8859_1).contains(Fact.SIGNER_PREFIX);
  }
}
