package dev.tallymark.input;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import org.apache.commons.io.IOUtils;

/**
 * The text under a parser of rows. It shows its beginning without using it up, and keeps one row
 * with an open quote from filling the heap.
 */
final class RowText extends Reader {
  private static final int MAX_ROW_CHARS = 16 << 20;
  private static final int OPENING_CHARS = 64 << 10;

  private final BufferedReader text;
  private long rowLine = 1;
  private long rowChars;

  RowText(BufferedReader text) {
    this.text = text;
  }

  /** Whether the first character that is not white space is one of these. */
  boolean startsWithAnyOf(String characters) throws IOException {
    text.mark(OPENING_CHARS);
    int first = text.read();
    for (int read = 1; read < OPENING_CHARS && Character.isWhitespace(first); read++) {
      first = text.read();
    }
    text.reset();
    return characters.indexOf(first) >= 0;
  }

  /** Through the first line with a letter or a digit. It waits for no more of a pipe than that. */
  String firstLine() throws IOException {
    text.mark(OPENING_CHARS);
    var line = new StringBuilder();
    for (boolean begun = false; line.length() < OPENING_CHARS; ) {
      int next = text.read();
      if (next < 0 || (begun && (next == '\n' || next == '\r'))) {
        break;
      }
      begun |= Character.isLetterOrDigit(next);
      line.append((char) next);
    }
    text.reset();
    return line.toString();
  }

  /** The first pages. Not for a pipe, since it waits for them. */
  String opening() throws IOException {
    text.mark(OPENING_CHARS);
    var opening = new char[OPENING_CHARS];
    int length = IOUtils.read(text, opening);
    text.reset();
    return new String(opening, 0, length);
  }

  BadInput refusal(String reason) {
    return new BadInput(rowLine, reason);
  }

  void beginRow(long line) {
    rowLine = line;
    rowChars = 0;
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    if (rowChars > MAX_ROW_CHARS) {
      throw refusal("begins a row of over 16 MiB. A quote may not be closed");
    }
    int count = text.read(into, offset, length);
    rowChars += Math.max(0, count);
    return count;
  }

  @Override
  public void close() {
    // The bytes belong to the caller.
  }
}
