package dev.tallymark.simulator;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** One reference of symbols, as the manual describes it. It shares no code with the office. */
final class ReferenceModel {
  static final long BEGINNING = -(1L << 53);

  /** With no tier it is a deletion. {@code written} is the timestamp of a source's record, or 0. */
  record Line(String key, Optional<Long> at, Optional<String> tier, long written) {}

  /** {@code date} decides against a source's later line. */
  private record Row(Optional<String> tier, long date, boolean isDated) {}

  private final Map<String, NavigableMap<Long, Row>> keys = new TreeMap<>();
  private final Set<List<Object>> taken = new HashSet<>();
  private long firstOpen = BEGINNING;

  long firstOpen() {
    return firstOpen;
  }

  void close(long through) {
    firstOpen = Math.max(firstOpen, through + 1);
  }

  void snapshot(Map<String, String> rows) {
    rows.keySet().forEach(this::rowsOf);
    for (String key : keys.keySet()) {
      Optional<String> wanted = Optional.ofNullable(rows.get(key));
      if (!wanted.equals(tierAt(key, firstOpen + 1)) || rowsOf(key).higherKey(firstOpen) != null) {
        replace(key, firstOpen, new Row(wanted, firstOpen, false));
      }
    }
    close(BEGINNING);
  }

  /** Returns whether the office takes them. A request has no dated line of a key twice. */
  boolean post(String request, List<Line> lines) {
    List<Line> fresh =
        lines.stream().filter(line -> !taken.contains(List.of(request, line))).toList();
    if (fresh.stream().anyMatch(this::isRefused)) {
      return false;
    }
    for (Line line : fresh) {
      taken.add(List.of(request, line));
      line.at.ifPresentOrElse(
          at -> rowsOf(line.key).putIfAbsent(at, new Row(line.tier, at, true)),
          () -> replace(line.key, firstOpen, new Row(line.tier, firstOpen, false)));
    }
    return true;
  }

  private boolean isRefused(Line line) {
    return line.at.isPresent()
        && (rowsOf(line.key).get(line.at.get()) instanceof Row held
            ? !held.tier.equals(line.tier)
            : line.at.get() < firstOpen);
  }

  void fromSource(Line line) {
    NavigableMap<Long, Row> rows = rowsOf(line.key);
    if (line.at.isEmpty()) {
      boolean isDated = line.written > 0 && !rows.isEmpty() && rows.lastEntry().getValue().isDated;
      replace(
          line.key,
          isDated ? Math.max(line.written, firstOpen) : firstOpen,
          new Row(line.tier, Long.MIN_VALUE, isDated));
      return;
    }
    long at = line.at.get();
    Map.Entry<Long, Row> last = rows.lastEntry();
    boolean saysNothingNew = last != null && last.getValue().equals(new Row(line.tier, at, true));
    if (at < firstOpen
        && (saysNothingNew
            || rows.headMap(firstOpen, true).values().stream().anyMatch(row -> row.date > at))) {
      return;
    }
    long time = Math.max(at, firstOpen);
    rows.tailMap(time, true).values().removeIf(row -> row.date <= at);
    rows.put(time, new Row(line.tier, at, true));
  }

  Optional<String> tierAt(String key, long time) {
    return Optional.ofNullable(rowsOf(key).lowerEntry(time)).flatMap(row -> row.getValue().tier);
  }

  /** What a read as of a time finds. */
  Map<String, String> asOf(long time) {
    var rows = new TreeMap<String, String>();
    keys.keySet().forEach(key -> tierAt(key, time).ifPresent(tier -> rows.put(key, tier)));
    return rows;
  }

  private void replace(String key, long time, Row row) {
    rowsOf(key).tailMap(time, true).clear();
    rowsOf(key).put(time, row);
  }

  private NavigableMap<Long, Row> rowsOf(String key) {
    return keys.computeIfAbsent(key, _ -> new TreeMap<>());
  }
}
