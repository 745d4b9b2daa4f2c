package dev.tallymark.server.host;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * Reads a store's table files one by one, for when its manifest is of no use. Nothing then says
 * which file is the newer, so a key may have several values.
 */
final class TableFiles {
  private static final byte[] ABOVE_ALL = {-1, -1, -1};

  /** A bound whose block cannot be read is as wide as can be. */
  private record Table(Path file, byte[] first, byte[] last) {
    boolean mayHold(byte[] key) {
      return Arrays.compareUnsigned(first, key) <= 0 && Arrays.compareUnsigned(key, last) <= 0;
    }
  }

  private final List<Table> tables = new ArrayList<>();
  private boolean intact = true;
  private long lastWrite;

  TableFiles(List<Path> files) {
    for (Path file : files) {
      try (var options = new Options();
          var reader = new SstFileReader(options)) {
        reader.open(file.toString());
        tables.add(look(reader, cursor -> survey(file, cursor)));
        reader.verifyChecksum();
      } catch (RocksDBException _) {
        intact = false;
      }
    }
  }

  /** Whether every block of every file passes its checksum. */
  boolean areIntact() {
    return intact;
  }

  /** The number of the last write that any of them has. */
  long lastWrite() {
    return lastWrite;
  }

  List<byte[]> valuesOf(byte[] key) {
    var values = new ArrayList<byte[]>();
    for (Table table : tables) {
      if (table.mayHold(key)) {
        try (var options = new Options();
            var reader = new SstFileReader(options)) {
          reader.open(table.file.toString());
          values.addAll(look(reader, cursor -> valueOf(key, cursor)));
        } catch (RocksDBException _) {
          intact = false;
        }
      }
    }
    return values;
  }

  /** The values under a prefix in one file, as far as its first bad block. */
  static List<byte[]> valuesIn(Path file, byte[] prefix) {
    try (var options = new Options();
        var reader = new SstFileReader(options)) {
      reader.open(file.toString());
      return look(
          reader,
          cursor -> {
            var values = new ArrayList<byte[]>();
            for (cursor.seek(prefix);
                cursor.isValid() && startsWith(cursor.key(), prefix);
                cursor.next()) {
              values.add(cursor.value());
            }
            return values;
          });
    } catch (RocksDBException _) {
      return List.of();
    }
  }

  /** Empty too if its block is bad. */
  static Optional<byte[]> nextKeyIn(Path file, byte[] from) {
    try (var options = new Options();
        var reader = new SstFileReader(options)) {
      reader.open(file.toString());
      return look(
          reader,
          cursor -> {
            cursor.seek(from);
            return cursor.isValid() ? Optional.of(cursor.key()) : Optional.empty();
          });
    } catch (RocksDBException _) {
      return Optional.empty();
    }
  }

  static boolean startsWith(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  private Table survey(Path file, SstFileReaderIterator cursor) {
    cursor.seekToFirst();
    byte[] first = cursor.isValid() ? cursor.key() : new byte[0];
    cursor.seekToLast();
    byte[] last = cursor.isValid() ? cursor.key() : ABOVE_ALL;
    lastWrite = Math.max(lastWrite, WriteCounter.numberOf(last));
    return new Table(file, first, last);
  }

  private List<byte[]> valueOf(byte[] key, SstFileReaderIterator cursor) {
    cursor.seek(key);
    try {
      cursor.status();
    } catch (RocksDBException _) {
      intact = false;
    }
    return cursor.isValid() && Arrays.equals(cursor.key(), key)
        ? List.of(cursor.value())
        : List.of();
  }

  private static <T> T look(SstFileReader reader, Function<SstFileReaderIterator, T> question) {
    try (var reading = new ReadOptions();
        SstFileReaderIterator cursor = reader.newIterator(reading)) {
      return question.apply(cursor);
    }
  }
}
