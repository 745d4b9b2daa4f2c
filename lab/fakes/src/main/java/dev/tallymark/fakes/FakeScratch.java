package dev.tallymark.fakes;

import dev.tallymark.engine.Pages;
import dev.tallymark.node.Scratch;
import dev.tallymark.seal.Invariant;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;

/** Pages that an engine takes for a file's, since they wrap no array of longs. */
final class FakeScratch implements Scratch {
  private final Set<MemorySegment> out = Collections.newSetFromMap(new IdentityHashMap<>());
  private final LongSupplier capacity;
  private final LongSupplier freeBytes;

  FakeScratch(LongSupplier capacity, LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
    this.capacity = capacity;
  }

  @Override
  public synchronized Optional<MemorySegment> take() {
    if (roomBytes() < Pages.pageBytes()) {
      return Optional.empty();
    }
    MemorySegment page = MemorySegment.ofArray(new double[(int) Pages.pageBytes() / Long.BYTES]);
    out.add(page);
    return Optional.of(page);
  }

  @Override
  public synchronized void give(MemorySegment page) {
    Invariant.check(out.remove(page), "a page is given back once");
    // So that whoever still reads it is found out.
    page.fill((byte) 0x5A);
  }

  @Override
  public long roomBytes() {
    return Math.max(0, capacity.getAsLong() - bytes());
  }

  @Override
  public long freeDiskBytes() {
    return freeBytes.getAsLong();
  }

  synchronized long bytes() {
    return out.size() * Pages.pageBytes();
  }
}
