package dev.tallymark.connect;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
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
    System.exit(commandLine().execute(arguments));
  }

  static CommandLine commandLine() {
    return new CommandLine(new Connect())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, Connect::span)
        .registerConverter(URI.class, Connect::url)
        .setParameterExceptionHandler(Connect::misused)
        .setExecutionExceptionHandler(Connect::failed);
  }

  private static URI url(String text) {
    try {
      var url = new URI(text);
      if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("(?i)https?")) {
        throw new CommandLine.TypeConversionException(
            "it must be an http or https URL, with a host");
      }
      return url;
    } catch (URISyntaxException e) {
      throw new CommandLine.TypeConversionException(
          "it is not a URL: " + e.getReason() + " at index " + e.getIndex());
    }
  }

  /** Quotes only the names of options, since any other argument may hold a secret. */
  private static int misused(CommandLine.ParameterException misuse, String[] arguments) {
    CommandLine command = misuse.getCommandLine();
    String text = String.valueOf(misuse.getMessage());
    for (String argument : arguments) {
      if (!argument.matches("--?[a-z-]+")) {
        String value = argument.replaceFirst("^--?[a-z-]+=", "");
        String option = argument.substring(0, argument.length() - value.length());
        text =
            text.replace("'" + argument + "'", "'" + option + "...'")
                .replace("'" + value + "'", "'...'");
      }
    }
    command.getErr().println(text);
    if (!CommandLine.UnmatchedArgumentException.printSuggestions(misuse, command.getErr())) {
      command.usage(command.getErr());
    }
    return CommandLine.ExitCode.USAGE;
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
    command.getErr().println("error" + causes(failure));
    return CommandLine.ExitCode.SOFTWARE;
  }

  /** Each comes after a colon. */
  static String causes(Throwable failure) {
    var text = new StringBuilder();
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      text.append(": ")
          .append(
              cause instanceof Stop || cause.getClass() == IOException.class
                  ? cause.getMessage()
                  : cause);
    }
    return text.toString();
  }
}
