package dev.tallymark.input;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * Splits delimited text into the cells of its rows, and passes over empty rows. Spaces around a
 * cell count only inside quotes.
 */
final class Cells {
  private static final List<Character> DELIMITERS = List.of('\t', ',', ';', '|');

  /** A first line that tells Excel the delimiter. */
  private static final Pattern DECLARATION = Pattern.compile("sep=([\\t,;|])");

  private final RowText text;
  private final MaskedControls masked;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private long line;

  Cells(RowText text, char delimiter) throws IOException {
    this.text = text;
    boolean declared = declaredDelimiter(text.firstLine()).isPresent();
    masked = new MaskedControls(text, delimiter);
    parser = format(delimiter).parse(masked);
    records = parser.iterator();
    if (declared) {
      next();
    }
  }

  static Optional<Character> declaredDelimiter(String firstLine) {
    Matcher declaration = DECLARATION.matcher(firstLine);
    return declaration.matches() ? Optional.of(declaration.group(1).charAt(0)) : Optional.empty();
  }

  /** The usual delimiters that split a line into the most cells of some kind. Never empty. */
  static List<Character> delimitersWithMost(Predicate<String> wanted, String line) {
    long most = DELIMITERS.stream().mapToLong(one -> count(wanted, line, one)).max().orElseThrow();
    return DELIMITERS.stream().filter(one -> count(wanted, line, one) == most).toList();
  }

  /** How many such cells a line has under a delimiter: none, if its quotes do not fit that. */
  static long count(Predicate<String> wanted, String line, char delimiter) {
    try (CSVParser parser = format(delimiter).parse(new StringReader(line.strip()))) {
      return parser.stream().flatMap(CSVRecord::stream).filter(wanted).count();
    } catch (IOException | UncheckedIOException _) {
      return 0;
    }
  }

  /** The next row that has any value, or null at the end. */
  String @Nullable [] next() throws IOException {
    try {
      while (true) {
        line = parser.getCurrentLineNumber() + 1;
        text.beginRow(line);
        if (!records.hasNext()) {
          return null;
        }
        String[] cells = records.next().values();
        masked.unmask(cells);
        if (filledWidth(cells) > 0) {
          return cells;
        }
      }
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new BadInput(line, "has a quote that is not closed, or text after one");
      }
      throw requireNonNull(e.getCause());
    }
  }

  /** Where the last row began. */
  long line() {
    return line;
  }

  /** How many cells there are, without the empty ones at the end. */
  static int filledWidth(String[] cells) {
    int width = cells.length;
    while (width > 0 && cells[width - 1].isEmpty()) {
      width--;
    }
    return width;
  }

  private static CSVFormat format(char delimiter) {
    return CSVFormat.RFC4180
        .builder()
        .setDelimiter(delimiter)
        .setIgnoreSurroundingSpaces(true)
        .get();
  }
}
