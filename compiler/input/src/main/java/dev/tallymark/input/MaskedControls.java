package dev.tallymark.input;

import java.io.IOException;
import java.io.Reader;

/**
 * Keeps the CSV parser from dropping the control characters that Java counts as spaces. Scanners
 * send some as part of a barcode, such as the group separator of GS1. They pass the parser as the
 * code points that Unicode reserves for a program's own use.
 */
final class MaskedControls extends Reader {
  private static final String CONTROLS = "\u000B\f\u001C\u001D\u001E\u001F";
  private static final char FIRST_MASK = '\uFDD0';

  private final RowText text;
  private final char delimiter;
  private boolean hasMasked;

  MaskedControls(RowText text, char delimiter) {
    this.text = text;
    this.delimiter = delimiter;
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    int count = text.read(into, offset, length);
    for (int i = offset; i < offset + count; i++) {
      char one = into[i];
      if (one < ' ' && one != delimiter && CONTROLS.indexOf(one) >= 0) {
        into[i] = (char) (FIRST_MASK + CONTROLS.indexOf(one));
        hasMasked = true;
      } else if (one >= FIRST_MASK && one < FIRST_MASK + CONTROLS.length()) {
        throw text.refusal("or a later one has U+%X, which is no character".formatted((int) one));
      }
    }
    return count;
  }

  void unmask(String[] cells) {
    for (int cell = 0; hasMasked && cell < cells.length; cell++) {
      for (int i = 0; i < CONTROLS.length(); i++) {
        cells[cell] = cells[cell].replace((char) (FIRST_MASK + i), CONTROLS.charAt(i));
      }
    }
  }

  @Override
  public void close() {
    text.close();
  }
}
