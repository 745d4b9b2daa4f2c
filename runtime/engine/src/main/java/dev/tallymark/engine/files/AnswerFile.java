package dev.tallymark.engine.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Out;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** One output, written under another name until it is whole. */
final class AnswerFile implements Closeable {
  private static final int BUFFER = 1 << 16;

  private final Path draft;
  private final OutputStream out;
  private final Type[] types;
  private final byte[] delimiter;
  private final Values.Reader reader = new Values.Reader();
  private final Out text = new Out();

  AnswerFile(Path directory, Relation relation, Directive directive) throws IOException {
    types = relation.columns().stream().map(Column::type).toArray(Type[]::new);
    delimiter = directive.delimiter().getBytes(UTF_8);
    // Not a temporary file of the JDK's, which only its owner could read afterwards.
    draft = directory.resolve(".tallymark-" + UUID.randomUUID());
    out = Files.newOutputStream(draft);
    if (directive.headers()) {
      List<String> names = relation.columns().stream().map(Column::name).toList();
      text.raw(String.join(directive.delimiter(), names).getBytes(UTF_8)).octet('\n');
    }
  }

  void write(byte[] values) throws IOException {
    byte[] line = lineOf(values, false);
    text.raw(isPlain(line) ? line : lineOf(values, true));
    if (text.octet('\n').size() >= BUFFER) {
      flush();
    }
  }

  /** Quoted values are as RFC 4180 has them. */
  private byte[] lineOf(byte[] values, boolean quoted) {
    var line = new Out();
    reader.open(values);
    for (int column = 0; column < types.length; column++) {
      if (column > 0) {
        line.raw(delimiter);
      }
      byte[] value =
          reader.next()
              ? Arrays.copyOfRange(values, reader.start(), reader.start() + reader.length())
              : format(reader.number(), types[column]).getBytes(UTF_8);
      line.raw(quoted ? quote(value) : value);
    }
    if (types.length == 0) {
      line.octet('(').octet(')');
    }
    return line.toBytes();
  }

  /** Whether it is one line, and can be split into its columns in only one way. */
  private boolean isPlain(byte[] line) {
    int delimiters = 0;
    for (int at = 0; at < line.length; at++) {
      if (line[at] == '\n' || line[at] == '\r') {
        return false;
      }
      int end = Math.min(line.length, at + delimiter.length);
      delimiters += Arrays.equals(line, at, end, delimiter, 0, delimiter.length) ? 1 : 0;
    }
    return types.length <= 1 || delimiters == types.length - 1;
  }

  private static byte[] quote(byte[] value) {
    return ('"' + new String(value, UTF_8).replace("\"", "\"\"") + '"').getBytes(UTF_8);
  }

  void finish() throws IOException {
    flush();
    out.close();
  }

  void moveTo(Path file) throws IOException {
    Files.move(draft, file, StandardCopyOption.REPLACE_EXISTING);
  }

  void copyTo(OutputStream stream) throws IOException {
    Files.copy(draft, stream);
  }

  /** Removes the draft, unless it has been moved. */
  @Override
  public void close() throws IOException {
    try {
      out.close();
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private void flush() throws IOException {
    out.write(text.toBytes());
    text.clear();
  }

  private static String format(long word, Type type) {
    return switch (type) {
      case FLOAT -> Notation.format(Double.longBitsToDouble(word));
      case UNSIGNED -> Long.toUnsignedString(word);
      default -> Long.toString(word);
    };
  }
}
