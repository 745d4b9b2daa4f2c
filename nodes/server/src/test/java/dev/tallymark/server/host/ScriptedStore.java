package dev.tallymark.server.host;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Disk.Failure;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A store that holds nothing, records what is done to it, and fails when told to. */
public final class ScriptedStore implements Store, Store.Place {
  public final List<String> calls = new CopyOnWriteArrayList<>();

  /** The next opens and syncs fail in these ways. */
  public final Queue<Failure.Kind> failures = new ConcurrentLinkedQueue<>();

  /** Damage that only {@link #verify} finds. */
  public volatile boolean rotten;

  public volatile long bytes;

  /** Whoever holds this makes {@link #verify} wait. */
  public final Semaphore verifying = new Semaphore(1);

  /** Whoever holds this makes {@link #sync} wait. */
  public final Semaphore syncing = new Semaphore(1);

  @Override
  public Store open() {
    perhapsFail("open");
    return this;
  }

  @Override
  public void setAside() {
    calls.add("set aside");
    rotten = false;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return null;
  }

  @Override
  public List<Disk.Item> scan(byte[] from, byte[] to, int maxItems, int maxBytes) {
    return List.of();
  }

  @Override
  public void write(Batch batch) {
    calls.add("write");
  }

  @Override
  public void sync() {
    syncing.acquireUninterruptibly();
    syncing.release();
    perhapsFail("sync");
  }

  @Override
  public long bytes() {
    return bytes;
  }

  @Override
  public void verify() {
    verifying.acquireUninterruptibly();
    verifying.release();
    if (rotten) {
      throw new Failure(Failure.Kind.CORRUPT, "a block that nothing reads");
    }
  }

  @Override
  public void close() {
    calls.add("close");
  }

  private void perhapsFail(String call) {
    calls.add(call);
    Failure.Kind kind = failures.poll();
    if (kind != null) {
      throw new Failure(kind, "as scripted");
    }
  }
}
