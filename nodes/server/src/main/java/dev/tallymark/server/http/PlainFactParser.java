package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.engine.Values;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A short cut for the lines that scanners mostly send: ASCII with no escapes, and integers. It
 * refuses nothing. Whatever else it meets, right or wrong, it leaves to {@link FactParser}.
 *
 * <p>A scanner writes all its lines alike. So the parser remembers the text between the values of
 * the last line, and while that repeats it only compares it.
 */
final class PlainFactParser {
  /** What the methods that return a place in the line return when they give up. */
  static final int NOT_PLAIN = -1;

  /** So few that they cannot overflow. */
  private static final int MAX_DIGITS = 18;

  private final int columns;
  private final byte[][] names;
  private final Type[] types;
  private final int ownerColumn;
  private final int clockColumn;
  private final byte[] depot;
  private final TimeRule times;

  // The layout of the last line: the text before each value, and the column of that value.
  private final byte[][] separators;
  private final int[] order;
  private final boolean[] given;
  private int members;
  private boolean hasLayout;

  /** For each column that a line may leave out, its encoded default. */
  private final byte[][] defaults;

  private int defaultBytes;

  /** For each column its number, or where its symbol starts. */
  private final long[] values;

  private final int[] symbolLengths;
  private int symbolBytes;
  private byte[] row = {};

  PlainFactParser(Relation stream, ColumnLayout layout, String depot, TimeRule times) {
    this.times = times;
    this.depot = depot.getBytes(UTF_8);
    columns = stream.columns().size();
    names = new byte[columns][];
    types = new Type[columns];
    for (int column = 0; column < columns; column++) {
      names[column] = stream.columns().get(column).name().getBytes(UTF_8);
      types[column] = stream.columns().get(column).type();
    }
    ownerColumn = stream.indexOf(Column.Role.OWNER);
    clockColumn = stream.indexOf(Column.Role.CLOCK);
    separators = new byte[columns][];
    order = new int[columns];
    values = new long[columns];
    symbolLengths = new int[columns];
    given = new boolean[columns];
    defaults = new byte[columns][];
    for (int column : layout.defaults().keySet()) {
      defaults[column] = Values.encode(List.of(layout.defaultOf(column).orElseThrow()));
      defaultBytes += defaults[column].length;
    }
  }

  /**
   * Reads the object that starts at {@code from}, and the blanks after it.
   *
   * @return where it stopped, which is at most {@code to}, or {@link #NOT_PLAIN}
   */
  int parse(byte[] line, int from, int to) {
    int at = hasLayout ? membersAsBefore(line, from, to) : NOT_PLAIN;
    // A line may begin as the last one did, and then give a column that the last one left out.
    if (at == NOT_PLAIN || (members < columns && mark('}', line, at, to) == NOT_PLAIN)) {
      at = membersInAnyLayout(line, from, to);
      hasLayout = at != NOT_PLAIN;
    }
    return at == NOT_PLAIN ? NOT_PLAIN : mark('}', line, at, to);
  }

  /** Adds the fact that it has just parsed. {@link FactParser} would give the same. */
  void addTo(FactBatch.Builder rows, byte[] line) {
    int most = symbolBytes + defaultBytes + Values.MAX_HEAD_BYTES * columns;
    if (row.length < most) {
      row = new byte[2 * most];
    }
    int size = 0;
    for (int column = 0; column < columns; column++) {
      if (!given[column]) {
        System.arraycopy(defaults[column], 0, row, size, defaults[column].length);
        size += defaults[column].length;
        continue;
      }
      size =
          types[column] == Type.SYMBOL
              ? Values.putSymbol(row, size, line, (int) values[column], symbolLengths[column])
              : Values.putNumber(row, size, values[column]);
    }
    rows.add(row, 0, size);
  }

  private int membersAsBefore(byte[] line, int from, int to) {
    symbolBytes = 0;
    int at = from;
    for (int member = 0; member < members && at != NOT_PLAIN; member++) {
      byte[] separator = separators[member];
      if (separator.length > to - at || !startsWith(line, at, separator)) {
        return NOT_PLAIN;
      }
      at = value(order[member], line, at + separator.length, to);
    }
    return at;
  }

  private int membersInAnyLayout(byte[] line, int from, int to) {
    symbolBytes = 0;
    Arrays.fill(given, false);
    int at = from;
    for (members = 0; members < columns && at != NOT_PLAIN; members++) {
      int name = mark(members == 0 ? '{' : ',', line, at, to);
      if (name == NOT_PLAIN) {
        return othersHaveDefaults() ? at : NOT_PLAIN;
      }
      int afterName = string(line, name, to);
      int column = afterName == NOT_PLAIN ? -1 : columnNamed(line, name + 1, afterName - 1);
      int value = column < 0 || given[column] ? NOT_PLAIN : mark(':', line, afterName, to);
      if (value == NOT_PLAIN) {
        return NOT_PLAIN;
      }
      given[column] = true;
      order[members] = column;
      separators[members] = Arrays.copyOfRange(line, at, value);
      at = value(column, line, value, to);
    }
    return at;
  }

  private boolean othersHaveDefaults() {
    return IntStream.range(0, columns)
        .allMatch(column -> given[column] || defaults[column] != null);
  }

  private int columnNamed(byte[] line, int from, int to) {
    for (int column = 0; column < columns; column++) {
      if (names[column].length == to - from && startsWith(line, from, names[column])) {
        return column;
      }
    }
    return -1;
  }

  private int value(int column, byte[] line, int from, int to) {
    Type type = types[column];
    if (type != Type.SYMBOL) {
      int end =
          type == Type.NUMBER || type == Type.TIME ? integer(column, line, from, to) : NOT_PLAIN;
      if (type == Type.TIME && !times.keeps(values[column], column == clockColumn)) {
        return NOT_PLAIN;
      }
      return column != clockColumn || Times.isClock(values[column]) ? end : NOT_PLAIN;
    }
    int end = string(line, from, to);
    int length = end - from - 2;
    if (end == NOT_PLAIN
        || length > FactParser.MAX_SYMBOL_BYTES
        || (column == ownerColumn
            && (length != depot.length || !startsWith(line, from + 1, depot)))) {
      return NOT_PLAIN;
    }
    values[column] = from + 1;
    symbolLengths[column] = length;
    symbolBytes += length;
    return end;
  }

  private int integer(int column, byte[] line, int from, int to) {
    boolean negative = from < to && line[from] == '-';
    int start = negative ? from + 1 : from;
    int at = start;
    long value = 0;
    for (; at < to; at++) {
      int digit = line[at] - '0';
      if (digit < 0 || digit > 9) {
        break;
      }
      value = 10 * value + digit;
    }
    values[column] = negative ? -value : value;
    int digits = at - start;
    boolean plain = digits == 1 || (digits > 1 && digits <= MAX_DIGITS && line[start] != '0');
    return plain ? at : NOT_PLAIN;
  }

  /** Passes a string and its quotes. */
  private static int string(byte[] line, int from, int to) {
    if (from == to || line[from] != '"') {
      return NOT_PLAIN;
    }
    for (int at = from + 1; at < to; at++) {
      byte next = line[at];
      if (next == '"') {
        return at + 1;
      } else if (next < ' ' || next == '\\') {
        break;
      }
    }
    return NOT_PLAIN;
  }

  /** Passes a punctuation mark and the blanks around it. */
  private static int mark(char mark, byte[] line, int from, int to) {
    int at = blanks(line, from, to);
    return at < to && line[at] == mark ? blanks(line, at + 1, to) : NOT_PLAIN;
  }

  private static int blanks(byte[] line, int from, int to) {
    int at = from;
    while (at < to && (line[at] == ' ' || line[at] == '\r')) {
      at++;
    }
    return at;
  }

  // These texts are too short for Arrays.equals to be worth its checks.
  private static boolean startsWith(byte[] line, int from, byte[] text) {
    for (int i = 0; i < text.length; i++) {
      if (line[from + i] != text[i]) {
        return false;
      }
    }
    return true;
  }
}
