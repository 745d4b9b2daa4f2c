package dev.tallymark.fakes;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.FileRange;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.Holds;
import dev.tallymark.storage.MemoryFiles;
import dev.tallymark.storage.StoredFile;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The write-once files of a {@link FakeDisk}. Those that were not synced get lost or torn. */
public final class FakeFiles {
  public record Name(String folder, StoredFile file) {}

  private final SplittableRandom random;
  private final BooleanSupplier isFull;
  private final LongSupplier freeBytes;

  /** The arrays never change, so copies of the disk share them. */
  private final Map<Name, byte[]> contents = new LinkedHashMap<>();

  private final Set<Name> unsynced = new HashSet<>();
  private final Set<Name> harmed = new HashSet<>();
  private final Set<Name> missed = new LinkedHashSet<>();
  private final Map<Name, MemorySegment> mapped = new HashMap<>();
  private final Map<String, Holds> holds = new HashMap<>();
  private long capacity = Long.MAX_VALUE;
  private long bytes;
  private boolean deniesRoom;
  private boolean stallsSyncs;
  private long minMillis = 1;
  private long maxMillis = 3;

  FakeFiles(long seed, BooleanSupplier isFull, LongSupplier freeBytes) {
    random = new SplittableRandom(seed).split();
    this.isFull = isFull;
    this.freeBytes = freeBytes;
  }

  /** Oldest first, synced or not. */
  public List<Name> names() {
    return List.copyOf(contents.keySet());
  }

  public byte[] contentsOf(Name name) {
    return requireNonNull(contents.get(name)).clone();
  }

  public boolean isSynced(Name name) {
    return contents.containsKey(name) && !unsynced.contains(name);
  }

  public boolean isWhole(Name name) {
    return contents.get(name) instanceof byte[] all
        && name.file.matches(MemorySegment.ofArray(all));
  }

  public long bytes() {
    return bytes;
  }

  /** How much all files may take. A write beyond that ends the node. */
  public void setCapacity(long most) {
    capacity = most;
  }

  /** It says that it has no room. That does not make a write fail. */
  public void denyRoom(boolean denies) {
    deniesRoom = denies;
  }

  /** How long a sync, a check or a read takes. */
  public void setMillis(long min, long max) {
    minMillis = min;
    maxMillis = max;
  }

  /** From now on no sync ends. */
  public void stallSyncs() {
    stallsSyncs = true;
  }

  /** Changes one byte, also under the eyes of a node that has mapped the file. */
  public void damage(Name name, int offset) {
    harmed.add(name);
    byte[] changed = requireNonNull(contents.get(name)).clone();
    changed[offset] = (byte) (changed[offset] + 1);
    contents.put(name, changed);
    if (mapped.get(name) instanceof MemorySegment segment) {
      segment.set(ValueLayout.JAVA_BYTE, offset, changed[offset]);
    }
  }

  /** Deletes the file behind the node's back. A mapping stays readable, as a real one does. */
  public void lose(Name name) {
    harmed.add(name);
    drop(name);
  }

  /** Those that a node could not map, though nobody had damaged or lost them on purpose. */
  public List<Name> missedUnharmed() {
    return missed.stream().filter(name -> !harmed.contains(name)).toList();
  }

  private void drop(Name name) {
    unsynced.remove(name);
    bytes -= contents.remove(name) instanceof byte[] gone ? gone.length : 0;
  }

  Map<Name, byte[]> durableCopy() {
    var copy = new LinkedHashMap<>(contents);
    copy.keySet().removeAll(unsynced);
    return copy;
  }

  void replace(Map<Name, byte[]> others) {
    names().forEach(this::drop);
    others.forEach(this::put);
  }

  FileStore open(Clock clock) {
    for (Name name : names()) {
      if (unsynced.contains(name)) {
        byte[] all = requireNonNull(contents.get(name));
        drop(name);
        if (all.length > 0 && random.nextBoolean()) {
          put(name, Arrays.copyOf(all, random.nextInt(all.length)));
        }
      }
    }
    mapped.clear();
    holds.clear();
    return new Folder("", clock);
  }

  private void put(Name name, byte[] all) {
    drop(name);
    contents.put(name, all);
    bytes += all.length;
  }

  private void remove(Name name) {
    drop(name);
    if (mapped.remove(name) instanceof MemorySegment segment) {
      segment.fill((byte) 0x5A); // so that whoever still reads it is found out
    }
  }

  private boolean isPresent(Name name) {
    return contents.get(name) instanceof byte[] all && all.length == name.file.bytes();
  }

  private final class Folder implements FileStore {
    private final String path;
    private final Clock clock;
    private final Holds held;

    Folder(String path, Clock clock) {
      this.path = path;
      this.clock = clock;
      held =
          holds.computeIfAbsent(path, _ -> new Holds(holds, file -> remove(new Name(path, file))));
    }

    @Override
    public FileStore folder(String name) {
      return new Folder(path.isEmpty() ? name : path + "/" + name, clock);
    }

    @Override
    public Writer create() {
      return create(random.nextLong());
    }

    @Override
    public Writer create(long id) {
      return new MemoryFiles.BufferedWriter(id, this::finished);
    }

    private void finished(StoredFile file, byte[] all) {
      if (isFull.getAsBoolean() || all.length > capacity - bytes) {
        throw new Disk.Failure(Disk.Failure.Kind.FULL, "no space left for a file");
      }
      remove(nameOf(file));
      put(nameOf(file), all);
      unsynced.add(nameOf(file));
      held.revive(file);
    }

    @Override
    public MemorySegment map(StoredFile file) {
      if (!mapped.containsKey(nameOf(file)) && !isPresent(nameOf(file))) {
        missed.add(nameOf(file));
        throw new DamagedFile(file, "is missing, or has the wrong length");
      }
      return mapped
          .computeIfAbsent(
              nameOf(file),
              name -> MemorySegment.ofArray(requireNonNull(contents.get(name)).clone()))
          .asReadOnly();
    }

    @Override
    public Hold hold(Collection<StoredFile> files) {
      return held.hold(files);
    }

    @Override
    public void sync(Collection<StoredFile> files, Consumer<List<StoredFile>> done) {
      var wanted = List.copyOf(files);
      if (stallsSyncs) {
        return;
      }
      later(
          () -> {
            wanted.forEach(file -> unsynced.remove(nameOf(file)));
            done.accept(wanted.stream().filter(file -> !isPresent(nameOf(file))).toList());
          });
    }

    @Override
    public void check(Collection<StoredFile> files, Consumer<List<StoredFile>> done) {
      var wanted = List.copyOf(files);
      later(() -> done.accept(wanted.stream().filter(file -> !isWhole(nameOf(file))).toList()));
    }

    @Override
    public void read(List<FileRange> ranges, Consumer<Optional<byte[]>> done) {
      later(() -> done.accept(read(ranges)));
    }

    private Optional<byte[]> read(List<FileRange> ranges) {
      var out = new Out();
      for (FileRange range : ranges) {
        Name name = nameOf(range.file());
        if (!isPresent(name)) {
          return Optional.empty();
        }
        out.raw(requireNonNull(contents.get(name)), (int) range.offset(), range.length());
      }
      return Optional.of(out.toBytes());
    }

    @Override
    public List<StoredFile> list() {
      return contents.keySet().stream()
          .filter(name -> name.folder.equals(path))
          .map(Name::file)
          .sorted(Comparator.comparingLong(StoredFile::id))
          .toList();
    }

    @Override
    public void delete(StoredFile file) {
      held.delete(file);
    }

    @Override
    public long room() {
      return deniesRoom ? 0 : Math.max(0, Math.min(freeBytes.getAsLong(), capacity - bytes));
    }

    private void later(Runnable task) {
      clock.after(random.nextLong(minMillis, maxMillis + 1), task);
    }

    private Name nameOf(StoredFile file) {
      return new Name(path, file);
    }
  }
}
