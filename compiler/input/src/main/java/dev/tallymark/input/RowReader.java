package dev.tallymark.input;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads rows from delimited text or from JSON. The caller closes the bytes that it gave. */
public interface RowReader {
  /**
   * The next row, or null at the end. It does not wait for a pipe's following row.
   *
   * @throws BadInput if the input is wrong or ambiguous
   */
  @Nullable Row next() throws IOException;

  /** Whether there is nothing but white space, not even a header. */
  static boolean isBlank(InputStream bytes) throws IOException {
    return new RowText(TextInput.decode(bytes)).firstLine().isBlank();
  }

  /**
   * Facts of a stream: JSON objects, an array of them, or CSV with a header.
   *
   * @param delimiter of CSV, unless the header is to show it
   */
  static RowReader ofFacts(
      InputStream bytes, Fields fields, Optional<Character> delimiter, TimeRule times)
      throws IOException {
    var text = new RowText(TextInput.decode(bytes));
    var values = new ValueParser(ValueParser.Target.FACT, times);
    return text.startsWithAnyOf("{[")
        ? new JsonRows(text, fields, values)
        : new CsvFacts(text, fields, values, delimiter);
  }

  /**
   * All rows of a reference, in the same forms. Some faults show only at the end, so no row may be
   * used before that.
   */
  static RowReader ofSnapshot(InputStream bytes, Fields fields, TimeRule times) throws IOException {
    RowReader rows = ofFacts(bytes, fields, Optional.empty(), times);
    return rows instanceof CsvFacts csv ? csv.asSnapshot() : rows;
  }

  /**
   * Rows of a table, in the same forms, but a header is optional. Some faults show only at the end,
   * so no row may be used before that.
   *
   * @param columns in the order that rows have where there is no header
   */
  static RowReader ofTable(InputStream bytes, List<Field> columns, TableReading reading)
      throws IOException {
    var text = new RowText(TextInput.decode(bytes));
    var fields = new Fields(columns);
    var values = new ValueParser(ValueParser.Target.TABLE, reading.times());
    return JsonRows.beginsWithAnObject(text.opening())
        ? new JsonRows(text, fields, values)
        : new CsvTable(text, fields, reading, values);
  }
}
