package dev.tallymark.cli.remote;

import dev.tallymark.client.Refused;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark deploy}. */
@Command(
    name = "deploy",
    description = "Starts a program on the fleet.",
    footer = "%nExample: tallymark deploy missing.dl --since now-24h")
public final class DeployCommand extends RemoteCommand {
  @Parameters(
      paramLabel = "PROGRAM.dl",
      description = "The rules. To deploy the same again changes nothing.")
  private String file;

  @Option(names = "--name", description = "Default: the file's, without .dl.")
  private @Nullable String name;

  @Option(
      names = "--since",
      paramLabel = "T",
      converter = Times.TimeConverter.class,
      description = "It sees the facts from this time on. Default: now, or 0 under a manual clock.")
  private @Nullable Long since;

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    if (name == null && file.equals("-")) {
      throw Failure.usage("A program from standard input needs a --name.");
    }
    String chosen =
        name != null
            ? name
            : String.valueOf(Path.of(file).getFileName()).replaceFirst("\\.dl$", "");
    String source = Whereabouts.read(file);
    JsonNode added;
    try {
      added =
          fleet
              .asAnalyst()
              .call("PUT", program(chosen) + (since == null ? "" : "?since=" + since), source);
    } catch (Refused e) {
      if (e.status() != 422) {
        throw e;
      }
      show(e.problem(), () -> {});
      // The node knows the program by its name, and an editor by its file.
      throw new Failure(
          Exit.NO,
          e.problem()
              .path("detail")
              .asString()
              .replace("--> " + chosen + ".dl:", "--> " + file + ":"));
    }
    added.path("warnings").forEach(warning -> note("warning: " + warning.asString()));
    return show(
        added,
        () -> {
          say(
              chosen
                  + " is deployed, on the facts since "
                  + Times.show(added.path("since").asLong())
                  + ".");
          outputs(added).forEach(line -> say("  " + line));
          say("Watch it with `tallymark tail " + chosen + "`.");
        });
  }

  /** What each output waits for. */
  static List<String> outputs(JsonNode analysis) {
    var lines = new ArrayList<String>();
    analysis
        .path("outputs")
        .forEachEntry(
            (output, report) -> {
              String needs =
                  report
                      .path("needs")
                      .valueStream()
                      .map(
                          need ->
                              "%s has closed %s through %s"
                                  .formatted(
                                      need.path("depots").asString(),
                                      need.path("stream")
                                          .asString()
                                          .replaceFirst("^tick$", "a stream"),
                                      need.path("through").asString()))
                      .distinct()
                      .collect(Collectors.joining(", and "));
              lines.add(output + (needs.isEmpty() ? " streams" : " waits until " + needs));
            });
    return lines;
  }
}
