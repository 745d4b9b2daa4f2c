package dev.tallymark.depot.log;

import dev.tallymark.depot.Entry;
import dev.tallymark.node.DamagedStore;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The entries of a log that damaged stores still have. Their digests say how they fit together. */
public final class LogRemnants {
  private static final int CHUNK_ENTRIES = 4096;
  private static final int STRANDED_ENTRIES = 512;
  private static final long CHUNK_WEIGHT = 1 << 20;

  private final List<DamagedStore> stores;
  private final long name;
  private final Hasher hasher = new Hasher();

  public LogRemnants(List<DamagedStore> stores, long name) {
    this.stores = stores;
    this.name = name;
  }

  /** Where the log in one of the stores ended, if that is certain. */
  public Optional<Point> endIn(DamagedStore store) {
    return store.latest(Log.HEAD).stream()
        .map(In::new)
        .filter(head -> head.fixed() == name)
        .map(In::natural)
        .max(Comparator.naturalOrder())
        .flatMap(length -> pointIn(store, length));
  }

  /** The latest base, for a log whose first entries had expired. */
  public Optional<Base> base() {
    return stores.stream()
        .flatMap(store -> store.readable(Log.BASE).stream())
        .map(bytes -> Base.read(new In(bytes)))
        .filter(base -> base.log() == name)
        .max(Comparator.comparingLong(base -> base.point().position()));
  }

  /** Some entries that follow a point. It stops at a hole, and where two histories go on. */
  public List<Entry> after(Point from, long until) {
    var entries = new ArrayList<Entry>();
    long weight = 0;
    Point at = from;
    while (at.position() < until && weight < CHUNK_WEIGHT && entries.size() < CHUNK_ENTRIES) {
      List<Stored> next = following(at);
      if (next.size() != 1) {
        break;
      }
      entries.add(next.getFirst().entry());
      weight += Entries.weight(entries.getLast());
      at = new Point(at.position() + 1, next.getFirst().digest());
    }
    return entries;
  }

  /**
   * Sets aside the facts of some entries from a position on, whether or not they fit together.
   * Those that the log has are passed over.
   *
   * @return where to go on, if there may be more
   */
  public OptionalLong strand(long from, Log log) {
    var found = new ArrayList<Stored>();
    boolean foundAny = false;
    long at = from;
    for (long weight = 0; weight < CHUNK_WEIGHT && at < from + STRANDED_ENTRIES; at++) {
      for (DamagedStore store : stores) {
        for (byte[] bytes : intactAt(at, store)) {
          Stored stored = Stored.decode(at, bytes);
          if (!log.passesThrough(new Point(at + 1, stored.digest()))) {
            found.add(stored);
          }
          foundAny = true;
          weight += bytes.length;
        }
      }
    }
    if (!found.isEmpty()) {
      log.strand(found, schemas());
    }
    return foundAny ? OptionalLong.of(at) : nextEntryFrom(at);
  }

  /** An entry that has no checksum counts if its digest follows from that of the one before. */
  private List<byte[]> intactAt(long position, DamagedStore store) {
    List<byte[]> checked = store.readable(Log.key(position));
    return checked.isEmpty()
        ? store.unchecked(Log.key(position)).stream()
            .filter(
                bytes ->
                    digestsBefore(position, store)
                        .anyMatch(earlier -> Stored.follows(earlier, bytes, hasher)))
            .toList()
        : checked;
  }

  private static LongStream digestsBefore(long position, DamagedStore store) {
    byte[] key = Log.key(position - 1);
    return Stream.concat(store.readable(key).stream(), store.unchecked(key).stream())
        .flatMapToLong(bytes -> Stored.digestIn(bytes).stream());
  }

  private OptionalLong nextEntryFrom(long position) {
    byte[] end = Log.key(Long.MAX_VALUE / 2);
    for (byte[] from = Log.key(position);
        nextKey(from).orElse(null) instanceof byte[] key
            && Arrays.compareUnsigned(key, end) < 0; ) {
      if (key.length == end.length) {
        return OptionalLong.of(ByteBuffer.wrap(key).getLong(key.length - Long.BYTES));
      }
      from = Arrays.copyOf(key, key.length + 1); // that key is damaged itself
    }
    return OptionalLong.empty();
  }

  private Optional<byte[]> nextKey(byte[] from) {
    return stores.stream()
        .flatMap(store -> store.nextKey(from).stream())
        .min(Arrays::compareUnsigned);
  }

  private List<SchemaChanges> schemas() {
    return stores.stream()
        .flatMap(store -> store.readable(SchemaRecord.KEY).stream())
        .map(bytes -> SchemaChanges.read(new In(bytes)))
        .toList();
  }

  private List<Stored> following(Point point) {
    var byDigest = new HashMap<Long, Stored>();
    for (DamagedStore store : stores) {
      for (byte[] bytes : store.readable(Log.key(point.position()))) {
        Stored stored = Stored.decode(point.position(), bytes);
        var encoded = new Out();
        Entries.write(stored.entry(), encoded);
        if (stored.digest() == Entries.digestWith(point.digest(), encoded.toBytes(), hasher)) {
          byDigest.put(stored.digest(), stored);
        }
      }
    }
    if (byDigest.isEmpty()) {
      stores.stream()
          .flatMap(store -> store.unchecked(Log.key(point.position())).stream())
          .filter(bytes -> Stored.follows(point.digest(), bytes, hasher))
          .map(bytes -> Stored.decode(point.position(), bytes))
          .forEach(stored -> byDigest.put(stored.digest(), stored));
    }
    return List.copyOf(byDigest.values());
  }

  private Optional<Point> pointIn(DamagedStore store, long length) {
    if (length == 0) {
      return Optional.of(new Point(0, name));
    }
    Optional<Point> expired = base().map(Base::point).filter(point -> point.position() == length);
    List<Point> found =
        store.readable(Log.key(length - 1)).stream()
            .map(bytes -> new Point(length, Stored.decode(length - 1, bytes).digest()))
            .distinct()
            .toList();
    return expired.or(() -> found.size() == 1 ? Optional.of(found.getFirst()) : Optional.empty());
  }
}
