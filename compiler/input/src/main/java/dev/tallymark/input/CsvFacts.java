package dev.tallymark.input;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Facts in delimited text, whose first row is a header. */
final class CsvFacts implements RowReader {
  private final Cells cells;
  private final @Nullable Header header;

  CsvFacts(RowText text, Fields fields, ValueParser values, Optional<Character> given)
      throws IOException {
    String first = text.firstLine();
    char delimiter =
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
    return row == null || header == null ? null : header.read(row, cells.line());
  }
}
