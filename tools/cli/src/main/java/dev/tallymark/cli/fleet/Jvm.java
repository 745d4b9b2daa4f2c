package dev.tallymark.cli.fleet;

import com.sun.management.OperatingSystemMXBean;
import dev.tallymark.server.host.ThreadPriorities;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The options of each role's JVM. */
public final class Jvm {
  /** A limit, not a size: enough for the largest bodies, and a quiet depot uses a few MiB of it. */
  static final String DEPOT_HEAP = "2g";

  static final String PROXY_HEAP = "1g";

  private static final List<String> COMMON =
      List.of(
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          // Only address space. It must exceed the stack that programs are examined on.
          "-Xss8m",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Djava.net.preferIPv4Stack=true",
          "-Dio.netty.leakDetection.level=disabled",
          "-Dio.netty.jfr.enabled=false",
          "-Dio.netty.machineId=00:00:00:00:00:00",
          "-Dvertx.disableMetrics=true",
          "-Dvertx.disableWebsockets=true");

  /** A fleet has more than a thousand of these, so each is as small as it can be. */
  private static final List<String> SMALL =
      List.of(
          "-XX:+UseSerialGC",
          "-Xms10m",
          "-XX:NewSize=4m",
          "-XX:TieredStopAtLevel=1",
          // What runs once a second would otherwise be interpreted for minutes, and be compiled
          // piece by piece during closes, at every depot at once.
          "-XX:CompileThresholdScaling=0.02",
          "-XX:CompileCommand=quiet",
          // As a nice value: a close or a takeover goes before compiling it.
          "-XX:CompilerThreadPriority=5",
          // Else the growth of the code brings a full collection, also during a close.
          "-XX:SweeperThreshold=100",
          "-XX:MinHeapFreeRatio=10",
          "-XX:MaxHeapFreeRatio=20",
          "-XX:-ShrinkHeapInSteps",
          "-Dtallymark.sweep=true",
          // Profiles are for the compiler that these do not use.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-AOTReplayTraining",
          // These two would wake an idle process five times a second.
          "-XX:AsyncDeflationInterval=60000",
          "-XX:ServiceThreadCleanupInterval=60000",
          "-XX:ActiveProcessorCount=1",
          "-XX:ReservedCodeCacheSize=32m",
          "-XX:TrimNativeHeapInterval=15000",
          // Netty's default allocator begins with megabytes.
          "-Dio.netty.allocator.type=pooled",
          "-Dio.netty.allocator.maxOrder=4");

  /**
   * Code for starting and for compiling programs, which is not worth the memory of compiling early.
   */
  private static final List<String> SELDOM_RUN =
      List.of(
          "dev/tallymark/language",
          "dev/tallymark/analyzer",
          "org/antlr",
          "java/lang/classfile",
          "java/lang/constant",
          "java/lang/reflect",
          "jdk/internal/classfile",
          "jdk/internal/constant",
          "jdk/internal/loader",
          "java/math",
          "java/util/jar",
          "sun/reflect",
          "sun/security/ec",
          "sun/security/jca",
          "sun/security/rsa",
          "sun/security/ssl",
          "sun/security/util",
          "sun/security/x509",
          "sun/util",
          "tools/jackson/databind/deser",
          "tools/jackson/databind/introspect",
          "tools/jackson/databind/type",
          "sun/invoke");

  private static final long LEAST_TALLY_MIB = 512;

  // Beyond this, pointers double in size and the class cache no longer fits.
  private static final long MOST_TALLY_MIB = 28 << 10;

  private static final long MOST_TALLY_YOUNG_MIB = 2 << 10;

  private Jvm() {}

  public static String java() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  static List<String> depot(String heap) {
    Stream<String> later =
        SELDOM_RUN.stream()
            .map("-XX:CompileCommand=CompileThresholdScaling,%s/*.*,100.0"::formatted);
    var own = new ArrayList<>(SMALL);
    own.add("-XX:MaxNewSize=" + youngMib(heap) + "m");
    later.forEach(own::add);
    return withHugePages(join(own, heap));
  }

  /**
   * What lives on cannot use the young generation's part of the heap, but a node's limits are
   * shares of the whole. So that part must be small.
   */
  private static long youngMib(String heap) {
    return Math.clamp(mib(heap) / 8, 4, 32);
  }

  private static long mib(String heap) {
    double size = Double.parseDouble(heap.substring(0, heap.length() - 1));
    return (long) (heap.endsWith("g") || heap.endsWith("G") ? size * 1024 : size);
  }

  /** For the few and busy (tally nodes, the proxy, hubs): both compilers, and short pauses. */
  public static List<String> busy(String heap) {
    return join(g1(4, 50), heap);
  }

  private static List<String> g1(int mostCollectors, int pauseMillis) {
    int collectors = Math.min(mostCollectors, Runtime.getRuntime().availableProcessors());
    return List.of(
        // The optimizing compiler of JDK 25 can crash after escape analysis (JDK-8376104).
        "-XX:-DoEscapeAnalysis",
        "-XX:+UseG1GC",
        "-Xms64m",
        "-XX:MaxGCPauseMillis=" + pauseMillis,
        "-XX:ParallelGCThreads=" + collectors);
  }

  /**
   * A pause stops all its workers, so it has more collectors. Its heap stays near what is alive,
   * since the store's files need the rest of the memory.
   */
  static List<String> tally(String heap) {
    var own = new ArrayList<>(g1(8, 30));
    own.add("-XX:MaxNewSize=" + Math.min(mib(heap) / 2, MOST_TALLY_YOUNG_MIB) + "m");
    if (mib(heap) >= 4 * MOST_TALLY_YOUNG_MIB) {
      // Else a busy node shrinks it for the pause goal, and has as long pauses four times as often.
      own.addAll(List.of("-XX:+UnlockExperimentalVMOptions", "-XX:G1NewSizePercent=30"));
    }
    // Else a backfill's pauses make the heap grow, though that does not shorten them.
    own.add("-XX:GCTimeRatio=4");
    own.add("-Dtallymark.trim=true");
    // A node has much warm code. With the usual limits, optimizing it takes twice as long.
    own.addAll(List.of("-XX:FreqInlineSize=120", "-XX:InlineSmallCode=1000"));
    return withHugePages(join(own, heap));
  }

  /**
   * With small pages most reads miss the TLB too: at a tally node because its state is large, and
   * at a depot because it wakes up cold for each call.
   */
  private static List<String> withHugePages(List<String> others) {
    var options = new ArrayList<>(others);
    if (Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage"))) {
      options.add("-XX:+UseTransparentHugePages");
    }
    return options;
  }

  /** The tally nodes of a machine may use half of its memory between them. */
  static String tallyHeap(long tallies) {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp((memory >> 20) / 2 / Math.max(1, tallies), LEAST_TALLY_MIB, MOST_TALLY_MIB)
        + "m";
  }

  private static List<String> join(List<String> own, String heap) {
    return Stream.of(COMMON, ThreadPriorities.jvmOptions(), own, List.of("-Xmx" + heap))
        .flatMap(List::stream)
        .toList();
  }
}
