package dev.tallymark.engine;

import dev.tallymark.engine.files.FactReader;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Reads {@code REL.facts}: a tuple on each line, with tabs between the values, as Soufflé does. */
public final class FactFiles {
  /** A file that cannot be used. The message says where and why, and is fit to show as it is. */
  public static final class Malformed extends IOException {
    public Malformed(String message) {
      super(message);
    }
  }

  private static final byte[] MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private FactFiles() {}

  /**
   * The tuples of every static relation, in the form of {@link Values}. A missing file is empty.
   */
  public static Map<String, List<byte[]>> statics(Path directory, Schema schema)
      throws IOException {
    return statics(directory, schema, UnaryOperator.identity());
  }

  /**
   * The same for a fleet's own copies, which are made with no byte order mark. One that an earlier
   * build left there stays in the first value, since all nodes must go on with the same rows.
   */
  public static Map<String, List<byte[]>> foundingStatics(Path directory, Schema schema)
      throws IOException {
    return statics(directory, schema, FactReader::keepingByteOrderMark);
  }

  private static Map<String, List<byte[]>> statics(
      Path directory, Schema schema, UnaryOperator<FactReader> how) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new Malformed(directory + ": no such directory");
    }
    var statics = new LinkedHashMap<String, List<byte[]>>();
    for (Relation relation : schema.statics()) {
      Path file = path(directory, relation);
      statics.put(
          relation.name(),
          Files.exists(file)
              ? readAll(
                  how.apply(new FactReader(file, relation, schema.layout(relation), "\t")), false)
              : List.of());
    }
    return statics;
  }

  /** Spreadsheets and some editors begin a file with a byte order mark, which is no data. */
  public static byte[] withoutByteOrderMark(byte[] text) {
    return Arrays.copyOfRange(text, markLength(text, text.length), text.length);
  }

  /** How many of the first {@code length} bytes are a byte order mark. */
  public static int markLength(byte[] text, int length) {
    return Arrays.equals(text, 0, Math.min(length, MARK.length), MARK, 0, MARK.length)
        ? MARK.length
        : 0;
  }

  public static Path path(Path directory, Relation relation) {
    return directory.resolve(relation.name() + ".facts");
  }

  /** For a relation of the schema, whose lines may leave out the columns that have defaults. */
  public static List<byte[]> read(Path file, Relation relation, Schema schema) throws IOException {
    return readAll(new FactReader(file, relation, schema.layout(relation), "\t"), false);
  }

  /**
   * The same for the contents of such a file. It is empty if the tuples would take more than so
   * many bytes, as short lines with long defaults can.
   */
  public static Optional<List<byte[]>> read(
      byte[] text, Relation relation, Schema schema, long mostBytes) throws IOException {
    try (var reader = new FactReader(text, relation, schema.layout(relation))) {
      var tuples = new ArrayList<byte[]>();
      for (long bytes = 0; reader.nextLine(); ) {
        tuples.add(reader.values());
        bytes += tuples.getLast().length;
        if (bytes > mostBytes) {
          return Optional.empty();
        }
      }
      return Optional.of(tuples);
    }
  }

  public static List<byte[]> read(Path file, Relation relation) throws IOException {
    return read(file, relation, "\t", false);
  }

  /** With {@code headers}, the first line is skipped. */
  public static List<byte[]> read(Path file, Relation relation, String delimiter, boolean headers)
      throws IOException {
    return readAll(new FactReader(file, relation, delimiter), headers);
  }

  private static List<byte[]> readAll(FactReader reader, boolean headers) throws IOException {
    try (reader) {
      if (headers) {
        reader.skipLine();
      }
      var tuples = new ArrayList<byte[]>();
      while (reader.nextLine()) {
        tuples.add(reader.values());
      }
      return tuples;
    }
  }
}
