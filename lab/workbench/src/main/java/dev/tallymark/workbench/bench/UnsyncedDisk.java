package dev.tallymark.workbench.bench;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Scratch;
import dev.tallymark.server.host.Store;
import dev.tallymark.storage.FileStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A real store as a disk that never syncs, for measuring CPU and space. */
public record UnsyncedDisk(Store store) implements Disk {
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
    store.write(batch);
  }

  @Override
  public FileStore files() {
    return store.files(Runnable::run);
  }

  @Override
  public Scratch scratch() {
    return store.scratch();
  }

  @Override
  public void sync(Runnable done) {
    done.run();
  }
}
