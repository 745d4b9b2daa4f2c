package dev.tallymark.tally.answers;

import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The closes that answers have relied on. Each is a fact about a depot's log, true for good. */
final class EvidenceStore {
  /** Starts the keys of depots that twins have named. No depot has the empty name. */
  private static final byte[] NAMED = Space.EVIDENCE.key().text("").toBytes();

  private final Disk disk;
  private final Schema schema;

  /** A twin may hear of a depot from another's log, before this node's catalog has admitted it. */
  private final SortedSet<String> named = new TreeSet<>();

  EvidenceStore(Disk disk, Schema schema) {
    this.disk = disk;
    this.schema = schema;
    disk.scan(NAMED, Space.after(NAMED), Integer.MAX_VALUE, Integer.MAX_VALUE)
        .forEach(item -> named.add(new In(item.value()).text()));
  }

  void add(Item.Evidence evidence, Batch batch) {
    Mark mark = evidence.mark();
    if (named.add(evidence.depot())) {
      byte[] name = new Out().text(evidence.depot()).toBytes();
      batch.put(new Out().raw(NAMED).raw(name).toBytes(), name);
    }
    batch.put(
        keyOf(evidence.depot(), evidence.stream(), mark.through()),
        new Out().natural(mark.count()).toBytes());
  }

  Tally.Evidence of(SealId seal, Fleet fleet) {
    if (fleet.hasRemoved(seal.program())) {
      return new Tally.Gone();
    }
    if (seal.program() > fleet.version()) {
      return new Tally.NotHereYet();
    }
    // A need has a stream's latest part first, and that one's mark covers the later parts too.
    var marks = new LinkedHashMap<List<Object>, Tally.Witness>();
    for (Need.Part part : seal.need().parts()) {
      if (part.stream() >= schema.streams().size()) {
        return new Tally.NoSuchSeal();
      }
      String stream = schema.streams().get(part.stream()).name();
      for (String depot : depotsOf(part, fleet)) {
        Optional<Mark> mark =
            firstCovering(depot, part).or(() -> birthCovering(fleet.sites().get(depot), part));
        if (mark.isEmpty()) {
          return new Tally.NotHereYet();
        }
        marks.putIfAbsent(List.of(depot, stream), new Tally.Witness(depot, stream, mark.get()));
      }
    }
    return new Tally.Marks(List.copyOf(marks.values()));
  }

  /** "Every depot" is those that had joined by then (I7). */
  private Collection<String> depotsOf(Need.Part part, Fleet fleet) {
    if (part.depots() instanceof Depots.Named(var names)) {
      return names;
    }
    var depots = new TreeSet<>(named);
    for (Site site : fleet.sites().values()) {
      if (site.joinedAt().orElse(Time.FOR_EVER) < part.through()) {
        depots.add(site.depot());
      } else if (site.joinedAt().isPresent()) {
        depots.remove(site.depot());
      }
    }
    return depots;
  }

  private static Optional<Mark> birthCovering(@Nullable Site site, Need.Part part) {
    long joinedAt = site == null ? Time.NEVER : site.joinedAt().orElse(Time.NEVER);
    return joinedAt >= part.through() ? Optional.of(new Mark(joinedAt, 0)) : Optional.empty();
  }

  private Optional<Mark> firstCovering(String depot, Need.Part part) {
    byte[] prefix = prefixOf(depot, part.stream()).toBytes();
    return disk
        .scan(keyOf(depot, part.stream(), part.through()), Space.after(prefix), 1, 1)
        .stream()
        .findFirst()
        .map(
            item ->
                new Mark(
                    ByteBuffer.wrap(item.key()).getLong(prefix.length) ^ Long.MIN_VALUE,
                    new In(item.value()).natural()));
  }

  private static Out prefixOf(String depot, int stream) {
    return Space.EVIDENCE.key().text(depot).natural(stream);
  }

  private static byte[] keyOf(String depot, int stream, long through) {
    return prefixOf(depot, stream).fixed(through ^ Long.MIN_VALUE).toBytes();
  }
}
