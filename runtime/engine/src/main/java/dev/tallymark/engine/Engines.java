package dev.tallymark.engine;

import dev.tallymark.engine.run.StageEngine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;

/** Makes engines. */
public final class Engines {
  /**
   * Names the secret number that hash tables are keyed with. A node sets it before its first
   * engine, so that no program can make each probe walk a whole table.
   */
  public static final String HASH_KEY_PROPERTY = "tallymark.hashKey";

  private static final int ROWS_A_SLICE = 256;
  private static final long MAX_COPIED_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private Engines() {}

  /** What follows from the static relations alone is computed and sent by the first runs. */
  public static Engine create(Engine.Setup setup, Engine.Sink sink) {
    return create(setup, sink, Pages.HEAP);
  }

  public static Engine create(Engine.Setup setup, Engine.Sink sink, Pages pages) {
    return StageEngine.create(setup, sink, pages);
  }

  /**
   * An engine that goes on where one with the same setup was saved. It sends nothing again, and
   * reads exactly what {@link Engine#save} wrote.
   *
   * @throws IOException also if the bytes are damaged, or from another stage or version
   */
  public static Engine restore(Engine.Setup setup, Engine.Sink sink, InputStream saved)
      throws IOException {
    return restore(setup, sink, Pages.HEAP, saved);
  }

  /**
   * A copy on the heap of an engine that is at rest, and is not being saved.
   *
   * @throws Runaway if its saved form is too large for the heap
   */
  public static Engine copy(Engine engine, Engine.Setup setup, Engine.Sink sink)
      throws IOException {
    var saved = new ByteArrayOutputStream();
    Engine.Saving saving = engine.beginSave();
    while (!saving.write(saved, ROWS_A_SLICE)) {
      if (saved.size() > MAX_COPIED_BYTES) {
        saving.abandon();
        throw new Runaway("its state is too large to be copied");
      }
    }
    return restore(setup, sink, new ByteArrayInputStream(saved.toByteArray()));
  }

  public static Engine restore(Engine.Setup setup, Engine.Sink sink, Pages pages, InputStream saved)
      throws IOException {
    return beginRestore(setup, sink, pages, saved).finish();
  }

  public static Engine.Restoring beginRestore(
      Engine.Setup setup, Engine.Sink sink, Pages pages, InputStream saved) throws IOException {
    return StageEngine.restore(setup, sink, pages, saved);
  }
}
