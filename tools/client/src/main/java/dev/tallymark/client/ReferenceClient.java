package dev.tallymark.client;

import java.io.IOException;
import java.util.List;

/**
 * Changes one reference, at the office. Rows are JSON objects, each on one line. Threads may share
 * it.
 */
public final class ReferenceClient {
  /** The earliest clock. A close through it says that the first snapshot is whole. */
  public static final long BEGINNING = -(1L << 53);

  /** All the rows of a snapshot. They are read again if the office's owner changes meanwhile. */
  @FunctionalInterface
  public interface Rows {
    void forEach(Sink sink) throws IOException, InterruptedException;
  }

  @FunctionalInterface
  public interface Sink {
    void take(String row) throws IOException, InterruptedException;
  }

  /**
   * How many keys a snapshot has added, changed, deleted and left as they were.
   *
   * @param superseded how many rows, whose times were not closed yet, it has taken the place of
   */
  public record Difference(
      long added, long changed, long deleted, long unchanged, long superseded) {}

  /** Nothing was stored, because of one row. */
  public static final class BadRow extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final long number;

    BadRow(long number, String reason) {
      super(reason);
      this.number = number;
    }

    /** How many rows came before it. */
    public long number() {
      return number;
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
   * close, in the place of its key's rows that are not closed yet. One with {@code "_deleted":
   * true} deletes its key.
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
   * Makes these the only rows, all at one time. The office checks them all, and stores just what
   * differs.
   *
   * @throws Refused with 409, if a later snapshot has begun meanwhile
   */
  public Difference snapshot(Rows rows) throws IOException, InterruptedException {
    return office.snapshotOf(name).send(rows);
  }
}
