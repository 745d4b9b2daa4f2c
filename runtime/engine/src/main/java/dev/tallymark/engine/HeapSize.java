package dev.tallymark.engine;

/** How large the heap may grow. It is read once, since the parallel collector's answer varies. */
public final class HeapSize {
  public static final long BYTES = Runtime.getRuntime().maxMemory();

  private HeapSize() {}
}
