package dev.tallymark.tally.checkpoint;

import dev.tallymark.engine.Engine;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.FileStore;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes an engine's next layer, a slice at a time. For one thread at a time. */
public final class LayerSave {
  /** A file costs a sync, and thousands of programs keep less than this. */
  private static final int MOST_INLINE_BYTES = 64 << 10;

  private final StageLayers before;
  private final Engine.Saving saving;
  private final FileStore folder;
  private final Output output = new Output();
  private final Out inline = new Out();
  private FileStore.@Nullable Writer file;
  private long bytesWritten;

  /** {@code before} is the engine's last save, or none to save it whole. */
  public LayerSave(Engine engine, StageLayers before, FileStore folder) {
    this.before = before;
    this.folder = folder;
    saving = engine.beginLayer(!before.isEmpty());
  }

  /** Writes about so many rows. With the last come all the layers, whose files need a sync. */
  public Optional<StageLayers> write(int rows) {
    try {
      if (!saving.write(output, rows)) {
        return Optional.empty();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    SavedLayer layer =
        file == null
            ? new SavedLayer.Inline(inline.toBytes())
            : new SavedLayer.InFile(file.finish());
    return Optional.of(before.with(saving.olderLayers(), layer));
  }

  /** See {@link Engine.Saving#awaitsRow}. */
  public boolean awaitsRow() {
    return saving.awaitsRow();
  }

  public long bytesWritten() {
    return bytesWritten;
  }

  /** An engine that has been dropped is not touched, since its pages are somebody else's by now. */
  public void abandon(boolean hasEngine) {
    if (hasEngine) {
      saving.abandon();
    }
    if (file != null) {
      file.close();
    }
  }

  private final class Output extends OutputStream {
    @Override
    public void write(int octet) {
      write(new byte[] {(byte) octet}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
      bytesWritten += length;
      if (file == null && bytesWritten > MOST_INLINE_BYTES) {
        file = folder.create();
        file.append(inline.toBytes(), 0, inline.size());
      }
      if (file == null) {
        inline.raw(bytes, from, length);
      } else {
        file.append(bytes, from, length);
      }
    }
  }
}
