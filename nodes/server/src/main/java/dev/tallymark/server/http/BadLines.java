package dev.tallymark.server.http;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The refused lines of one request, so that its sender needs only one more call for the others. */
final class BadLines {
  private static final int MAX_LINES = 10_000;
  private static final int MAX_REASON_CHARS = 64 << 10;

  private final Map<String, List<Integer>> byReason = new LinkedHashMap<>();
  private final List<Integer> unconfirmed = new ArrayList<>();
  private @Nullable Problem first;
  private int lines;
  private int reasonChars;

  void add(int line, Problem problem) {
    count(problem);
    String reason = FactParser.reasonOf(problem);
    reasonChars += byReason.containsKey(reason) ? 0 : reason.length();
    byReason.computeIfAbsent(reason, _ -> new ArrayList<>()).add(line);
  }

  /** The line has a column that this node does not know, and has not asked the catalog about. */
  void addUnconfirmed(int line, Problem problem) {
    count(problem);
    unconfirmed.add(line);
  }

  private void count(Problem problem) {
    lines++;
    first = first == null ? problem : first;
  }

  boolean isEmpty() {
    return lines == 0;
  }

  boolean isFull() {
    return lines >= MAX_LINES || reasonChars >= MAX_REASON_CHARS;
  }

  /** That of the first line, with the lists of all. */
  Problem problem() {
    return requireNonNull(first).with("refused", byReason).with("unconfirmed", unconfirmed);
  }
}
