package dev.tallymark.node;

import dev.tallymark.engine.Pages;
import java.lang.foreign.MemorySegment;

/**
 * Pages for state that several programs share. They spill as a program's do, and each program
 * answers for its share through {@link Leash#share}.
 */
public final class Commons implements Pages {
  private final Lodging.Room room;

  Commons(Lodging.Room room) {
    this.room = room;
  }

  @Override
  public MemorySegment take() {
    return room.take();
  }

  @Override
  public void give(MemorySegment page) {
    room.give(page);
  }

  public long diskBytes() {
    return room.diskBytes();
  }

  /** The state has been dropped, and is never touched again. */
  public void vacate() {
    room.vacate();
  }
}
