package dev.tallymark.input;

import java.util.regex.Pattern;

/** The last row of an export, which no type tells from data where its label falls in a symbol. */
final class TotalsRow {
  private static final Pattern TOTALS =
      Pattern.compile("(?i)(?:(?:grand )?totals?|sum):?\\t[-\\d.,\\t]*|\\(\\d+ rows?[ a-z]*\\)");

  private TotalsRow() {}

  static void refuse(String[] lastRow, long line) throws BadInput {
    if (TOTALS.matcher(String.join("\t", lastRow).stripLeading()).matches()) {
      throw new BadInput(
          line, "looks like a row of totals. Delete it, or move it up if it is data");
    }
  }
}
