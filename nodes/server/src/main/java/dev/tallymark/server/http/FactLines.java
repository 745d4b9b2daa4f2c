package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The facts of one request, parsed piece by piece as its body arrives. So a large body is never
 * held as text, and never keeps the node from its other work for longer than one piece takes.
 */
final class FactLines {
  /** Blanks around a fact do not count. */
  static final int MAX_LINE_BYTES = 1 << 20;

  /**
   * Of the facts as they are stored, with their defaults. The owner takes no more than one message
   * can carry, and a small heap must have room for the copies that both members' calls make.
   */
  static final long MAX_ROWS_BYTES =
      Math.min(Depot.MAX_APPEND_BYTES, Runtime.getRuntime().maxMemory() / 16);

  private static final int MAX_KEPT_CHARS = 1 << 10;

  /** Whether the catalog may know more columns of the stream. */
  private enum Columns {
    TO_BE_ASKED_FOR,
    UNCONFIRMED,
    CONFIRMED
  }

  private PlainFactParser plain;
  private Relation stream;
  private ColumnLayout layout;
  private final String depot;
  private final TimeRule times;
  private final CharsetDecoder utf8 = UTF_8.newDecoder();
  private FactBatch.Builder rows = new FactBatch.Builder();
  private final IntArrayList lines = new IntArrayList();

  /** The positions of the facts that name a depot from which they were salvaged, by that name. */
  private final Map<String, IntArrayList> salvaged = new HashMap<>();

  private final BodyPieces partial = new BodyPieces();
  private CharBuffer kept = CharBuffer.allocate(0);
  private @Nullable FactParser parser;
  private int line;

  // Kept until the end, so that a body that is also too large is refused for that.
  private final BadLines bad = new BadLines();

  private Columns columns = Columns.TO_BE_ASKED_FOR;
  private boolean isPartialTooLong;

  /**
   * The body from the first line with an unknown column on. The schema may have gained that column
   * a moment ago, and then this is parsed after all.
   */
  private @Nullable BodyPieces unparsed;

  /** For a stream with no defaults, under a manual clock. */
  FactLines(Relation stream, String depot) {
    this(stream, Schema.EMPTY.layout(stream), depot, TimeRule.MILLISECONDS);
  }

  FactLines(Relation stream, ColumnLayout layout, String depot, TimeRule times) {
    this.times = times;
    plain = new PlainFactParser(stream, layout, depot, times);
    this.layout = layout;
    this.stream = stream;
    this.depot = depot;
  }

  void accept(byte[] piece) {
    int start = 0;
    while (isParsing()) {
      // Most lines are plain and within one piece. Those are read in one pass.
      int limit = Math.min(piece.length, start + MAX_LINE_BYTES);
      int end =
          partial.size() == 0 && !stream.isReference()
              ? plain.parse(piece, start, limit)
              : PlainFactParser.NOT_PLAIN;
      if (end != PlainFactParser.NOT_PLAIN && end < limit && piece[end] == '\n') {
        if (bad.isEmpty()) {
          plain.addTo(rows, piece);
          lines.add(line);
          requireRoom();
        }
        line++;
      } else {
        end = endOfLine(piece, start);
        if (end == piece.length) {
          break;
        }
        endLine(piece, start, end);
      }
      start = end + 1;
    }
    if (isParsing()) {
      keep(piece, start);
    } else if (unparsed != null) {
      unparsed.add(piece, start, piece.length - start);
    }
  }

  private boolean isParsing() {
    return unparsed == null && !bad.isFull();
  }

  /** Has lines with unknown columns refused at once, for a sender that will send them apart. */
  void askForNoColumns() {
    columns = Columns.UNCONFIRMED;
  }

  /** At the end of the body: whether only a column that the schema lacks has stopped it. */
  boolean lacksColumn() {
    endBody();
    return unparsed != null;
  }

  /**
   * Takes a later revision of the stream, and returns the rest of the body, to be given to it
   * again. The rows so far stay right, since a revision only adds columns that have defaults.
   */
  List<byte[]> resume(Relation grown, ColumnLayout grownLayout) {
    List<byte[]> rest = requireNonNull(unparsed).take();
    stream = grown;
    layout = grownLayout;
    plain = new PlainFactParser(stream, layout, depot, times);
    parser = null;
    unparsed = null;
    return rest;
  }

  private void endBody() {
    if (isParsing() && partial.size() > 0) {
      endLine(ByteBuffer.wrap(partial.takeJoined()));
    }
  }

  /** How many facts it holds so far. */
  int count() {
    return rows.size();
  }

  /** How many bytes those facts take. */
  int bytes() {
    return rows.bytes();
  }

  /** Keeps the start of a line that the next piece will go on with. */
  private void keep(byte[] piece, int start) {
    ByteBuffer text = trim(ByteBuffer.wrap(piece, start, piece.length - start));
    if (partial.size() > MAX_LINE_BYTES) {
      isPartialTooLong |= text.hasRemaining();
    } else if (partial.size() > 0) {
      partial.add(piece, start, piece.length - start);
    } else {
      partial.add(piece, text.position(), piece.length - text.position());
    }
  }

  private Problem tooLong() {
    return FactParser.malformed(line, "is longer than " + MAX_LINE_BYTES + " bytes");
  }

  /** All the facts, or else it throws a {@link Problem} that names the bad lines. */
  List<byte[]> finish() {
    if (lacksColumn()) {
      columns = Columns.CONFIRMED;
      resume(stream, layout).forEach(this::accept);
      endBody();
    }
    if (!bad.isEmpty()) {
      throw bad.problem();
    }
    return rows.build();
  }

  /** The lines that these facts were on. Blank lines count, as they do in the sender's file. */
  List<Integer> linesOf(List<Integer> positions) {
    return positions.stream().map(lines::getInt).toList();
  }

  /** The positions of the facts that were salvaged from such a depot. */
  List<Integer> salvagedFrom(Predicate<String> depots) {
    return salvaged.entrySet().stream()
        .filter(from -> depots.test(from.getKey()))
        .flatMap(from -> from.getValue().stream())
        .sorted()
        .toList();
  }

  private static int endOfLine(byte[] piece, int start) {
    int end = start;
    while (end < piece.length && piece[end] != '\n') {
      end++;
    }
    return end;
  }

  private FactParser parser() {
    if (parser == null) {
      parser = new FactParser(stream, layout, depot, times);
    }
    return parser;
  }

  private void endLine(byte[] piece, int start, int end) {
    if (partial.size() == 0) {
      endLine(ByteBuffer.wrap(piece, start, end - start));
    } else {
      endLine(ByteBuffer.wrap(partial.add(piece, start, end - start).takeJoined()));
    }
  }

  private void endLine(ByteBuffer bytes) {
    int from = bytes.position();
    int length = bytes.remaining();
    try {
      if (trim(bytes).hasRemaining()) {
        if (isPartialTooLong || bytes.remaining() > MAX_LINE_BYTES) {
          throw tooLong();
        }
        if (!stream.isReference()
            && plain.parse(bytes.array(), bytes.position(), bytes.limit()) == bytes.limit()) {
          plain.addTo(rows, bytes.array());
        } else {
          rows.add(parser().parse(decode(bytes), line));
          if (parser().salvagedFrom() instanceof String site) {
            salvaged.computeIfAbsent(site, _ -> new IntArrayList()).add(lines.size());
          }
        }
        lines.add(line);
      }
      line++;
    } catch (Problem problem) {
      if (parser == null || !parser.metUnknownColumnIn(line) || columns == Columns.CONFIRMED) {
        bad.add(line++, problem);
      } else if (columns == Columns.UNCONFIRMED || !bad.isEmpty()) {
        bad.addUnconfirmed(line++, problem);
      } else {
        unparsed = new BodyPieces().add(bytes.array(), from, length).add(new byte[] {'\n'}, 0, 1);
      }
    }
    isPartialTooLong = false;
    if (!bad.isEmpty() && rows.size() > 0) {
      rows = new FactBatch.Builder();
      lines.clear();
      salvaged.clear();
    }
    // It keeps copies of the line's values.
    parser = length > MAX_KEPT_CHARS ? null : parser;
    requireRoom();
  }

  /** After each line, since defaults may make a row thousands of times as long as its line. */
  private void requireRoom() {
    if (rows.bytes() > MAX_ROWS_BYTES) {
      throw new Problem(
          413,
          "With their defaults, the facts of one request may take %d bytes here. Nothing was stored. Send fewer at a time."
              .formatted(MAX_ROWS_BYTES));
    }
  }

  private static ByteBuffer trim(ByteBuffer bytes) {
    while (bytes.hasRemaining() && isBlank(bytes.get(bytes.position()))) {
      bytes.get();
    }
    while (bytes.hasRemaining() && isBlank(bytes.get(bytes.limit() - 1))) {
      bytes.limit(bytes.limit() - 1);
    }
    return bytes;
  }

  private static boolean isBlank(byte next) {
    return next == ' ' || next == '\t' || next == '\r';
  }

  // Decoded here because Jackson lets overlong forms pass, and guesses at other encodings.
  private CharBuffer decode(ByteBuffer bytes) {
    CharBuffer text =
        kept.capacity() < bytes.remaining() ? CharBuffer.allocate(bytes.remaining()) : kept;
    // No budget counts it, so only a short one is kept for the next line.
    kept = text.capacity() <= MAX_KEPT_CHARS ? text : kept;
    if (utf8.reset().decode(bytes, text.clear(), true).isError()) {
      throw FactParser.malformed(line, "is not valid UTF-8");
    }
    return text.flip();
  }
}
