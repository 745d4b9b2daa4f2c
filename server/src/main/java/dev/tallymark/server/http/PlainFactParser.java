package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Out;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A short cut for the lines that scanners mostly send: ASCII with no escapes, and integers. It
 * refuses nothing. Whatever else it meets, right or wrong, it leaves to {@link FactParser}.
 */
final class PlainFactParser {
  /** So few that they cannot overflow. */
  private static final int MAX_DIGITS = 18;

  private final Column[] columns;
  private final byte[][] names;
  private final byte[] depot;
  private final boolean[] seen;
  private final long[] numbers;
  private final byte[][] symbols;
  private final Out row = new Out();
  private byte[] line = {};
  private int at;
  private int end;

  PlainFactParser(Relation stream, String depot) {
    this.depot = depot.getBytes(UTF_8);
    columns = stream.columns().toArray(Column[]::new);
    names = new byte[columns.length][];
    Arrays.setAll(names, i -> columns[i].name().getBytes(UTF_8));
    seen = new boolean[columns.length];
    numbers = new long[columns.length];
    symbols = new byte[columns.length][];
  }

  /** The same fact as {@link FactParser} would give, or null. */
  byte @Nullable [] parse(byte[] bytes, int from, int to) {
    line = bytes;
    at = from;
    end = to;
    Arrays.fill(seen, false);
    for (int member = 0; member < columns.length; member++) {
      if (!skip(member == 0 ? '{' : ',') || !member(member)) {
        return null;
      }
    }
    return skip('}') && at == end ? encode() : null;
  }

  private boolean member(int usualColumn) {
    int start = string();
    for (int i = 0; start >= 0 && i < columns.length; i++) {
      int column = (usualColumn + i) % columns.length;
      if (!seen[column]
          && Arrays.equals(line, start, at - 1, names[column], 0, names[column].length)) {
        seen[column] = true;
        return skip(':') && value(column);
      }
    }
    return false;
  }

  private boolean value(int column) {
    Type type = columns[column].type();
    Column.Role role = columns[column].role();
    if (type == Type.SYMBOL) {
      int start = string();
      if (start < 0 || at - 1 - start > FactParser.MAX_SYMBOL_BYTES) {
        return false;
      }
      symbols[column] = Arrays.copyOfRange(line, start, at - 1);
      return role != Column.Role.OWNER || Arrays.equals(symbols[column], depot);
    }
    return (type == Type.NUMBER || type == Type.TIME)
        && integer(column)
        && (role != Column.Role.CLOCK || Times.isClock(numbers[column]));
  }

  /** Passes a string, and returns where its content starts, or -1. */
  private int string() {
    if (at == end || line[at] != '"') {
      return -1;
    }
    int start = at + 1;
    for (int i = start; i < end && line[i] >= ' ' && line[i] != '\\'; i++) {
      if (line[i] == '"') {
        at = i + 1;
        return start;
      }
    }
    return -1;
  }

  private boolean integer(int column) {
    boolean negative = at < end && line[at] == '-';
    int start = negative ? ++at : at;
    long value = 0;
    for (; at < end && line[at] >= '0' && line[at] <= '9'; at++) {
      value = 10 * value + (line[at] - '0');
    }
    numbers[column] = negative ? -value : value;
    int digits = at - start;
    return digits == 1 || (digits > 1 && digits <= MAX_DIGITS && line[start] != '0');
  }

  /** Passes a mark and the blanks around it. */
  private boolean skip(char mark) {
    skipBlanks();
    if (at == end || line[at++] != mark) {
      return false;
    }
    skipBlanks();
    return true;
  }

  private void skipBlanks() {
    while (at < end && (line[at] == ' ' || line[at] == '\r')) {
      at++;
    }
  }

  private byte[] encode() {
    row.clear();
    for (int i = 0; i < columns.length; i++) {
      if (columns[i].type() == Type.SYMBOL) {
        Values.writeSymbol(row, symbols[i]);
      } else {
        Values.writeNumber(row, numbers[i]);
      }
    }
    return row.toBytes();
  }
}
