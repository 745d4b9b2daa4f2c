package dev.tallymark.bench.run;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The depots that one of several clients loads, written like {@code 3/24} and counted from 0. The
 * hub has a tenth of the facts, so it has the first client to itself.
 */
public record Part(int index, int count) {
  public static final Part WHOLE = new Part(0, 1);

  private static final Pattern FORM = Pattern.compile("(\\d{1,4})/(\\d{1,4})");

  public static Part parse(String text, int depots) {
    Matcher parts = FORM.matcher(text);
    if (parts.matches()) {
      var part = new Part(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
      // So that none has only idle depots.
      if (part.index < part.count && part.count <= (depots + 1) / 2) {
        return part;
      }
    }
    throw new IllegalArgumentException(
        "a part is written like 3/24, from 0, with at most half as many parts as depots");
  }

  /** The first {@code count} depots are each the first of a part. */
  <T> List<T> of(List<T> depots) {
    return IntStream.range(0, depots.size())
        .filter(depot -> index == (depot == 0 || count == 1 ? 0 : 1 + (depot - 1) % (count - 1)))
        .mapToObj(depots::get)
        .toList();
  }
}
