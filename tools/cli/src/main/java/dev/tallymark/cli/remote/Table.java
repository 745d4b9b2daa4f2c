package dev.tallymark.cli.remote;

import dev.tallymark.server.Json;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Columns for people. Numbers are set to the right. */
final class Table {
  private static final Pattern PLAIN_WORD = Pattern.compile("[^\\p{Cc}\\p{Cf}\\p{Z}\"]+");
  private static final Pattern INVISIBLE =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Z}&&[\\x{21}-\\x{FFFF}]]");

  private final List<List<?>> rows = new ArrayList<>();

  /** With no headings it is a list of names and values. */
  Table(String... headings) {
    if (headings.length > 0) {
      rows.add(List.of(headings));
    }
  }

  Table row(Object... cells) {
    rows.add(List.of(cells));
    return this;
  }

  void print(PrintWriter out) {
    int columns = rows.stream().mapToInt(List::size).max().orElse(0);
    int[] widths = new int[columns];
    boolean[] numeric = new boolean[columns];
    for (List<?> row : rows) {
      for (int i = 0; i < row.size(); i++) {
        widths[i] = Math.max(widths[i], text(row.get(i)).length());
        numeric[i] |= row.get(i) instanceof Number;
      }
    }
    for (List<?> row : rows) {
      var line = new StringBuilder();
      for (int i = 0; i < row.size(); i++) {
        String cell = text(row.get(i));
        String padding = " ".repeat(widths[i] - cell.length());
        line.append(numeric[i] ? padding + cell : cell + padding).append("  ");
      }
      out.println(line.toString().stripTrailing());
    }
  }

  private static String text(Object cell) {
    return cell instanceof Number number ? number(number.longValue()) : printable(cell.toString());
  }

  static String number(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  static String count(long number, String noun) {
    return number(number) + " " + noun + (number == 1 ? "" : "s");
  }

  /** A scanned label or a colleague's program must not be able to command the terminal. */
  static String printable(String text) {
    return text.replaceAll("\\p{Cc}", "\uFFFD");
  }

  /** A plain word as it is, and any other text in quotes, so that no two values print alike. */
  static String unambiguous(String value) {
    if (PLAIN_WORD.matcher(value).matches()) {
      return value;
    }
    return INVISIBLE
        .matcher(Json.tree(value).toString())
        .replaceAll(found -> "\\\\u%04X".formatted((int) found.group().charAt(0)));
  }

  static String printableLines(String text) {
    return text.lines()
        .map(line -> printable(line.replace("\t", "    ")))
        .collect(Collectors.joining("\n"));
  }
}
