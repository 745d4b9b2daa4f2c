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
   * The tuples of every static relation, in the form of {@link Values}, from a fleet's own copies.
   * A missing file is empty. Every byte is data, even a header or a byte order mark that an earlier
   * build left there, since all nodes must go on with the same rows.
   */
  public static Map<String, List<byte[]>> foundingStatics(Path directory, Schema schema)
      throws IOException {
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
                  new FactReader(file, relation, schema.layout(relation), "\t")
                      .keepingByteOrderMark(),
                  false)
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

  /** Whether a relation has this file. One that has none is empty, unless its file is misnamed. */
  public static boolean exists(Path file) throws IOException {
    if (Files.exists(file)) {
      return true;
    }
    String relation = file.getFileName().toString().replaceFirst("\\.facts$", "");
    for (String ending :
        List.of(".csv", ".tsv", ".txt", ".json", ".ndjson", ".facts.csv", ".facts.txt")) {
      Path other = file.resolveSibling(relation + ending);
      if (Files.isRegularFile(other) && Files.size(other) > 0) {
        throw new IOException(
            "%s is not read, so `%s` would be empty. Call it %s, or give an empty file of that name."
                .formatted(other, relation, file.getFileName()));
      }
    }
    return false;
  }

  public static Path path(Path directory, Relation relation) {
    return directory.resolve(relation.name() + ".facts");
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
