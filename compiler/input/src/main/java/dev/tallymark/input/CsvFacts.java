package dev.tallymark.input;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Facts in delimited text, whose first row is a header. */
final class CsvFacts implements RowReader {
  private final char delimiter;
  private final Cells cells;
  private final @Nullable Header header;

  CsvFacts(RowText text, Fields fields, ValueParser values, Optional<Character> given)
      throws IOException {
    String first = text.firstLine();
    delimiter =
        given
            .or(() -> Cells.declaredDelimiter(first))
            .orElseGet(
                () -> Cells.delimitersWithMost(name -> fields.find(name) >= 0, first).getFirst());
    cells = new Cells(text, delimiter);
    String[] names = cells.next();
    ValueParser parser = given.isPresent() ? values : values.inTextDelimitedBy(delimiter);
    header = names == null ? null : new Header(names, cells.line(), fields, parser);
  }

  @Override
  public @Nullable Row next() throws IOException {
    String[] row = cells.next();
    if (row == null || header == null) {
      return null;
    }
    if (linesAsWideAs(header.width(), row) > 1) {
      throw new BadInput(
          cells.line(),
          "opens a quote that a later line closes, and those lines look like rows of their own. Write a quote that is a value as \"\"\"\". If they are one value, give the file as JSON");
    }
    return header.read(row, cells.line());
  }

  /** How many of a row's lines would have so many cells, if no quote reached over a line's end. */
  private int linesAsWideAs(int width, String[] row) {
    int wideLines = 0;
    int cellsInLine = 0;
    for (String cell : row) {
      cellsInLine++;
      if (cell.indexOf('\n') < 0 && cell.indexOf('\r') < 0) {
        continue;
      }
      for (int i = 0; i < cell.length(); i++) {
        char next = cell.charAt(i);
        if (next == delimiter) {
          cellsInLine++;
        } else if (next == '\n' || next == '\r') {
          wideLines += cellsInLine >= width ? 1 : 0;
          cellsInLine = 1;
        }
      }
    }
    return wideLines + (cellsInLine >= width ? 1 : 0);
  }
}
