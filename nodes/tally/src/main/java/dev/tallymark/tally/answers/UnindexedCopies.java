package dev.tallymark.tally.answers;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Optional;

/**
 * The parts of one log that were copied from another's, and whose identities are not on the disk
 * yet. They are indexed from the newest back. A row that is later than all the rest is none of
 * them, so the log can take new answers long before that has ended.
 */
final class UnindexedCopies {
  /**
   * The answers between two positions.
   *
   * @param latest no row of this or an earlier part has a later {@linkplain Sightings#dateOf date}
   */
  record Part(long from, long to, long latest) {}

  private final Disk disk;
  private final byte[] prefix;
  private Optional<Part> newest;

  UnindexedCopies(Disk disk, byte[] prefix) {
    this.disk = disk;
    this.prefix = prefix;
    newest = before(Long.MAX_VALUE);
  }

  Optional<Part> newest() {
    return newest;
  }

  boolean mayHave(long date) {
    return newest.isPresent() && date <= newest.get().latest;
  }

  /** It follows all the others. */
  void add(long from, long to, long latest, Batch batch) {
    var part = new Part(from, to, Math.max(latest, newest.map(Part::latest).orElse(Time.NEVER)));
    batch.put(keyOf(from), new Out().natural(from).natural(to).signed(part.latest).toBytes());
    newest = Optional.of(part);
  }

  /** The batch has the identities of the newest part. */
  void removeNewest(Batch batch) {
    long from = newest.orElseThrow().from;
    batch.delete(keyOf(from));
    newest = before(from);
  }

  private Optional<Part> before(long position) {
    return disk.scan(keyOf(position - 1), Space.after(prefix), 1, 1).stream()
        .findFirst()
        .map(item -> new In(item.value()))
        .map(in -> new Part(in.natural(), in.natural(), in.signed()));
  }

  /** The newest comes first. */
  private byte[] keyOf(long position) {
    return new Out().raw(prefix).fixed(Long.MAX_VALUE - position).toBytes();
  }
}
