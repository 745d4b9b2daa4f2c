package dev.tallymark.server.host;

import dev.tallymark.node.Disk.Failure;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps from RocksDB the one kind of damage on which it never returns from opening a store: a
 * record whose type has become that of a recycled file, which no store of ours has. See
 * https://github.com/facebook/rocksdb/issues/13333.
 */
final class RecordHeaders {
  private static final int BLOCK_BYTES = 32 << 10;

  /** A checksum of four bytes, a length of two, and the type. */
  private static final int HEADER_BYTES = 7;

  private static final Set<Integer> RECYCLED_TYPES = Set.of(5, 6, 7, 8, 11, 131);

  /** Ends the name of a write-ahead log as it was before it was cut. RocksDB ignores the file. */
  static final String UNCUT = ".uncut";

  private RecordHeaders() {}

  /** Once the store has proved whole without what was cut off. */
  static void dropUncut(Path store) throws IOException {
    for (String name : RocksPlace.namesIn(store)) {
      if (name.endsWith(UNCUT)) {
        Files.delete(store.resolve(name));
      }
    }
  }

  private static void keepUncut(Path store, String name) throws IOException {
    if (!Files.exists(store.resolve(name + UNCUT))) {
      Path draft = store.resolve("draft" + UNCUT);
      RocksPlace.sync(Files.copy(store.resolve(name), draft, StandardCopyOption.REPLACE_EXISTING));
      Files.move(draft, store.resolve(name + UNCUT));
      RocksPlace.sync(store);
    }
  }

  /** A write-ahead log ends at such a record, as at any other that is torn. A manifest is lost. */
  static void screen(Path store) throws IOException {
    screenManifests(store);
    try (Stream<Path> files = Files.list(store)) {
      for (Path file : files.toList()) {
        String name = String.valueOf(file.getFileName());

        OptionalLong end = name.endsWith(".log") ? firstRecycled(file) : OptionalLong.empty();
        if (end.isPresent()) {
          keepUncut(store, name);
          try (var log = FileChannel.open(file, StandardOpenOption.WRITE)) {
            log.truncate(end.getAsLong());
          }
        }
      }
    }
  }

  static void screenManifests(Path store) throws IOException {
    for (String name : RocksPlace.namesIn(store)) {
      if (name.startsWith("MANIFEST-") && firstRecycled(store.resolve(name)).isPresent()) {
        throw new Failure(Failure.Kind.CORRUPT, name + " has a record of an unknown type");
      }
    }
  }

  private static OptionalLong firstRecycled(Path file) throws IOException {
    byte[] block = new byte[BLOCK_BYTES];
    try (InputStream in = Files.newInputStream(file)) {
      for (long start = 0; ; start += BLOCK_BYTES) {
        int size = in.readNBytes(block, 0, BLOCK_BYTES);
        for (int at = 0; at + HEADER_BYTES <= size; ) {
          if (RECYCLED_TYPES.contains(block[at + 6] & 0xff)) {
            return OptionalLong.of(start + at);
          }
          at += HEADER_BYTES + (block[at + 4] & 0xff | (block[at + 5] & 0xff) << Byte.SIZE);
        }
        if (size < BLOCK_BYTES) {
          return OptionalLong.empty();
        }
      }
    }
  }
}
