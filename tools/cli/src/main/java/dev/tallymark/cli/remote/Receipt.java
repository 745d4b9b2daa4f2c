package dev.tallymark.cli.remote;

import dev.tallymark.server.Json;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What became of the rows of one {@code ingest}. A row is counted only once its depot has replied.
 */
final class Receipt implements AutoCloseable {
  private static final int MAX_LISTED = 1_000;

  /** Why a row is not in its stream. */
  enum Late {
    KEPT("kept as late"),
    TOO_LATE("kept, but too late to count"),
    REFUSED("late, and not stored"),
    EXPIRED("older than the retention, and not stored");

    final String words;

    Late(String words) {
      this.words = words;
    }
  }

  private record LateRow(FactRow row, Late why) {}

  private final Optional<Path> lateFile;
  private final List<LateRow> listed = new ArrayList<>();
  private final long[] late = new long[Late.values().length];
  private final Set<String> depots = new HashSet<>();
  private final long began = System.nanoTime();
  private @Nullable Writer lateRows;
  private String firstRefused = "";
  private long stored;
  private long retries;

  Receipt(Optional<Path> lateFile) {
    this.lateFile = lateFile;
  }

  synchronized void stored(String depot, int rows) {
    depots.add(depot);
    stored += rows;
  }

  synchronized void retried() {
    retries++;
  }

  synchronized void late(FactRow row, Late why) {
    if (late[why.ordinal()]++ == 0 && why == Late.REFUSED) {
      firstRefused = describe(new LateRow(row, why));
    }
    if (listed.size() < MAX_LISTED) {
      listed.add(new LateRow(row, why));
    }
    if (lateFile.isPresent() && why != Late.KEPT) {
      try {
        // It adds to the file, which may be the only copy of an earlier run's rows.
        if (lateRows == null) {
          lateRows =
              Files.newBufferedWriter(
                  lateFile.get(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        }
        lateRows.append(row.fact()).append('\n').flush();
      } catch (IOException e) {
        throw Failure.ofFile(lateFile.get(), e);
      }
    }
  }

  synchronized long count(Late why) {
    return late[why.ordinal()];
  }

  /** Whether every row is stored, and none of them too late. */
  synchronized boolean countsInFull() {
    return count(Late.TOO_LATE) + count(Late.REFUSED) + count(Late.EXPIRED) == 0;
  }

  synchronized String summary() {
    double seconds = (System.nanoTime() - began) / 1e9;
    var text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%s stored at %s in %.1f s",
                Table.count(stored, "row"),
                Table.count(depots.size(), "depot"),
                seconds));
    for (Late why : Late.values()) {
      text.append(count(why) == 0 ? "" : "; " + Table.number(count(why)) + " " + why.words);
    }
    return text.append(retries == 0 ? "" : "; " + Table.count(retries, "call") + " sent again")
        .toString();
  }

  synchronized List<String> firstLate(int most) {
    return inOrder().limit(most).map(Receipt::describe).toList();
  }

  synchronized String firstRefused() {
    return firstRefused;
  }

  private static String describe(LateRow one) {
    return one.row.place() + ": " + one.why.words + " (" + one.row.depot() + ")";
  }

  synchronized ObjectNode asJson() {
    ObjectNode json = Json.object().put("stored", stored).put("retries", retries);
    ObjectNode counts = json.putObject("late");
    Stream.of(Late.values())
        .forEach(why -> counts.put(why.name().toLowerCase(Locale.ROOT), count(why)));
    ArrayNode rows = json.putArray("late_rows");
    inOrder()
        .forEach(
            one ->
                rows.addObject()
                    .put("file", one.row.file())
                    .put("line", one.row.line())
                    .put("depot", one.row.depot())
                    .put("outcome", one.why.name().toLowerCase(Locale.ROOT)));
    return json;
  }

  private Stream<LateRow> inOrder() {
    return listed.stream()
        .sorted(
            Comparator.<LateRow, String>comparing(one -> one.row.file())
                .thenComparingLong(one -> one.row.line()));
  }

  @Override
  public synchronized void close() throws IOException {
    if (lateRows != null) {
      lateRows.close();
    }
  }
}
