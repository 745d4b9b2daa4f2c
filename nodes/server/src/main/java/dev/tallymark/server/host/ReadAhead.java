package dev.tallymark.server.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The system reads far around each miss in a mapped file, which is waste for a hash table. */
final class ReadAhead {
  private static final Logger LOG = LoggerFactory.getLogger(ReadAhead.class);
  private static final int MADV_RANDOM = 1;

  private ReadAhead() {}

  /** It is only advice, so a system that does not take it is merely slower. */
  @SuppressWarnings("restricted")
  static void turnOff(MemorySegment mapped) {
    try {
      Linker linker = Linker.nativeLinker();
      int _ =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("madvise"),
                      FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT))
                  .invokeExact(mapped, mapped.byteSize(), MADV_RANDOM);
    } catch (Throwable e) {
      LOG.warn("reading ahead stays on for a file: {}", e.toString());
    }
  }
}
