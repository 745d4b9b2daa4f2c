package dev.tallymark.depot;

import dev.tallymark.fakes.World;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stops taking writes after some, which leaves what a power cut could. */
final class FailingDisk implements Disk {
  private final Disk disk = new World(0).start("a", Host::disk).node();
  int writesLeft = Integer.MAX_VALUE;
  int scans;

  @Override
  public byte @Nullable [] get(byte[] key) {
    return disk.get(key);
  }

  @Override
  public List<Item> scan(byte[] from, byte[] to, int maxItems, int maxBytes) {
    scans++;
    return disk.scan(from, to, maxItems, maxBytes);
  }

  @Override
  public void write(Batch batch) {
    if (writesLeft-- <= 0) {
      throw new Failure(Failure.Kind.FULL, "the power is cut");
    }
    disk.write(batch);
  }

  @Override
  public void sync(Runnable done) {
    disk.sync(done);
  }
}
