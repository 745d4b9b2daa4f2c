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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The closes that answers have relied on. Each is a fact about a depot's log, true for good. */
final class EvidenceStore {
  private record Close(Mark mark, List<String> joined) {}

  /**
   * The closes of one stream, by one depot or by one set of them. Its keys end with their times.
   */
  private record Series(String depot, int stream, long depots) {}

  /** Stands for the depot in the key of a {@link Item.BulkEvidence}. */
  private static final String BULK = "";

  private static final int BYTES_A_READ = 256 << 10;

  private final Disk disk;
  private final Supplier<Schema> schemas;
  private final Map<Series, Long> lastWritten = new HashMap<>();

  EvidenceStore(Disk disk, Supplier<Schema> schemas) {
    this.disk = disk;
    this.schemas = schemas;
  }

  /** Writes the closes among the items, unless another twin has just shown the same. */
  synchronized void addAmong(List<Item> items) {
    var batch = new Batch();
    for (Item item : items) {
      if (item instanceof Item.Evidence(String depot, int stream, Mark mark, List<String> joined)
          && isNew(new Series(depot, stream, 0), mark.through())) {
        batch.put(
            keyOf(prefixOf(depot, stream), mark.through()),
            new Out().natural(mark.count()).list(joined, (name, out) -> out.text(name)).toBytes());
      } else if (item instanceof Item.BulkEvidence bulk
          && isNew(new Series(BULK, bulk.stream(), bulk.depots()), bulk.through())) {
        batch.put(
            keyOf(prefixOf(BULK, bulk.stream()).fixed(bulk.depots()), bulk.through()),
            bulk.items());
      }
    }
    if (!batch.edits().isEmpty()) {
      disk.write(batch);
    }
  }

  private boolean isNew(Series series, long through) {
    return !Long.valueOf(through).equals(lastWritten.put(series, through));
  }

  /** The next closes after a key, or from the start, as they are on disk. */
  List<Disk.Item> after(byte[] key, int max) {
    byte[] all = Space.EVIDENCE.key().toBytes();
    byte[] from = key.length == 0 ? all : new Out().raw(key).octet(0).toBytes();
    return disk.scan(from, Space.after(all), max, BYTES_A_READ);
  }

  /**
   * The same, for a node that lacks no answer up to a time. Of a series' closes up to then it gives
   * only the newest, which covers whatever the others did.
   */
  List<Disk.Item> neededAfter(byte[] key, long time, int max) {
    if (!(after(key, 1).stream().findFirst().orElse(null) instanceof Disk.Item next)) {
      return List.of();
    }
    return throughOf(next.key()) <= time
        ? List.of(newestThrough(time, next))
        : after(key, max).stream().takeWhile(close -> throughOf(close.key()) > time).toList();
  }

  /** In the series of a close that is not later. The disk cannot scan backwards, so it bisects. */
  private Disk.Item newestThrough(long time, Disk.Item earlier) {
    byte[] series = Arrays.copyOf(earlier.key(), earlier.key().length - Long.BYTES);
    Disk.Item newest = earlier;
    for (long most = time; throughOf(newest.key()) < most; ) {
      long middle = most - ((most - throughOf(newest.key())) >>> 1);
      if (firstFrom(series, middle).orElse(null) instanceof Disk.Item later
          && throughOf(later.key()) <= time) {
        newest = later;
      } else {
        most = middle - 1;
      }
    }
    return newest;
  }

  void addAll(List<Disk.Item> closes) {
    var batch = new Batch();
    closes.forEach(close -> batch.put(close.key(), close.value()));
    disk.write(batch);
  }

  /**
   * Drops closes up to a time, so many at each call, and says whether there are more. A depot's
   * newest stays, and covers whatever the others did, so no seal loses its evidence.
   */
  BooleanSupplier thin(long through, int step) {
    byte[][] last = {new byte[0]};
    return () -> {
      List<Disk.Item> closes = after(last[0], step);
      var batch = new Batch();
      for (int i = 0; i + 1 < closes.size(); i++) {
        last[0] = closes.get(i).key();
        byte[] next = closes.get(i + 1).key();
        int prefix = last[0].length - Long.BYTES;
        boolean hasLater =
            next.length == last[0].length && Arrays.equals(last[0], 0, prefix, next, 0, prefix);
        if (hasLater && throughOf(last[0]) <= through) {
          batch.delete(last[0]);
        }
      }
      disk.write(batch);
      return closes.size() > 1;
    };
  }

  Tally.Evidence of(SealId seal, Fleet fleet) {
    if (fleet.removedOrigins().test(seal.program())) {
      return new Tally.Gone();
    }
    if (seal.program() > fleet.version()) {
      return new Tally.NotHereYet();
    }
    // A need has a stream's latest part first, and that one's mark covers the later parts too.
    Schema schema = schemas.get();
    var marks = new LinkedHashMap<List<Object>, Tally.Witness>();
    for (Need.Part part : seal.need().closes()) {
      if (part.stream() >= schema.streams().size()) {
        return new Tally.NoSuchSeal();
      }
      String stream = schema.streams().get(part.stream()).name();
      var depots = new ArrayList<>(depotsOf(part, fleet));
      depots.removeAll(seal.need().writtenOff());
      var inBulk = new BulkCloses(part);
      for (int next = 0; next < depots.size(); next++) {
        String depot = depots.get(next);
        Optional<Close> close =
            Stream.concat(firstCovering(depot, part).stream(), inBulk.of(depot).stream())
                .min(Comparator.comparingLong(one -> one.mark.through()))
                .or(() -> birthCovering(fleet.sites().get(depot), part));
        if (close.isEmpty()) {
          return new Tally.NotHereYet();
        }
        marks.putIfAbsent(
            List.of(depot, stream), new Tally.Witness(depot, stream, close.get().mark));
        // This node's catalog may be behind, but the closes carry the news of those that it lacks.
        for (String joined : close.get().joined) {
          if (part.depots() instanceof Depots.All
              && !isAdmitted(joined, fleet)
              && !depots.contains(joined)
              && !seal.need().writtenOff().contains(joined)) {
            depots.add(joined);
          }
        }
      }
    }
    return new Tally.Marks(List.copyOf(marks.values()), seal.need().writtenOff());
  }

  /** "Every depot" is those that had joined by then (I7). */
  private static List<String> depotsOf(Need.Part part, Fleet fleet) {
    return part.depots() instanceof Depots.Named(var names)
        ? names
        : fleet.depots().stream()
            .filter(site -> site.joinedAt().orElse(Time.FOR_EVER) < part.through())
            .map(Site::depot)
            .toList();
  }

  private static boolean isAdmitted(String depot, Fleet fleet) {
    return fleet.sites().get(depot) instanceof Site site && site.joinedAt().isPresent();
  }

  private static Optional<Close> birthCovering(@Nullable Site site, Need.Part part) {
    long joinedAt = site == null ? Time.NEVER : site.joinedAt().orElse(Time.NEVER);
    return joinedAt >= part.through()
        ? Optional.of(new Close(new Mark(joinedAt, 0), List.of()))
        : Optional.empty();
  }

  private Optional<Close> firstCovering(String depot, Need.Part part) {
    return firstFrom(prefixOf(depot, part.stream()).toBytes(), part.through())
        .map(
            item -> {
              var in = new In(item.value());
              return new Close(new Mark(throughOf(item.key()), in.natural()), in.list(In::text));
            });
  }

  private Optional<Disk.Item> firstFrom(byte[] series, long through) {
    return first(keyOf(new Out().raw(series), through), Space.after(series));
  }

  private Optional<Disk.Item> first(byte[] from, byte[] to) {
    return disk.scan(from, to, 1, 1).stream().findFirst();
  }

  private static Out prefixOf(String depot, int stream) {
    return Space.EVIDENCE.key().text(depot).natural(stream);
  }

  private static byte[] keyOf(Out series, long through) {
    return series.fixed(through ^ Long.MIN_VALUE).toBytes();
  }

  private static long throughOf(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES) ^ Long.MIN_VALUE;
  }

  /** The first bulk of each series that covers a need. They are read in order, as far as asked. */
  private final class BulkCloses {
    private final Queue<Disk.Item> unread =
        new PriorityQueue<>(Comparator.comparingLong(item -> throughOf(item.key())));
    private final Map<String, Close> read = new HashMap<>();

    BulkCloses(Need.Part part) {
      byte[] all = prefixOf(BULK, part.stream()).toBytes();
      byte[] from = all;
      while (first(from, Space.after(all)).orElse(null) instanceof Disk.Item oldest) {
        byte[] series = Arrays.copyOf(oldest.key(), all.length + Long.BYTES);
        firstFrom(series, part.through()).ifPresent(unread::add);
        from = Space.after(series);
      }
    }

    Optional<Close> of(String depot) {
      while (!read.containsKey(depot) && unread.poll() instanceof Disk.Item next) {
        for (Item item : Item.readAll(next.value())) {
          if (item instanceof Item.Evidence close) {
            read.putIfAbsent(close.depot(), new Close(close.mark(), close.joined()));
          }
        }
      }
      return Optional.ofNullable(read.get(depot));
    }
  }
}
