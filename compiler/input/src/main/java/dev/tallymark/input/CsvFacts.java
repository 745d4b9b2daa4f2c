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
  private final boolean delimiterIsKnown;
  private final Cells cells;
  private final @Nullable Header header;
  private String[] last = {};
  private long lastLine;

  CsvFacts(RowText text, Fields fields, ValueParser values, Optional<Character> given)
      throws IOException {
    String first = text.firstLine();
    delimiter =
        given.or(() -> Cells.declaredDelimiter(first)).orElseGet(() -> delimiterOf(first, fields));
    delimiterIsKnown = given.isPresent() || Cells.declaredDelimiter(first).isPresent();
    cells = new Cells(text, delimiter);
    String[] names = cells.next();
    ValueParser parser = given.isPresent() ? values : values.inTextDelimitedBy(delimiter);
    header = names == null ? null : new Header(names, cells.line(), fields, parser);
  }

  /** One column shows none, and is read as CSV. */
  private static char delimiterOf(String header, Fields fields) {
    char best = Cells.delimitersWithMost(name -> fields.find(name) >= 0, header).getFirst();
    return Cells.count(_ -> true, header, best) == 1
            && Cells.count(name -> fields.find(name) >= 0, header, best) == 1
        ? ','
        : best;
  }

  @Override
  public @Nullable Row next() throws IOException {
    return next(false);
  }

  /** With no clock, only their widths tell lines that are rows from those of one value. */
  private @Nullable Row next(boolean hasNoClock) throws IOException {
    String[] row = cells.next();
    if (row == null || header == null) {
      return null;
    }
    if (row.length == 1
        && header.width() == 1
        && !delimiterIsKnown
        && row[0].chars().anyMatch(it -> ";|\t".indexOf(it) >= 0)) {
      throw new BadInput(
          cells.line(),
          "has a delimiter beside its one value. Delete it. If it is part of the value, give the file as JSON");
    }
    if (hasLineBreak(row) && hasLinesLikeRows(header.width(), row, hasNoClock)) {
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
      Row row = next(true);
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

  /** Whether its lines would be rows, if no quote reached over a line's end. */
  private boolean hasLinesLikeRows(int width, String[] row, boolean hasNoClock) {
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
    lines.removeIf(line -> width > 1 && line.equals(List.of("")));
    if (hasNoClock
        && lines.size() > 1
        && lines.stream().allMatch(line -> line.size() == row.length)) {
      return true;
    }
    return lines.stream()
            .filter(line -> line.size() >= width)
            .filter(line -> line.stream().map(String::strip).anyMatch(ValueParser::mayBeTime))
            .count()
        > 1;
  }
}
