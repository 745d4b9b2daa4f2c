package dev.tallymark.server.log;

import dev.tallymark.server.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** One line for each event. docs/monitoring.md lists its members. */
final class JsonLogger extends LegacyAbstractLogger {
  private static final int MAX_CAUSES = 8;
  private static final int MAX_FRAMES = 40;

  private final String node;
  private final Level least;
  private final transient Consumer<String> lines;

  JsonLogger(String node, String name, Level least, Consumer<String> lines) {
    this.node = node;
    this.name = name;
    this.least = least;
    this.lines = lines;
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level,
      @Nullable Marker marker,
      @Nullable String pattern,
      Object @Nullable [] arguments,
      @Nullable Throwable thrown) {
    ObjectNode line =
        Json.object()
            .put("time", Instant.ofEpochMilli(System.currentTimeMillis()).toString())
            .put("level", level.name())
            .put("node", node)
            .put("logger", name.substring(name.lastIndexOf('.') + 1))
            .put("message", MessageFormatter.basicArrayFormat(pattern, arguments))
            .put("event", pattern);
    if (thrown != null) {
      ArrayNode causes = line.putArray("causes");
      for (Throwable cause = thrown;
          cause != null && causes.size() < MAX_CAUSES;
          cause = cause.getCause()) {
        describe(cause, causes.addObject());
      }
    }
    lines.accept(line.toString());
  }

  private static void describe(Throwable cause, ObjectNode json) {
    json.put("type", cause.getClass().getName());
    if (isDiscreet(cause)) {
      json.put("message", cause.getMessage());
    }
    ArrayNode stack = json.putArray("stack");
    Stream.of(cause.getStackTrace())
        .limit(MAX_FRAMES)
        .forEach(frame -> stack.add(frame.toString()));
  }

  /** Parsers quote what they choke on, which may be private (I1). So only known kinds may speak. */
  private static boolean isDiscreet(Throwable thrown) {
    Throwable cause = thrown.getCause();
    if (cause != null && cause.toString().equals(thrown.getMessage())) {
      return false;
    }
    return thrown.getClass().getName().startsWith("dev.tallymark.")
        || thrown instanceof VirtualMachineError
        || thrown instanceof LinkageError
        || thrown instanceof RocksDBException
        || thrown instanceof java.net.SocketException
        || thrown instanceof java.nio.file.FileSystemException
        || thrown.getClass() == IOException.class
        || thrown instanceof NullPointerException
        || thrown instanceof ClassCastException;
  }

  @Override
  protected @Nullable String getFullyQualifiedCallerName() {
    return null;
  }

  @Override
  public boolean isTraceEnabled() {
    return false;
  }

  @Override
  public boolean isDebugEnabled() {
    return false;
  }

  @Override
  public boolean isInfoEnabled() {
    return least.toInt() <= Level.INFO.toInt();
  }

  @Override
  public boolean isWarnEnabled() {
    return least.toInt() <= Level.WARN.toInt();
  }

  @Override
  public boolean isErrorEnabled() {
    return true;
  }
}
