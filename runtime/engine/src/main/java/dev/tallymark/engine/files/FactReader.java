package dev.tallymark.engine.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.FactFiles;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Out;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Reads the tuples of one relation from a file, line by line. */
public final class FactReader implements Closeable {
  private static final int SAFE_DIGITS = 18;
  private static final int LONGEST_QUOTE = 40;
  private static final long CLOCK_LIMIT = 1L << 53;

  private final Relation relation;
  private final ColumnLayout layout;

  /** The columns of the current line's fields. */
  private List<Integer> order;

  private final Type[] types;
  private final byte[] delimiter;
  private final Lines lines;
  private final Out out = new Out();
  private final CharsetDecoder utf8 = UTF_8.newDecoder();
  private final int clockColumn;
  private long clock;

  public FactReader(Path file, Relation relation, String delimiter) throws IOException {
    this(file, relation, ColumnLayout.of(relation.columns().size(), Map.of()), delimiter);
  }

  /**
   * Lines have the columns in the schema's written order, and may leave out those with defaults.
   */
  public FactReader(Path file, Relation relation, ColumnLayout layout, String delimiter)
      throws IOException {
    this.layout = layout;
    order = layout.written();
    this.relation = relation;
    this.delimiter = delimiter.getBytes(UTF_8);
    types = relation.columns().stream().map(Column::type).toArray(Type[]::new);
    clockColumn = relation.indexOf(Column.Role.CLOCK);
    lines = open(file, delimiter);
  }

  private static Lines open(Path file, String delimiter) throws IOException {
    if (delimiter.isEmpty()) {
      throw new FactFiles.Malformed(file + ": the delimiter is empty");
    }
    return new Lines(file);
  }

  /** Takes a byte order mark for a part of the first value. */
  public FactReader keepingByteOrderMark() {
    lines.keepByteOrderMark();
    return this;
  }

  public void skipLine() throws IOException {
    lines.next();
  }

  /** Passes over empty lines, unless one could be a tuple. */
  public boolean nextLine() throws IOException {
    boolean mayBeEmpty = types.length == 0 || (types.length == 1 && types[0] == Type.SYMBOL);
    while (lines.next()) {
      if (mayBeEmpty || lines.start() < lines.end()) {
        return true;
      }
    }
    return false;
  }

  /** The line's tuple, in the form of {@link Values}. */
  public byte[] values() throws IOException {
    out.clear();
    chooseOrder();
    int from = lines.start();
    for (int field = 0; field < order.size(); field++) {
      int column = order.get(field);
      int to = fieldEnd(column, from);
      if (types[column] == Type.SYMBOL) {
        requireUtf8(column, from, to);
        Values.writeSymbol(out, lines.buffer(), from, to - from);
      } else {
        long number = number(column, from, to);
        if (column == clockColumn) {
          // Depots refuse such a fact too, and the analyzer relies on there being none.
          if (number < -CLOCK_LIMIT || number > CLOCK_LIMIT) {
            throw lines.problem(from, describe(column) + " is a clock more than 2^53 ms from 1970");
          }
          clock = number;
        }
        Values.writeNumber(out, number);
      }
      from = to + delimiter.length;
    }
    if (from < lines.end() && types.length > 0) {
      throw lines.problem(
          from, "column " + (layout.written().size() + 1) + " is one too many: " + shape());
    }
    return layout.defaults().isEmpty() ? out.toBytes() : withDefaults(out.toBytes());
  }

  private void chooseOrder() throws IOException {
    if (layout.defaults().isEmpty()) {
      return;
    }
    int fields = 0;
    for (int from = lines.start(); from <= lines.end(); fields++) {
      from = fieldEnd(0, from) + delimiter.length;
    }
    if (fields != order.size()) {
      order = layout.columnsFor(fields).orElse(layout.written());
    }
  }

  /** Puts the values of a line in the order of the columns' numbers, and fills the gaps. */
  private byte[] withDefaults(byte[] fields) {
    List<Object> given = Values.decode(fields);
    return Values.encode(
        IntStream.range(0, types.length)
            .mapToObj(
                column ->
                    order.contains(column)
                        ? given.get(order.indexOf(column))
                        : layout.defaultOf(column).orElseThrow())
            .toList());
  }

  /** The clock of the fact that {@link #values} gave last. */
  public long clock() {
    return clock;
  }

  /** Reads nothing of the line but its clock. */
  public long peekClock() throws IOException {
    chooseOrder();
    int from = lines.start();
    for (int field = 0; order.get(field) != clockColumn; field++) {
      from = fieldEnd(order.get(field), from) + delimiter.length;
    }
    return number(clockColumn, from, fieldEnd(clockColumn, from));
  }

  public FactFiles.Malformed problem(String what) {
    return lines.problem(lines.start(), what);
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  private int fieldEnd(int column, int from) throws IOException {
    int end = lines.end();
    if (from > end) {
      throw lines.problem(end, describe(column) + " is missing: " + shape());
    }
    int at = lines.find(delimiter[0], from, end);
    while (delimiter.length > 1 && at < end && !isDelimiter(at, end)) {
      at = lines.find(delimiter[0], at + 1, end);
    }
    return at;
  }

  private boolean isDelimiter(int at, int end) {
    int to = Math.min(end, at + delimiter.length);
    return Arrays.equals(lines.buffer(), at, to, delimiter, 0, delimiter.length);
  }

  /** Two ill-formed symbols would be stored apart, and then print as the same text. */
  private void requireUtf8(int column, int from, int to) throws IOException {
    byte[] text = lines.buffer();
    int bits = 0;
    for (int at = from; at < to; at++) {
      bits |= text[at];
    }
    if (bits >= 0) {
      return;
    }
    try {
      var _ = utf8.decode(ByteBuffer.wrap(text, from, to - from));
    } catch (CharacterCodingException _) {
      throw lines.problem(from, describe(column) + " is not valid UTF-8");
    }
  }

  private long number(int column, int from, int to) throws IOException {
    byte[] text = lines.buffer();
    if (types[column] != Type.FLOAT && from < to && to - from <= SAFE_DIGITS) {
      long value = 0;
      int at = from;
      for (; at < to && text[at] >= '0' && text[at] <= '9'; at++) {
        value = 10 * value + text[at] - '0';
      }
      if (at == to) {
        return value;
      }
    }
    return unusualNumber(column, from, to);
  }

  private long unusualNumber(int column, int from, int to) throws IOException {
    String field = new String(lines.buffer(), from, to - from, UTF_8);
    OptionalLong value = Notation.parse(field, types[column]);
    if (value.isPresent()) {
      return value.getAsLong();
    }
    String found =
        relation.columns().get(column).role() == Column.Role.PRIVATE
            ? ""
            : ", not \"" + shortened(field) + "\"";
    throw lines.problem(
        from, describe(column) + " must be " + Notation.expected(types[column]) + found);
  }

  private static String shortened(String field) {
    int characters = Math.min(field.codePointCount(0, field.length()), LONGEST_QUOTE);
    return field.substring(0, field.offsetByCodePoints(0, characters));
  }

  private String describe(int column) {
    return "column "
        + (order.indexOf(column) + 1)
        + " ("
        + relation.columns().get(column).name()
        + ")";
  }

  private String shape() {
    String separator = new String(delimiter, UTF_8);
    return "%s has %d, separated by %s"
        .formatted(
            relation.name(),
            layout.written().size(),
            separator.equals("\t") ? "tabs" : '"' + separator + '"');
  }
}
