package dev.tallymark.server.host;

import dev.tallymark.node.fleet.Priority;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives the threads of lower lanes a higher nice value. The JVM does that itself when it has the
 * right options, whereas a call through the foreign function interface takes megabytes to set up.
 */
public final class ThreadPriorities {
  private ThreadPriorities() {}

  /** Without these, a JVM on Linux ignores the priorities of threads. */
  public static List<String> jvmOptions() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return List.of();
    }
    // The policy comes with a warning that raising a priority takes a privilege. None is raised.
    var options = new ArrayList<>(List.of("-XX:ThreadPriorityPolicy=1", "-XX:-PrintWarnings"));
    for (int priority = Thread.MIN_PRIORITY; priority <= Thread.MAX_PRIORITY; priority++) {
      options.add("-XX:JavaPriority" + priority + "_To_OSPriority=" + niceValue(priority));
    }
    return options;
  }

  static int of(Priority priority) {
    return switch (priority) {
      case CRITICAL -> Thread.NORM_PRIORITY;
      case NORMAL -> Thread.NORM_PRIORITY - 1;
      case BACKGROUND -> Thread.NORM_PRIORITY - 3;
    };
  }

  /** Each step down leaves a thread a third of its share of a full CPU. */
  private static int niceValue(int priority) {
    return Math.clamp(5L * (Thread.NORM_PRIORITY - priority), 0, 19);
  }
}
