package dev.tallymark.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/**
 * Changes one reference, at the office. Rows are JSON objects, each on one line. Threads may share
 * it.
 */
public final class ReferenceClient {
  /** The earliest clock. A close through it says that the first snapshot is whole. */
  public static final long BEGINNING = -(1L << 53);

  /** All the rows of a snapshot. It is read twice, and must give the same rows both times. */
  @FunctionalInterface
  public interface Rows {
    void forEach(Sink sink) throws IOException, InterruptedException;
  }

  @FunctionalInterface
  public interface Sink {
    void take(String row) throws IOException, InterruptedException;
  }

  /** How many keys a snapshot has added, changed, deleted and left as they were. */
  public record Difference(long added, long changed, long deleted, long unchanged) {}

  /** Nothing was sent, because of the row that was given last. */
  public static final class BadRow extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    BadRow(String reason) {
      super(reason);
    }
  }

  private final DepotClient office;
  private final String name;

  ReferenceClient(DepotClient office, String name) {
    this.office = office;
    this.name = name;
  }

  /**
   * Gives their keys these rows, in order. A row with no clock holds from just after the office's
   * close, and one with {@code "_deleted": true} deletes its key.
   *
   * @throws Refused if a row's time is closed, or its key has another row at that time
   */
  public void change(List<String> rows) throws IOException, InterruptedException {
    office.append(name, rows, DepotClient.Late.KEEP);
  }

  /** Hands over each key's row. If it throws, some may have been left out. */
  public void current(Sink each) throws IOException, InterruptedException {
    office.forEachLine("/v1/facts/" + name + "?current=true", each);
  }

  /**
   * Makes these the only rows, and sends just what differs. The reference is not closed meanwhile,
   * so no answer rests on a part of the snapshot. If this fails midway, its readers wait until
   * another snapshot is whole.
   */
  public Difference snapshot(Rows rows) throws IOException, InterruptedException {
    var prints = new RowPrints(columns());
    rows.forEach(prints::add);
    String claim = claim();
    // They are sent afterwards, since the office ends a listing that is not read for a while.
    var deletions = new ArrayList<String>();
    current(held -> prints.compare(held).ifPresent(deletions::add));
    try (var batches = new SnapshotBatches(this)) {
      for (String deletion : deletions) {
        batches.take(deletion);
      }
      rows.forEach(
          row -> {
            if (prints.takeIfDifferent(row)) {
              batches.take(row);
            }
          });
      batches.finish();
    }
    Difference difference = prints.finish(deletions.size());
    release(claim);
    return difference;
  }

  private JsonNode columns() throws IOException, InterruptedException {
    return office
        .source()
        .confirmedSchema()
        .path("references")
        .valueStream()
        .filter(one -> one.path("name").asString().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("the schema has no reference `" + name + "`"))
        .path("columns");
  }

  /** It takes the place of a snapshot that was broken off. */
  private String claim() throws IOException, InterruptedException {
    String prefix = "snapshot/" + name + "/";
    var claims = new TreeMap<String, String>();
    office.source().claims().keySet().stream()
        .filter(other -> other.startsWith(prefix))
        .forEach(other -> claims.put(other, ""));
    String own = prefix + UUID.randomUUID();
    claims.put(own, name);
    office.source().setClaims(claims);
    return own;
  }

  private void release(String claim) throws IOException, InterruptedException {
    if (!office.source().claims().containsKey(claim)) {
      throw new IOException(
          "another snapshot of `"
              + name
              + "` began meanwhile, and the two may be mixed. Send the right one again");
    }
    office.source().setClaims(Map.of(claim, ""));
    office.inMilliseconds().closeThrough(BEGINNING, name);
  }
}
