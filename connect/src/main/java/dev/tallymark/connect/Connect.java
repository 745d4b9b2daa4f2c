package dev.tallymark.connect;

import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** {@code tallymark connect}. It is a program of its own, so that no node loads Kafka's jars. */
@Command(
    name = "tallymark connect",
    description =
        "Connects a fleet to Kafka, PostgreSQL and webhooks. Each runs until it is killed, which is always safe.",
    mixinStandardHelpOptions = true,
    version = "tallymark ${sys:tallymark.version:-(built from source)}",
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      KafkaSourceCommand.class,
      KafkaSinkCommand.class,
      PostgresCommand.class,
      WebhookCommand.class
    })
public final class Connect {
  private Connect() {}

  public static void main(String[] arguments) {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.showDateTime", "true");
    System.getProperties()
        .putIfAbsent("org.slf4j.simpleLogger.dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.showThreadName", "false");
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.showShortLogName", "true");
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "warn");
    System.exit(
        new CommandLine(new Connect())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(Duration.class, Connect::span)
            .setExecutionExceptionHandler(Connect::failed)
            .execute(arguments));
  }

  private static Duration span(String text) {
    if (!text.matches("\\d{1,9}(ms|s|m|h)")) {
      throw new CommandLine.TypeConversionException("a span is written like 500ms, 5s, 2m or 1h");
    }
    return text.endsWith("ms")
        ? Duration.ofMillis(Long.parseLong(text.replace("ms", "")))
        : Duration.parse("PT" + text);
  }

  private static int failed(
      Exception failure, CommandLine command, CommandLine.ParseResult parsed) {
    var text = new StringBuilder("error");
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      text.append(": ")
          .append(
              cause instanceof Stop || cause.getClass() == IOException.class
                  ? cause.getMessage()
                  : cause);
    }
    command.getErr().println(text);
    return CommandLine.ExitCode.SOFTWARE;
  }
}
