package dev.tallymark.server.host;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Decides which mapped files give way, once the page cache cannot hold them all. For any thread.
 *
 * <p>A miss in such a file reads one page, where the system would read megabytes and evict as much.
 * Linux also ceases to count the uses of its pages, so they leave the cache before those of other
 * files. That is why no file gives way while all fit.
 */
final class CachePressure {
  private final LongSupplier cacheBytes;
  private final Set<MappedFile> mapped = new HashSet<>();

  /** Those that may give way, and have yet to be told to. */
  private final Set<MappedFile> willing = new HashSet<>();

  private long mappedBytes;

  CachePressure(LongSupplier cacheBytes) {
    this.cacheBytes = cacheBytes;
  }

  /** The memory of the machine or the container, less the heap and a tenth for all else. */
  static long ofThisMachine() {
    return Machine.BYTES / 10 * 9 - Runtime.getRuntime().totalMemory();
  }

  /** Notes that a file is mapped, and returns those that must give way now. */
  synchronized List<MappedFile> add(MappedFile file, boolean mayGiveWay) {
    mappedBytes += mapped.add(file) ? file.bytes() : 0;
    if (mayGiveWay) {
      willing.add(file);
    }
    if (willing.isEmpty() || mappedBytes <= cacheBytes.getAsLong()) {
      return List.of();
    }
    List<MappedFile> all = List.copyOf(willing);
    willing.clear();
    return all;
  }

  synchronized void remove(MappedFile file) {
    mappedBytes -= mapped.remove(file) ? file.bytes() : 0;
    willing.remove(file);
  }

  /** A node that has no such files is spared the loading of the management classes. */
  private static final class Machine {
    static final long BYTES =
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
  }
}
