package dev.tallymark.server.log;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Logger;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Sends all that a process logs, its libraries' too, to standard error as lines of JSON. */
public final class JsonLog implements SLF4JServiceProvider {
  private static final String NODE = "tallymark.node";

  private final Map<String, Logger> loggers = new ConcurrentHashMap<>();
  private final IMarkerFactory markers = new BasicMarkerFactory();

  /** Before anything has asked for a logger. */
  public static void install(String node) {
    System.setProperty(NODE, node);
    System.setProperty("slf4j.internal.verbosity", "WARN");
    System.setProperty("slf4j.provider", JsonLog.class.getName());
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name -> loggers.computeIfAbsent(name, JsonLog::logger);
  }

  private static Logger logger(String name) {
    // Raft reports every message that it could not send.
    Level least = name.startsWith("io.microraft") ? Level.ERROR : Level.INFO;
    return new JsonLogger(
        System.getProperty(NODE, ""), name, least, line -> System.err.println(line));
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return markers;
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0.99";
  }

  @Override
  public void initialize() {}
}
