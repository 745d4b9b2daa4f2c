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
  private static final Pattern RULER = Pattern.compile("(?=.*(?:---|===))[-=+:|\\s]++");
  private static final Pattern JSON_ARRAY = Pattern.compile("\\[[\\[\\s]*+(?:\".*)?");
  private static final Pattern NO_TABLE =
      Pattern.compile("null|undefined|\\{\\s*+}?|<[!?a-zA-Z].*[>\"]");
  private static final Pattern SECOND_DELIMITER = Pattern.compile("[,;|](?:\\t|$)|\\t[,;|]");
  private static final Pattern BETWEEN_WORDS = Pattern.compile("\\P{L}++|(?<=\\p{Ll})(?=\\p{Lu})");

  private final Fields fields;
  private final int required;
  private final HeaderHint hint;
  private final char delimiter;
  private final boolean delimiterIsDeclared;
  private final boolean isBlank;
  private final Cells cells;
  private final ValueParser values;
  private final ValueParser valuesWithNoHeader;
  private @Nullable Header header;
  private long rows;
  private long firstLine;
  private String[] last = {};
  private long lastLine;

  /** Whether the first row has only its first value, and no later row is like it. */
  private boolean firstRowStandsOut;

  private boolean firstRowMayBeHeader;

  CsvTable(RowText text, Fields fields, TableReading reading, ValueParser values)
      throws IOException {
    hint = reading.header();
    this.fields = fields;
    required =
        (int) IntStream.range(0, fields.size()).filter(i -> !fields.get(i).hasDefault()).count();
    isBlank = text.opening().isBlank();
    delimiterIsDeclared = Cells.declaredDelimiter(text.firstLine()).isPresent();
    delimiter = delimiterOf(text);
    cells = new Cells(text, delimiter);
    this.values = values.inTextDelimitedBy(delimiter);
    boolean hasTabs = delimiter == '\t' || fields.size() == 1;
    valuesWithNoHeader = reading.isFactsFile() && hasTabs ? values.inMilliseconds() : this.values;
  }

  /**
   * A tab, unless a header shows another, or the rows cannot be whole without another. One column
   * shows none, and is read as CSV unless it is in Soufflé's form.
   */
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
      return Cells.count(_ -> true, first, ofHeader) == 1 ? ',' : ofHeader;
    }
    if (fields.size() == 1 && !hint.allowsSoufflesForm()) {
      return ',';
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
      if (firstLine == 0 && !isBlank) {
        throw new BadInput(1, "has neither a header nor a value, as after an export that failed");
      }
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
    if (header != null && isOnlyNames(row)) {
      throw new BadInput(cells.line(), "repeats the header");
    }
    Row read = header == null ? readByPosition(row, cells.line()) : header.read(row, cells.line());
    if (hasSecondDelimiter(row)) {
      throw new BadInput(
          cells.line(),
          "has a second delimiter beside a value. Delete it. If it is part of the value, give the table as JSON");
    }
    rows++;
    last = row;
    lastLine = cells.line();
    return read;
  }

  private boolean hasSecondDelimiter(String[] row) {
    if (delimiterIsDeclared) {
      return false;
    }
    if (row.length == 1 && !isSouffles()) {
      return row[0].contains(";") || row[0].contains("|");
    }
    return (delimiter == '\t' || (header == null && rows == 0))
        && SECOND_DELIMITER.matcher(String.join("\t", row)).find();
  }

  private boolean isSouffles() {
    return header == null && hint.allowsSoufflesForm() && delimiter == '\t';
  }

  private boolean isName(String cell) {
    return fields.find(cell) >= 0;
  }

  private boolean isHeader(String[] row) {
    return Arrays.stream(row).anyMatch(this::isName) && Header.lacking(row, fields).isEmpty();
  }

  private boolean isOnlyNames(String[] row) {
    return Arrays.stream(row).allMatch(cell -> cell.isEmpty() || isName(cell)) && isHeader(row);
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
          read[column] = valuesWithNoHeader.ofCell(row[cell++], fields.get(column), line);
        } catch (BadInput e) {
          throw rows > 0
              ? e
              : e.withAdvice(
                  "If it is a title, delete it. A header must name " + fields.names(_ -> true));
        }
      }
    }
    if (rows == 0) {
      firstRowMayBeHeader =
          hint != HeaderHint.ABSENT
              && Arrays.stream(read).noneMatch(Number.class::isInstance)
              && (!isSouffles() || mentionsAColumn(row) || mayBePlainWords(row));
    } else if (firstRowMayBeHeader
        && isSouffles()
        && rows == 1
        && mentionsAColumn(row)
        && !mayBePlainWords(row)) {
      firstRowMayBeHeader = false; // as "Depot North" above "Depot South"
    }
    return new Row(line, read);
  }

  /** As a proxy's "Bad Gateway" is. */
  private boolean mayBePlainWords(String[] row) {
    return hint == HeaderHint.BY_DELIMITER && fields.size() > 1 && Cells.filledWidth(row) == 1;
  }

  /** As "Depot code", "Depots" and "depotId" do, and "depot 7" does not. */
  private boolean mentionsAColumn(String[] row) {
    return Arrays.stream(row).flatMapToInt(String::chars).noneMatch(Character::isDigit)
        && Arrays.stream(row)
            .flatMap(BETWEEN_WORDS::splitAsStream)
            .anyMatch(word -> isName(word) || isName(word.replaceFirst("[sS]$", "")));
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
      if (row.length == 1 && NO_TABLE.matcher(joined).matches()) {
        throw new BadInput(
            line, "looks like JSON or HTML, as from an export that failed. " + IF_DATA);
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
    if (rows < MAX_TITLE_ROWS ? isHeader(row) : row.length > 1 && isOnlyNames(row)) {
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
    if (rows > 1) {
      TotalsRow.refuse(last, lastLine);
    }
  }

  private BadInput title() {
    return new BadInput(firstLine, "looks like a title. Delete it. " + IF_DATA);
  }
}
