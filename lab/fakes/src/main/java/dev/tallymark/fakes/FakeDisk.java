package dev.tallymark.fakes;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Clock;
import dev.tallymark.node.DamagedStore;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Erasure;
import dev.tallymark.node.Permit;
import dev.tallymark.node.Scratch;
import dev.tallymark.node.Space;
import dev.tallymark.storage.FileStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A disk in memory. It remembers how to undo each batch until that has been synced. */
public final class FakeDisk {
  /** What a disk held at some moment. */
  public record Copy(
      NavigableMap<byte[], byte[]> items, Optional<Map<FakeFiles.Name, byte[]>> files) {
    /** Of its keys alone. Putting this back leaves its files as they are. */
    public Copy(NavigableMap<byte[], byte[]> items) {
      this(items, Optional.empty());
    }
  }

  private record Undo(byte[] key, byte @Nullable [] value) {}

  private final World world;
  private final RandomGenerator random;
  private final FakeFiles files;
  private final Deque<List<Undo>> unsynced = new ArrayDeque<>();
  private NavigableMap<byte[], byte[]> items = new TreeMap<>(Arrays::compareUnsigned);
  private boolean checked = true;
  private int erasures;
  private Consumer<Batch> observer = _ -> {};
  private long written;
  private long syncs;
  private long reads;
  private long stallMillis;
  private long stalledMillis;
  private long lastSyncEnds;
  private long minSyncMillis = 1;
  private long maxSyncMillis = 3;
  private boolean full;
  private boolean skipsIdleSyncs;
  private boolean corrupt;
  private @Nullable Predicate<byte[]> corruptKeys;
  private long scratchCapacity = 1L << 30;
  private long freeBytes = Long.MAX_VALUE;
  private @Nullable FakeScratch scratch;
  private final List<DamagedStore> damagedStores = new ArrayList<>();
  private int supersededStores;

  /** Null stands for an operator who accepts each loss at once. */
  private @Nullable Permit permit;

  private Permit unasked = Permit.FOUNDING;

  /** A real host is sure of this until its machine restarts, or the store is exchanged. */
  private boolean knownToBeCurrent = true;

  FakeDisk(World world, RandomGenerator random) {
    this.world = world;
    this.random = random;
    files =
        new FakeFiles((world.seed() << 16) + world.machines().size(), () -> full, () -> freeBytes);
  }

  public FakeFiles files() {
    return files;
  }

  public void setSyncMillis(long min, long max) {
    minSyncMillis = min;
    maxSyncMillis = max;
    files.setMillis(min, max);
  }

  /** As in a real store, a sync that has nothing to save then takes no time. */
  public void skipIdleSyncs() {
    skipsIdleSyncs = true;
  }

  /** While it is full, a write ends the node, which the world then starts again. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** How much state there is room for. Pages that have been taken stay. */
  public void setScratchCapacity(long bytes) {
    scratchCapacity = bytes;
  }

  /** What it says is free. That does not make a write fail. */
  public void setFreeBytes(long bytes) {
    freeBytes = bytes;
  }

  /** How much state the node has on this disk, or had when it ended. */
  public long scratchBytes() {
    return scratch == null ? 0 : scratch.bytes();
  }

  /** The next read ends the node, which the world then starts again on an empty disk. */
  public void corruptBlock() {
    corrupt = true;
  }

  /** The same for what is stored under these keys alone. It lies in wait until one is read. */
  public void corruptKeys(Predicate<byte[]> damaged) {
    corruptKeys = damaged;
  }

  /** Keeps what it has now as a damaged store, in which these keys cannot be read. */
  public void keepAsDamaged(Predicate<byte[]> unreadable) {
    keepAsDamaged(unreadable, _ -> List.of());
  }

  /** The same, where something can be made out of a value without its checksum. */
  public void keepAsDamaged(Predicate<byte[]> unreadable, Function<byte[], List<byte[]>> madeOut) {
    var kept = new TreeMap<>(items);
    int number = damagedStores.size();
    damagedStores.add(
        new DamagedStore() {
          @Override
          public List<byte[]> readable(byte[] key) {
            return Stream.ofNullable(kept.get(key)).filter(_ -> !unreadable.test(key)).toList();
          }

          @Override
          public List<byte[]> unchecked(byte[] key) {
            return Stream.ofNullable(kept.get(key)).map(madeOut).flatMap(List::stream).toList();
          }

          @Override
          public Optional<byte[]> nextKey(byte[] from) {
            return Optional.ofNullable(kept.ceilingKey(from));
          }

          @Override
          public List<byte[]> latest(byte[] key) {
            return number < supersededStores ? List.of() : readable(key);
          }

          @Override
          public List<byte[]> readableUnder(byte[] prefix) {
            return number < supersededStores
                ? List.of()
                : kept.subMap(prefix, Space.after(prefix)).keySet().stream()
                    .flatMap(key -> readable(key).stream())
                    .toList();
          }
        });
  }

  /** For an onlooker that reads through the node. A corrupt block goes on lying in wait. */
  public void readUnharmed(Runnable look) {
    boolean was = corrupt;
    Predicate<byte[]> keys = corruptKeys;
    corrupt = false;
    corruptKeys = null;
    try {
      look.run();
    } finally {
      corrupt = was;
      corruptKeys = keys;
    }
  }

  /** False for a large store, whose blocks are still being read for the first time. */
  public void setChecked(boolean checked) {
    this.checked = checked;
  }

  /** Whether a corrupt block lies in wait. */
  public boolean hasDamagedStores() {
    return !damagedStores.isEmpty();
  }

  public boolean isCorrupt() {
    return corrupt || corruptKeys != null;
  }

  /** Shows each batch as it is written. */
  public void observe(Consumer<Batch> observer) {
    this.observer = this.observer.andThen(observer);
  }

  /** Everything, synced or not. A view, to look at. */
  public NavigableMap<byte[], byte[]> items() {
    return Collections.unmodifiableNavigableMap(items);
  }

  /** What the worst power cut would leave under this key. */
  public byte @Nullable [] durable(byte[] key) {
    for (List<Undo> batch : unsynced) {
      for (Undo undo : batch) {
        if (Arrays.equals(undo.key, key)) {
          return undo.value;
        }
      }
    }
    return items.get(key);
  }

  public Copy copy() {
    return new Copy(new TreeMap<>(items), Optional.of(files.durableCopy()));
  }

  /** How often its node has asked to rid the files of what it has deleted. */
  public int erasures() {
    return erasures;
  }

  /** What the worst power cut would leave. */
  public Copy durableCopy() {
    var copy = new TreeMap<>(items);
    unsynced.reversed().forEach(batch -> undo(batch, copy));
    return new Copy(copy, Optional.of(files.durableCopy()));
  }

  /** A disk that reads as this one would after the worst power cut. It takes no writes. */
  public Disk durableView() {
    return view(this::durable, this::durableCopy);
  }

  /** A disk that reads as the copy does. It takes no writes. */
  public static Disk viewOf(Copy copy) {
    return view(copy.items()::get, () -> copy);
  }

  private static Disk view(Function<byte[], byte @Nullable []> values, Supplier<Copy> all) {
    return new Disk() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return values.apply(key);
      }

      @Override
      public List<Item> scan(byte[] from, byte[] to, int maxItems, int maxBytes) {
        return first(all.get().items().subMap(from, to), maxItems, maxBytes);
      }

      @Override
      public void write(Batch batch) {
        throw new UnsupportedOperationException("only a view");
      }

      @Override
      public void sync(Runnable done) {
        throw new UnsupportedOperationException("only a view");
      }
    };
  }

  /** Each write takes so long by its node's steady clock, though the world stands still. */
  public void stallWrites(long millis) {
    stallMillis = millis;
  }

  long stalledMillis() {
    return stalledMillis;
  }

  public long syncs() {
    return syncs;
  }

  /** How many gets and scans it has served. */
  public long reads() {
    return reads;
  }

  /** Makes a copy stand for the disk of another machine, which never went back in time. */
  public void markCurrent() {
    knownToBeCurrent = true;
  }

  void losePower() {
    knownToBeCurrent = false;
    // Losing all of them is the hardest case, so it gets more than its share.
    int lost = random.nextBoolean() ? unsynced.size() : random.nextInt(unsynced.size() + 1);
    for (int i = 0; i < lost; i++) {
      undo(unsynced.removeLast(), items);
      world.count(Fault.WRITE_LOST);
    }
    unsynced.clear();
  }

  void empty() {
    replace(new Copy(new TreeMap<>(Arrays::compareUnsigned), Optional.of(Map.of())));
  }

  void replace(Copy contents) {
    items = new TreeMap<>(contents.items);
    contents.files.ifPresent(files::replace);
    knownToBeCurrent = false;
    unsynced.clear();
    corrupt = false;
    corruptKeys = null;
  }

  /** The permit outlasts the loss of this disk, and can be used once. */
  public void grant(Permit granted) {
    permit = granted;
  }

  /** Also one that comes before this node has had any log. */
  public void acceptEveryLoss() {
    unasked = Permit.LOSS_ACCEPTED;
  }

  Disk open(Clock clock) {
    var fresh = new FakeScratch(() -> full ? 0 : scratchCapacity, () -> freeBytes);
    scratch = fresh;
    FileStore opened = files.open(clock);
    return new Disk() {
      @Override
      public FileStore files() {
        return opened;
      }

      @Override
      public void eraseDeleted(Erasure erasure) {
        erasures++;
      }

      @Override
      public long bytes() {
        return items.entrySet().stream()
            .mapToLong(item -> item.getKey().length + item.getValue().length)
            .sum();
      }

      @Override
      public boolean isChecked() {
        return checked;
      }

      @Override
      public List<DamagedStore> damagedStores() {
        return List.copyOf(damagedStores);
      }

      @Override
      public void supersedeDamagedStores() {
        supersededStores = damagedStores.size();
      }

      @Override
      public boolean keepsDamagedStores() {
        return hasDamagedStores();
      }

      @Override
      public void eraseDamagedStores() {
        damagedStores.clear();
        supersededStores = 0;
      }

      @Override
      public Permit permit() {
        return permit == null ? unasked : permit;
      }

      @Override
      public void usePermit() {
        acceptEveryLoss();
        if (permit != null) {
          permit = Permit.NONE;
        }
      }

      @Override
      public boolean isKnownToBeCurrent() {
        return knownToBeCurrent;
      }

      @Override
      public void markCurrent() {
        knownToBeCurrent = true;
      }

      @Override
      public Scratch scratch() {
        return fresh;
      }

      @Override
      public byte @Nullable [] get(byte[] key) {
        reads++;
        byte[] value = items.get(key);
        checkReadable(value == null ? Stream.empty() : Stream.of(key));
        return value == null ? null : value.clone();
      }

      @Override
      public List<Item> scan(byte[] from, byte[] to, int maxItems, int maxBytes) {
        reads++;
        List<Item> found = first(range(from, to), maxItems, maxBytes);
        checkReadable(found.stream().map(Item::key));
        return found;
      }

      @Override
      public void write(Batch batch) {
        apply(batch);
        stalledMillis += stallMillis;
      }

      @Override
      public void sync(Runnable done) {
        long covered = written;
        syncs++;
        if (skipsIdleSyncs && unsynced.isEmpty()) {
          clock.after(Math.max(0, lastSyncEnds - world.now()), done);
          return;
        }
        lastSyncEnds =
            Math.max(lastSyncEnds, world.now() + random.nextLong(minSyncMillis, maxSyncMillis + 1));
        clock.after(
            lastSyncEnds - world.now(),
            () -> {
              while (unsynced.size() > written - covered) {
                unsynced.removeFirst();
              }
              done.run();
            });
      }
    };
  }

  private static List<Disk.Item> first(Map<byte[], byte[]> range, int maxItems, int maxBytes) {
    var found = new ArrayList<Disk.Item>();
    long bytes = 0;
    for (var item : range.entrySet()) {
      if (found.size() >= maxItems || bytes >= maxBytes) {
        break;
      }
      found.add(new Disk.Item(item.getKey().clone(), item.getValue().clone()));
      bytes += item.getKey().length + item.getValue().length;
    }
    return found;
  }

  private void checkReadable(Stream<byte[]> keys) {
    if (corrupt || (corruptKeys != null && keys.anyMatch(corruptKeys))) {
      world.count(Fault.CORRUPT_BLOCK);
      throw new Disk.Failure(Disk.Failure.Kind.CORRUPT, "a block fails its checksum");
    }
  }

  private void apply(Batch batch) {
    if (full) {
      world.count(Fault.FULL_DISK);
      throw new Disk.Failure(Disk.Failure.Kind.FULL, "no space left");
    }
    observer.accept(batch);
    var undos = new ArrayList<Undo>(batch.edits().size());
    for (Batch.Edit edit : batch.edits()) {
      switch (edit) {
        case Batch.Put(byte[] key, byte[] value) -> {
          byte[] own = key.clone();
          undos.add(new Undo(own, items.put(own, value.clone())));
        }
        case Batch.Delete(byte[] key) -> undos.add(new Undo(key.clone(), items.remove(key)));
        case Batch.DeleteRange(byte[] from, byte[] to) -> {
          Map<byte[], byte[]> range = range(from, to);
          range.forEach((key, value) -> undos.add(new Undo(key, value)));
          range.clear();
        }
      }
    }
    unsynced.add(undos);
    written++;
  }

  private Map<byte[], byte[]> range(byte[] from, byte[] to) {
    return items.subMap(from, Arrays.compareUnsigned(from, to) < 0 ? to : from);
  }

  private static void undo(List<Undo> batch, Map<byte[], byte[]> items) {
    for (Undo undo : batch.reversed()) {
      if (undo.value == null) {
        items.remove(undo.key);
      } else {
        items.put(undo.key, undo.value);
      }
    }
  }
}
