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
    reader.open(values);
    for (int column = 0; column < types.length; column++) {
      if (column > 0) {
        text.raw(delimiter);
      }
      if (reader.next()) {
        text.raw(values, reader.start(), reader.length());
      } else {
        text.raw(format(reader.number(), types[column]).getBytes(UTF_8));
      }
    }
    if (types.length == 0) {
      text.octet('(').octet(')');
    }
    if (text.octet('\n').size() >= BUFFER) {
      flush();
    }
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
