package dev.tallymark.engine.run;

import dev.tallymark.engine.Engine;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The save of an engine that is in the middle of a row. The engine begins it after that row. */
final class DeferredSaving implements Engine.Saving {
  private final Supplier<Engine.Saving> snapshot;
  private Engine.@Nullable Saving begun;
  private boolean isAbandoned;

  DeferredSaving(Supplier<Engine.Saving> snapshot) {
    this.snapshot = snapshot;
  }

  void begin() {
    begun = snapshot.get();
  }

  @Override
  public boolean awaitsRow() {
    return begun == null && !isAbandoned;
  }

  @Override
  public boolean write(OutputStream out, int rows) throws IOException {
    return begun != null && begun.write(out, rows);
  }

  @Override
  public void abandon() {
    isAbandoned = true;
    if (begun != null) {
      begun.abandon();
    }
  }

  @Override
  public int olderLayers() {
    return begun == null ? 0 : begun.olderLayers();
  }
}
