package dev.tallymark.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.client.Calls;
import dev.tallymark.client.Caveats;
import dev.tallymark.client.Refused;
import dev.tallymark.client.TallyClient;
import dev.tallymark.input.TimeRule;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.JsonNode;

/**
 * A command that calls a running fleet. Results go to standard output, and all else to standard
 * error.
 */
@Command(sortOptions = false, abbreviateSynopsis = true)
abstract class RemoteCommand implements Callable<Integer> {
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long COMPLAINT_NANOS = TimeUnit.SECONDS.toNanos(10);

  @Spec private CommandSpec spec;

  @Option(names = "--json", description = "Prints JSON, for scripts.")
  boolean json;

  @ArgGroup(validate = false, heading = "%nFinding the fleet:%n")
  private Whereabouts whereabouts = new Whereabouts();

  private long nextComplaint = System.nanoTime() + QUIET_NANOS;

  private volatile boolean mayHaveActed;

  abstract Exit run(Fleet fleet) throws IOException, InterruptedException;

  Duration usualTimeout() {
    return Duration.ofSeconds(20);
  }

  @Override
  public final Integer call() throws InterruptedException {
    try {
      return run(whereabouts.find(usualTimeout(), this::attemptFailed)).code();
    } catch (IOException e) {
      return report(Failure.ofCall(e));
    } catch (TypeConversionException e) {
      return report(Failure.usage(String.valueOf(e.getMessage())));
    } catch (Failure failure) {
      return report(failure);
    } finally {
      out().flush();
    }
  }

  private int report(Failure failure) {
    String message = String.valueOf(failure.getMessage());
    note(message.matches("(?s)(error|warning)\\[.*") ? message : "error: " + message);
    return failure.exit().code();
  }

  /** One node that is down is no news, but a wait must not look like a hang. */
  synchronized void attemptFailed(URI node, IOException e) {
    mayHaveActed |= !(e instanceof ConnectException);
    if (System.nanoTime() - nextComplaint > 0) {
      nextComplaint = System.nanoTime() + COMPLAINT_NANOS;
      note("Trying again: " + node + ": " + Failure.why(e));
    }
  }

  /**
   * Whether a time was typed as a number that only a manual clock takes. Such a time is sent bare,
   * for the fleet to judge. All others are settled, whatever their year.
   */
  boolean hasDoubtfulTime() {
    return spec.args().stream()
        .filter(
            arg -> Arrays.stream(arg.converters()).anyMatch(Times.TimeConverter.class::isInstance))
        .flatMap(arg -> arg.stringValues().stream())
        .anyMatch(Times::isDoubtful);
  }

  /** One of the command's times, as a call takes it. */
  String sent(long time) {
    return time + (hasDoubtfulTime() || TimeRule.UNKNOWN.keeps(time, false) ? "" : "ms");
  }

  /** For a command whose times the fleet does not judge. */
  void refuseDoubtfulTimeOnAWallClock(Calls tally) throws IOException, InterruptedException {
    if (hasDoubtfulTime()
        && tally
            .getIfServed("/v1/schema")
            .filter(it -> it.path("live").asBoolean(false))
            .isPresent()) {
      throw new Failure(
          Exit.NO,
          "A time is a number that lies outside the years 2000 to 2099 as milliseconds. Write it as in 2027-01-04T09:30:00Z, or put `ms` after it if it is right.");
    }
  }

  /** For the command's times. */
  TallyClient asker(Fleet fleet) {
    return hasDoubtfulTime() ? fleet.subscriber() : fleet.subscriber().inMilliseconds();
  }

  PrintWriter out() {
    return spec.commandLine().getOut();
  }

  PrintWriter err() {
    return spec.commandLine().getErr();
  }

  void say(String line) {
    out().println(Table.printableLines(line));
  }

  void note(String line) {
    err().println(Table.printableLines(line));
    err().flush();
  }

  /** Prints the document for a script, or else runs what shows it to a person. */
  Exit show(JsonNode document, Runnable forPeople) {
    if (json) {
      out().println(document.toPrettyString());
    } else {
      forPeople.run();
    }
    return Exit.DONE;
  }

  /** A 404 after an attempt whose reply was lost may be that attempt's doing. */
  void delete(Calls calls, String path) throws IOException, InterruptedException {
    try {
      calls.call("DELETE", path, "");
    } catch (Refused e) {
      if (e.status() != 404 || !mayHaveActed) {
        throw e;
      }
    }
  }

  static String segment(String name) {
    return URLEncoder.encode(name, UTF_8).replace("+", "%20");
  }

  static String program(String name) {
    return "/v1/programs/" + segment(name);
  }

  void warnOf(Caveats caveats) {
    out().flush();
    caveats.sentences().forEach(sentence -> note("warning: " + sentence));
  }
}
