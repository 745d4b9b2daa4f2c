package dev.tallymark.node;

import dev.tallymark.engine.Pages;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** A part of a node's scratch pages, which counts what it has given out and keeps to a quota. */
final class QuotaScratch implements Scratch {
  private final Scratch whole;
  private final long quotaBytes;
  private final AtomicLong takenBytes = new AtomicLong();

  QuotaScratch(Scratch whole, long quotaBytes) {
    this.whole = whole;
    this.quotaBytes = quotaBytes;
  }

  @Override
  public Optional<MemorySegment> take() {
    Optional<MemorySegment> page = takenBytes() < quotaBytes ? whole.take() : Optional.empty();
    page.ifPresent(_ -> takenBytes.addAndGet(Pages.pageBytes()));
    return page;
  }

  @Override
  public void give(MemorySegment page) {
    takenBytes.addAndGet(-Pages.pageBytes());
    whole.give(page);
  }

  @Override
  public long roomBytes() {
    return Math.clamp(quotaBytes - takenBytes(), 0, whole.roomBytes());
  }

  @Override
  public long freeDiskBytes() {
    return whole.freeDiskBytes();
  }

  long takenBytes() {
    return takenBytes.get();
  }
}
