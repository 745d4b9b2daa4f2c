package dev.tallymark.storage;

import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Files on the heap, for evaluations that have no disk. A sync calls back at once. */
public final class MemoryFiles implements FileStore {
  private final Map<String, MemoryFiles> folders = new TreeMap<>();
  private final Map<StoredFile, MemorySegment> files = new HashMap<>();
  private final Holds holds = new Holds(this, files::remove);
  private long lastId;

  @Override
  public synchronized MemoryFiles folder(String name) {
    return folders.computeIfAbsent(name, _ -> new MemoryFiles());
  }

  @Override
  public synchronized Writer create() {
    return create(lastId + 1);
  }

  @Override
  public synchronized Writer create(long id) {
    lastId = Math.max(lastId, id);
    return new BufferedWriter(id, this::put);
  }

  /** Sets a file's contents, whatever its name says of them. Tests damage files with it. */
  public synchronized void put(StoredFile file, byte[] contents) {
    files.put(file, MemorySegment.ofArray(contents.clone()).asReadOnly());
    holds.revive(file);
  }

  @Override
  public synchronized MemorySegment map(StoredFile file) {
    MemorySegment contents = files.get(file);
    if (contents == null || contents.byteSize() != file.bytes()) {
      throw new DamagedFile(file, contents == null ? "is missing" : "has the wrong length");
    }
    return contents;
  }

  @Override
  public Hold hold(Collection<StoredFile> held) {
    return holds.hold(held);
  }

  @Override
  public void sync(Collection<StoredFile> synced, Consumer<List<StoredFile>> done) {
    done.accept(synced.stream().filter(file -> !isPresent(file)).toList());
  }

  @Override
  public void check(Collection<StoredFile> checked, Consumer<List<StoredFile>> done) {
    done.accept(
        checked.stream().filter(file -> !isPresent(file) || !file.matches(map(file))).toList());
  }

  @Override
  public void read(List<FileRange> ranges, Consumer<Optional<byte[]>> done) {
    var bytes = new ByteArrayOutputStream();
    for (FileRange range : ranges) {
      if (!isPresent(range.file())) {
        done.accept(Optional.empty());
        return;
      }
      bytes.writeBytes(
          map(range.file()).asSlice(range.offset(), range.length()).toArray(ValueLayout.JAVA_BYTE));
    }
    done.accept(Optional.of(bytes.toByteArray()));
  }

  private synchronized boolean isPresent(StoredFile file) {
    return files.get(file) instanceof MemorySegment contents && contents.byteSize() == file.bytes();
  }

  @Override
  public synchronized List<StoredFile> list() {
    return files.keySet().stream().sorted(Comparator.comparingLong(StoredFile::id)).toList();
  }

  @Override
  public void delete(StoredFile file) {
    holds.delete(file);
  }

  @Override
  public long room() {
    return Long.MAX_VALUE;
  }

  /** Collects a file on the heap, and hands it over when it is finished. */
  public static final class BufferedWriter implements Writer {
    private final ByteArrayOutputStream written = new ByteArrayOutputStream();
    private final long id;
    private final BiConsumer<StoredFile, byte[]> finished;

    public BufferedWriter(long id, BiConsumer<StoredFile, byte[]> finished) {
      this.id = id;
      this.finished = finished;
    }

    @Override
    public void append(MemorySegment bytes) {
      written.writeBytes(bytes.toArray(ValueLayout.JAVA_BYTE));
    }

    @Override
    public long size() {
      return written.size();
    }

    @Override
    public StoredFile finish() {
      byte[] contents = written.toByteArray();
      var sum = new CRC32C();
      sum.update(contents);
      var file = new StoredFile(id, contents.length, (int) sum.getValue());
      finished.accept(file, contents);
      return file;
    }

    @Override
    public void close() {}
  }
}
