package dev.tallymark.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Unmatched;

/** Holds a place in the help. {@code bin/tallymark} runs the connectors from a jar of their own. */
@Command(
    name = "connect",
    description = "Feeds a depot from Kafka, or sends answers to Kafka or a webhook.")
final class ConnectCommand implements Callable<Integer> {
  @Unmatched private List<String> arguments = new ArrayList<>();

  @Override
  public Integer call() {
    System.err.println("Run: java -jar tallymark-connect.jar " + String.join(" ", arguments));
    return ExitCode.USAGE;
  }
}
