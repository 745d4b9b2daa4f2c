package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.language.core.Relation;
import dev.tallymark.seal.Out;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The facts of one request, parsed piece by piece as its body arrives. So a large body is never
 * held as text, and never keeps the node from its other work for longer than one piece takes.
 */
final class FactLines {
  private final PlainFactParser plain;
  private final FactParser parser;
  private final CharsetDecoder utf8 = UTF_8.newDecoder();
  private final List<byte[]> rows = new ArrayList<>();
  private final IntArrayList lines = new IntArrayList();
  private final Out partial = new Out();
  private CharBuffer text = CharBuffer.allocate(256);
  private int line;

  // Kept until the end, so that a body that is also too large is refused for that.
  private @Nullable Problem firstProblem;

  FactLines(Relation stream, String depot) {
    plain = new PlainFactParser(stream, depot);
    parser = new FactParser(stream, depot);
  }

  void accept(byte[] piece) {
    int start = 0;
    for (int at = 0; at < piece.length && firstProblem == null; at++) {
      if (piece[at] != '\n') {
        continue;
      }
      if (partial.size() == 0) {
        endLine(ByteBuffer.wrap(piece, start, at - start));
      } else {
        endLine(ByteBuffer.wrap(partial.raw(piece, start, at - start).toBytes()));
        partial.clear();
      }
      start = at + 1;
    }
    if (firstProblem == null) {
      partial.raw(piece, start, piece.length - start);
    }
  }

  /** All the facts, or else it throws the first {@link Problem}. */
  List<byte[]> finish() {
    if (firstProblem == null) {
      endLine(ByteBuffer.wrap(partial.toBytes()));
    }
    if (firstProblem != null) {
      throw firstProblem;
    }
    return rows;
  }

  /** The lines that these facts were on. Blank lines count, as they do in the sender's file. */
  List<Integer> linesOf(List<Integer> positions) {
    return positions.stream().map(lines::getInt).toList();
  }

  private void endLine(ByteBuffer bytes) {
    try {
      if (!isBlank(bytes)) {
        byte[] row = plain.parse(bytes.array(), bytes.position(), bytes.limit());
        rows.add(row != null ? row : parser.parse(decode(bytes), line));
        lines.add(line);
      }
      line++;
    } catch (Problem problem) {
      firstProblem = problem;
      rows.clear();
    }
  }

  private static boolean isBlank(ByteBuffer bytes) {
    for (int at = bytes.position(); at < bytes.limit(); at++) {
      byte next = bytes.get(at);
      if (next != ' ' && next != '\t' && next != '\r') {
        return false;
      }
    }
    return true;
  }

  // Decoded here because Jackson lets overlong forms pass, and guesses at other encodings.
  private CharBuffer decode(ByteBuffer bytes) {
    if (text.capacity() < bytes.remaining()) {
      text = CharBuffer.allocate(bytes.remaining());
    }
    if (utf8.reset().decode(bytes, text.clear(), true).isError()) {
      throw FactParser.malformed(line, "is not valid UTF-8");
    }
    return text.flip();
  }
}
