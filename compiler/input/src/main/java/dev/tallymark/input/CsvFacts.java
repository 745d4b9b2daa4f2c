package dev.tallymark.input;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Facts in delimited text, whose first row is a header. */
final class CsvFacts implements RowReader {
  private final char delimiter;
  private final Cells cells;
  private final @Nullable Header header;
  private String[] last = {};
  private long lastLine;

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
    if (hasLineBreak(row) && linesLikeRows(header.width(), row) > 1) {
      throw new BadInput(
          cells.line(),
          "opens a quote that a later line closes, and those lines look like rows of their own. Write a quote that is a value as \"\"\"\". If they are one value, give the file as JSON");
    }
    last = row;
    lastLine = cells.line();
    return header.read(row, cells.line());
  }

  /** The same rows, as all that there are. One that is missing would be deleted. */
  RowReader asSnapshot() throws BadInput {
    if (header == null) {
      throw new BadInput(
          1,
          "is empty, as after an export that failed. To delete every key, give a file with only the header");
    }
    return () -> {
      Row row = next();
      if (row == null) {
        TotalsRow.refuse(last, lastLine);
      }
      return row;
    };
  }

  private static boolean hasLineBreak(String... row) {
    for (String cell : row) {
      if (cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0) {
        return true;
      }
    }
    return false;
  }

  /** How many lines would have so many cells and a time, if no quote reached over a line's end. */
  private long linesLikeRows(int width, String[] row) {
    var lines = new ArrayList<List<String>>();
    lines.add(new ArrayList<>());
    for (String cell : row) {
      if (!hasLineBreak(cell)) {
        lines.getLast().add(cell);
        continue;
      }
      for (String part : cell.split("[\r\n]", -1)) {
        lines.getLast().addAll(List.of(part.split(Pattern.quote(String.valueOf(delimiter)), -1)));
        lines.add(new ArrayList<>());
      }
      lines.removeLast();
    }
    return lines.stream()
        .filter(line -> line.size() >= width)
        .filter(line -> line.stream().map(String::strip).anyMatch(ValueParser::mayBeTime))
        .count();
  }
}
