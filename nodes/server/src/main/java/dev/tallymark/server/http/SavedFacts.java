package dev.tallymark.server.http;

import dev.tallymark.depot.Entry;
import dev.tallymark.depot.SnapshotClaims;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.ReferenceIndex.Indexed;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import dev.tallymark.server.host.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a depot's facts out of a store that is not running, in the form that a depot takes. */
public record SavedFacts(Store store, Schema schema) {
  /** The founding schema with all that the log has added to it. */
  public Schema newestSchema() {
    return open().streams().known().newest();
  }

  private Log open() {
    return new Log(new ReadOnlyDisk(store), new Streams(schema));
  }

  /** Writes one stream's facts as if another depot had taken them, and says how many they were. */
  public long write(int stream, String successor, Writer out) throws IOException {
    Log log = open();
    long facts = 0;
    for (long position = log.start(); position < log.length(); position++) {
      if (log.base().factsIn(log.read(position), position).orElse(null)
          instanceof Entry.Facts held) {
        facts += write(held, log.streams(), stream, successor, out);
      }
    }
    return facts + writeAll(log.setAside()::forEachStranded, log, stream, successor, out);
  }

  /**
   * Writes a reference as a snapshot, and says how many rows that has.
   *
   * <p>Changes that are dated ahead go to {@code ahead} instead.
   *
   * @param now the time of day, which counts if the office closed by it
   * @param foundedOnWallClock whether it did so before any setting of its own
   */
  public long writeSnapshot(
      int stream, long now, boolean foundedOnWallClock, Writer out, Writer ahead)
      throws IOException {
    Log log = open();
    Relation relation = log.streams().known().newest().streams().get(stream);
    Function<byte[], ReferenceRow> reader = log.streams().referenceRows(stream);
    boolean isByWall =
        log.clockSetting(log.length())
            .map(setting -> setting.allowanceMillis().isPresent())
            .orElse(foundedOnWallClock);
    long closed =
        Math.max(
            Mark.of(log.marks(), stream).through(),
            log.index().references().open().frozenThrough(stream));
    long asOf = Math.max(isByWall ? now : Time.NEVER, ReferenceRow.firstOpen(closed));
    var text = new JsonText(out);
    var later = new JsonText(ahead);
    long rows = 0;
    Optional<ReferenceRow> last = Optional.empty();
    byte[] holding = null;
    for (List<Indexed> page; !(page = log.index().references().page(stream, last)).isEmpty(); ) {
      for (Indexed change : page) {
        ReferenceRow row = reader.apply(change.row());
        if (last.filter(before -> !Arrays.equals(before.key(), row.key())).isPresent()) {
          rows += writeIfAny(holding, relation, text);
          holding = null;
        }
        if (row.clock() > asOf) {
          later.line(relation, change.row(), _ -> true);
        } else {
          holding = row.isDeletion() ? null : change.row();
        }
        last = Optional.of(row);
      }
    }
    rows += writeIfAny(holding, relation, text);
    if (rows == 0) {
      // A file with nothing in it is refused, since a failed export looks the same.
      text.raw(
          IntStream.range(0, relation.columns().size())
              .filter(
                  i ->
                      Reference.isDeclared(relation, i) && i != relation.indexOf(Column.Role.CLOCK))
              .mapToObj(i -> relation.columns().get(i).name())
              .collect(Collectors.joining(",", "", "\n")));
    }
    text.json().flush();
    later.json().flush();
    return rows;
  }

  /** False if the backup was made while a snapshot was being stored, or awaited. */
  public boolean isWhole(String reference) {
    return !SnapshotClaims.anyIn(open(), reference);
  }

  private static int writeIfAny(byte @Nullable [] row, Relation reference, JsonText text) {
    if (row == null) {
      return 0;
    }
    text.line(reference, row, column -> column.role() != Column.Role.CLOCK);
    return 1;
  }

  /** As {@link #write}, the facts that this copy of the log has given up for another's. */
  public long writeSetAside(int stream, String successor, Writer out) throws IOException {
    Log log = open();
    return writeAll(log.setAside()::forEach, log, stream, successor, out);
  }

  private static long writeAll(
      Consumer<Consumer<Entry.Facts>> source, Log log, int stream, String successor, Writer out)
      throws IOException {
    var facts = new LongAdder();
    try {
      source.accept(
          held -> {
            try {
              facts.add(write(held, log.streams(), stream, successor, out));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
    return facts.sum();
  }

  private static long write(
      Entry.Facts held, Streams streams, int stream, String successor, Writer out)
      throws IOException {
    int of = held.stream();
    if (of != stream && of != Streams.companionOf(stream)) {
      return 0;
    }
    Relation relation = streams.known().newest().streams().get(stream);
    var text = new JsonText();
    for (byte[] row : held.rows()) {
      // A fact that was kept as late loses the time at which it was recorded.
      byte[] fact = of == stream ? row : streams.unstamped(of, row);
      var values = new ArrayList<>(Values.decode(fact));
      var owner = (String) values.set(relation.indexOf(Column.Role.OWNER), successor);
      if (owner.equals(successor)) {
        text.line(relation, fact, _ -> true);
      } else {
        text.salvagedLine(relation, Values.encode(values), owner);
      }
    }
    out.write(text.finish());
    return held.rows().size();
  }

  private record ReadOnlyDisk(Store store) implements Disk {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return store.get(key);
    }

    @Override
    public List<Item> scan(byte[] from, byte[] to, int maxItems, int maxBytes) {
      return store.scan(from, to, maxItems, maxBytes);
    }

    @Override
    public void write(Batch batch) {
      throw new UnsupportedOperationException("a backup is only read");
    }

    @Override
    public void sync(Runnable done) {
      throw new UnsupportedOperationException("a backup is only read");
    }
  }
}
