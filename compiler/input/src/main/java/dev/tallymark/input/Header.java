package dev.tallymark.input;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The row that names the columns of delimited text, by which the rows under it are read. */
final class Header {
  private final String[] names;
  private final Fields fields;
  private final ValueParser values;

  /** For each cell, a column's position, {@code IGNORED}, or {@code UNKNOWN} if it has no name. */
  private final int[] positions;

  Header(String[] names, long line, Fields fields, ValueParser values) throws IOException {
    this.names = names;
    this.fields = fields;
    this.values = values;
    requireEveryColumn(line);
    positions = new int[Cells.filledWidth(names)];
    var named = new BitSet();
    for (int i = 0; i < positions.length; i++) {
      positions[i] = names[i].isEmpty() ? fields.find("") : fields.require(names[i], line);
      if (positions[i] >= 0) {
        if (named.get(positions[i])) {
          throw new BadInput(line, "names `" + fields.get(positions[i]).name() + "` twice");
        }
        named.set(positions[i]);
      }
    }
  }

  /** Comes first, because a line that is no header has values, which no message may show. */
  private void requireEveryColumn(long line) throws BadInput {
    for (String name : names) {
      TextInput.requirePlainText(name, line);
    }
    if (names[0].matches("(?s)(```|//|/\\*).*")) {
      throw new BadInput(line, "is a comment or a Markdown code fence. Delete it");
    }
    String lacking = lacking(names, fields);
    if (!lacking.isEmpty()) {
      throw new BadInput(
          line,
          "must be the header, with no title above it, but does not name "
              + lacking
              + (names.length == 1 ? ". It has no delimiter" : ""));
    }
  }

  /** The columns that a header must name, and these cells do not. */
  static String lacking(String[] cells, Fields fields) {
    var named = new BitSet();
    Arrays.stream(cells).mapToInt(fields::find).filter(at -> at >= 0).forEach(named::set);
    return fields.names(at -> !named.get(at) && !fields.get(at).hasDefault());
  }

  /** The cells of a row, up to the last that has a name. */
  int width() {
    return positions.length;
  }

  Row read(String[] cells, long line) throws BadInput {
    try {
      return parse(cells, line);
    } catch (BadInput e) {
      throw cells[0].matches("(?i)(grand )?totals?:?")
          ? e.withAdvice("If it is a row of totals, delete it")
          : e;
    }
  }

  private Row parse(String[] cells, long line) throws BadInput {
    if (Arrays.equals(cells, names)) {
      throw new BadInput(line, "repeats the header");
    }
    // An empty cell too many may be the last column's, pushed on by a delimiter inside a value.
    boolean mayBeShifted = positions.length > 1 || Cells.filledWidth(cells) > 1;
    if (cells.length != names.length && mayBeShifted) {
      var refusal =
          new BadInput(
              line,
              "has %d field%s, and the header has %d"
                  .formatted(cells.length, cells.length == 1 ? "" : "s", names.length));
      String[] longer = cells.length > names.length ? cells : names;
      throw longer[longer.length - 1].isEmpty()
          ? refusal.withAdvice(
              "Quote a value that holds the delimiter, and see that the header ends in a delimiter if, and only if, all rows do")
          : refusal;
    }
    @Nullable Object[] row = new Object[fields.size()];
    for (int i = 0; i < cells.length; i++) {
      int position = i < positions.length ? positions[i] : Fields.UNKNOWN;
      if (position >= 0) {
        row[position] = values.ofCell(cells[i], fields.get(position), line);
      } else if (position == Fields.UNKNOWN
          && !cells[i].isEmpty()
          && fields.find("") != Fields.IGNORED) {
        throw new BadInput(
            line, "has a value in column " + (i + 1) + ", which has no name in the header");
      }
    }
    return new Row(line, row);
  }
}
