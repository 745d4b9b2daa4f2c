package dev.tallymark.input;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table in delimited text, with or without a header. Where all columns are symbols, no type shows
 * that a header, a title or a total is not data. So a row that may be one is refused.
 */
final class CsvTable implements RowReader {
  private static final int MAX_TITLE_ROWS = 100;
  private static final String IF_DATA =
      "If it is data, put a header with the columns' names above it";
  private static final Pattern TOTALS =
      Pattern.compile("(?i)(?:(?:grand )?totals?|sum):?\\t[-\\d.,\\t]*|\\(\\d+ rows?[ a-z]*\\)");
  private static final Pattern RULER = Pattern.compile("(?=.*(?:---|===))[-=+:|\\s]++");
  private static final Pattern JSON_ARRAY = Pattern.compile("\\[[\\[\\s]*+(?:\".*)?");
  private static final Pattern SECOND_DELIMITER = Pattern.compile("[,;|](?:\\t|$)|\\t[,;|]");
  private static final Pattern BETWEEN_WORDS = Pattern.compile("[\\s_]++|(?<=\\p{Ll})(?=\\p{Lu})");

  private final Fields fields;
  private final int required;
  private final HeaderHint hint;
  private final char delimiter;
  private final Cells cells;
  private final ValueParser values;
  private @Nullable Header header;
  private long rows;
  private long firstLine;
  private String[] last = {};
  private long lastLine;

  /** Whether the first row has only its first value, and no later row is like it. */
  private boolean firstRowStandsOut;

  private boolean firstRowMayBeHeader;

  CsvTable(RowText text, Fields fields, HeaderHint hint, ValueParser values) throws IOException {
    this.hint = hint;
    this.fields = fields;
    required =
        (int) IntStream.range(0, fields.size()).filter(i -> !fields.get(i).hasDefault()).count();
    delimiter = delimiterOf(text);
    cells = new Cells(text, delimiter);
    this.values = values.inTextDelimitedBy(delimiter);
  }

  /** A tab, unless a header shows another, or the rows cannot be whole without another. */
  private char delimiterOf(RowText text) throws IOException {
    String first = text.firstLine();
    long line = Math.max(1, first.lines().count());
    TextInput.requirePlainText(first, line);
    Optional<Character> declared = Cells.declaredDelimiter(first);
    if (declared.isPresent()) {
      return declared.get();
    }
    char ofHeader = Cells.delimitersWithMost(this::isName, first).getFirst();
    if (Cells.count(this::isName, first, ofHeader) >= Math.max(1, required)) {
      return ofHeader;
    }
    if (fields.size() < 2 || text.opening().contains("\t")) {
      return '\t';
    }
    List<Character> best = Cells.delimitersWithMost(_ -> true, first);
    if (best.getFirst() != '\t' && (best.size() > 1 || required < 2)) {
      throw new BadInput(
          line,
          "does not show what its delimiter is. Put tabs between the values, or a header with the columns' names above them");
    }
    return best.getFirst();
  }

  @Override
  public @Nullable Row next() throws IOException {
    String[] row = cells.next();
    if (row != null && firstLine == 0) {
      firstLine = cells.line();
      if (isHeader(row)) {
        header = new Header(row, firstLine, fields, values);
        row = cells.next();
      }
    }
    if (row == null) {
      requireNoTitleOrTotals();
      if (firstRowMayBeHeader) {
        throw new BadInput(
            firstLine,
            "may be a header or a row. A header must name %s. %s, or give `static` the option --no-header (header=absent over HTTP)"
                .formatted(fields.names(_ -> true), IF_DATA));
      }
      return null;
    }
    if (rows == 0 && RULER.matcher(String.join("\t", row)).matches()) {
      throw new BadInput(
          cells.line(), "looks like a ruler. Delete it, or move it down if it is data");
    }
    Row read = header == null ? readByPosition(row, cells.line()) : header.read(row, cells.line());
    rows++;
    last = row;
    lastLine = cells.line();
    return read;
  }

  private boolean isName(String cell) {
    return fields.find(cell) >= 0;
  }

  private boolean isHeader(String[] row) {
    return Arrays.stream(row).anyMatch(this::isName) && Header.lacking(row, fields).isEmpty();
  }

  /** If a row is short, the last columns that have defaults are the ones left out. */
  private Row readByPosition(String[] row, long line) throws BadInput {
    if (fields.size() == 0 && List.of(row).equals(List.of("()"))) {
      return new Row(line, new Object[0]);
    }
    requireData(row, line);
    if (row.length < required || Cells.filledWidth(row) > fields.size()) {
      throw new BadInput(
          line,
          "has %d value%s, and the table has the columns %s, with tabs between them%s"
              .formatted(
                  row.length,
                  row.length == 1 ? "" : "s",
                  fields.names(_ -> true),
                  rows == 0 ? ". If it is a title, delete it" : ""));
    }
    @Nullable Object[] read = new Object[fields.size()];
    int optional = row.length - required;
    for (int column = 0, cell = 0; column < read.length; column++) {
      if (!fields.get(column).hasDefault() || optional-- > 0) {
        try {
          read[column] = values.ofCell(row[cell++], fields.get(column), line);
        } catch (BadInput e) {
          throw rows > 0
              ? e
              : e.withAdvice(
                  "If it is a title, delete it. A header must name " + fields.names(_ -> true));
        }
      }
    }
    boolean isSouffles = hint == HeaderHint.BY_DELIMITER && delimiter == '\t';
    if (rows == 0) {
      firstRowMayBeHeader =
          hint != HeaderHint.ABSENT
              && Arrays.stream(read).noneMatch(Number.class::isInstance)
              && (!isSouffles || mentionsAColumn(row));
    } else if (firstRowMayBeHeader && isSouffles && rows == 1 && mentionsAColumn(row)) {
      firstRowMayBeHeader = false; // as "Depot North" above "Depot South"
    }
    return new Row(line, read);
  }

  /** As "Depot code" and "depotId" do, and "depot 7" does not. */
  private boolean mentionsAColumn(String[] row) {
    return Arrays.stream(row).flatMapToInt(String::chars).noneMatch(Character::isDigit)
        && Arrays.stream(row).flatMap(BETWEEN_WORDS::splitAsStream).anyMatch(this::isName);
  }

  private void requireData(String[] row, long line) throws BadInput {
    boolean hasOneValue = Cells.filledWidth(row) == 1;
    if (rows == 0) {
      firstRowStandsOut = hasOneValue;
      if (row[0].startsWith("```")) {
        throw new BadInput(line, "is a Markdown code fence. Delete it, and the one at the end");
      }
      String joined = String.join("\t", row);
      if (JSON_ARRAY.matcher(joined).matches()) {
        throw new BadInput(
            line, "looks like a JSON array of values. Write an object for each row. " + IF_DATA);
      }
      if (SECOND_DELIMITER.matcher(joined).find()) {
        throw new BadInput(line, "has a second delimiter beside a value. Delete it. " + IF_DATA);
      }
      if (hint != HeaderHint.ABSENT
          && IntStream.range(0, row.length).anyMatch(i -> fields.find(row[i]) == i)) {
        throw new BadInput(
            line,
            "looks like a header, but does not name "
                + Header.lacking(row, fields)
                + ". "
                + IF_DATA);
      }
      return;
    }
    if (rows < MAX_TITLE_ROWS && isHeader(row)) {
      throw new BadInput(
          firstLine, "is above the header, which is on line " + line + ". Delete the title");
    }
    if (rows == 1 && firstRowStandsOut && line > firstLine + 1) {
      throw title();
    }
    firstRowStandsOut &= !hasOneValue;
  }

  private void requireNoTitleOrTotals() throws BadInput {
    if (rows > 1 && firstRowStandsOut && required > 1) {
      throw title();
    }
    if (rows > 1 && TOTALS.matcher(String.join("\t", last)).matches()) {
      throw new BadInput(
          lastLine, "looks like a row of totals. Delete it, or move it up if it is data");
    }
  }

  private BadInput title() {
    return new BadInput(firstLine, "looks like a title. Delete it. " + IF_DATA);
  }
}
