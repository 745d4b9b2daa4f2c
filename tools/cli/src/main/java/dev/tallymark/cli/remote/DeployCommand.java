package dev.tallymark.cli.remote;

import dev.tallymark.client.Refused;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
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
    footer = "%nExample: tallymark deploy missing.dl --start now-24h")
public final class DeployCommand extends RemoteCommand {
  @Parameters(
      paramLabel = "PROGRAM.dl",
      description = "The rules. To deploy the same again changes nothing.")
  private String file;

  @Option(names = "--name", description = "Default: the file's, without .dl.")
  private @Nullable String name;

  @Option(
      names = "--start",
      paramLabel = "T",
      converter = Times.TimeConverter.class,
      description =
          "It gives the answers that become final after this time, and reads as far back as they"
              + " need. Default: now, or the beginning under a manual clock or with --since.")
  private @Nullable Long start;

  // Lets a program run although facts that it would read have expired. It is off because hiding
  // facts can change the answers. Use it only when those facts are gone (docs/programs.md). The
  // gain was not measured. See journal/expiry-is-an-entry-in-the-log.md.
  @Option(
      names = "--since",
      paramLabel = "T",
      converter = Times.TimeConverter.class,
      description = "Hides the facts before this time, which may change the answers.")
  private @Nullable Long since;

  // The critical lane shields a program from all others: beside 100 backfills and a runaway, the
  // p99 wait of `missing` was 77 ms, and 92 ms alone. The default is normal, since only the admin
  // may choose critical and programs in different lanes share no work. Choose critical for alerts
  // that must not wait, and background for work that can. See
  // journal/a-lane-is-a-twin-of-its-own.md.
  @Option(
      names = "--priority",
      paramLabel = "P",
      description = "Its lane: critical (for the admin), normal or background. Default: normal.")
  private @Nullable String priority;

  @Option(
      names = "--local-work",
      paramLabel = "WHERE",
      description =
          "Where the joins and counts of one depot run: depots or shards. Default: on the shards if they would crowd a depot.")
  private @Nullable String localWork;

  @Option(
      names = "--readers",
      paramLabel = "GROUP",
      split = ",",
      description = "Only these groups, you and admins may read it. Default: everybody.")
  private List<String> readers = List.of();

  // Changes a running program while its subscribers stay connected. It is off so that a name that
  // is taken is refused, and no program is changed by mistake. Turn it on to deploy a new version.
  // The gain was not measured. See journal/a-version-ends-behind-a-fence.md.
  @Option(
      names = "--replace",
      description =
          "Makes it a new version of the program of that name, from --start on. Its subscribers"
              + " stay connected. Default --start: the earliest time that no subscriber has passed.")
  private boolean replace;

  // This frees a replacement from the rules and facts of the earlier versions. It is off because
  // the rows that they still wait on are then never given. Turn it on if a change gets 422 for the
  // facts that its catch-up reads. The gain was not measured. See
  // journal/a-change-stops-the-old-version.md.
  @Option(
      names = "--no-handover",
      description =
          "With --replace: nothing catches up on the rows that the old version was waiting on.")
  private boolean noHandover;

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
          (replace
                  ? ProgramsCommand.asOwnerOf(chosen, fleet)
                  : ProgramsCommand.needsAdmin(priority) ? fleet.asAdmin() : fleet.asAnalyst())
              .call("PUT", program(chosen) + query(), source);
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
          say(replace ? replaced(added) : chosen + " is deployed, for " + answers(added) + ".");
          reads(added).forEach(line -> say("  it reads " + line));
          outputs(added).forEach(line -> say("  " + line));
          placement(added).ifPresent(line -> say("  " + line));
          say("Watch it with `tallymark tail " + chosen + "`.");
        });
  }

  private String query() {
    var query = new StringJoiner("&", "?", "").setEmptyValue("");
    if (replace) {
      query.add("replace=true");
    }
    if (noHandover) {
      query.add("handover=false");
    }
    if (start != null) {
      query.add("start=" + sent(start));
    }
    if (since != null) {
      query.add("since=" + sent(since));
    }
    if (priority != null) {
      query.add("priority=" + priority);
    }
    if (localWork != null) {
      query.add("local_work=" + localWork);
    }
    readers.forEach(
        group -> query.add("readers=" + URLEncoder.encode(group, StandardCharsets.UTF_8)));
    return query.toString();
  }

  static String replaced(JsonNode program) {
    return "%s has version %d, for %s."
        .formatted(
            program.path("name").asString(), program.path("version").asInt(), answers(program));
  }

  /** Which answers a program gives, in words. */
  static String answers(JsonNode program) {
    JsonNode start = program.path("start");
    long since = program.path("since").asLong();
    return (start.isNumber() ? "the answers after " + Times.show(start.asLong()) : "all answers")
        + (since == 0 ? "" : " on the facts since " + Times.show(since));
  }

  /** How far back it reads each stream, in words. */
  static List<String> reads(JsonNode program) {
    var lines = new ArrayList<String>();
    program
        .path("reads_from")
        .forEachEntry(
            (stream, from) ->
                lines.add(
                    from.isNull()
                        ? "all of " + stream
                        : stream + " from " + Times.show(from.asLong())));
    return lines;
  }

  /** Present if more leaves the depots than `explain` shows for the source alone. */
  static Optional<String> placement(JsonNode program) {
    return Optional.of(
            "the shards do the depots' own joins and counts, so the rows that it reads leave the depots")
        .filter(_ -> program.path("local_work").asString("").equals("shards"));
  }

  /** What each output waits for. */
  static List<String> outputs(JsonNode analysis) {
    var lines = new ArrayList<String>();
    JsonNode first =
        analysis
            .path("outputs")
            .valueStream()
            .map(report -> report.path("complete_from"))
            .min(Comparator.comparingLong(from -> from.longValueOpt().orElse(Long.MIN_VALUE)))
            .orElse(null);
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
              String added =
                  report.path("complete_from").longValueOpt().stream()
                      .filter(_ -> !report.get("complete_from").equals(first))
                      .mapToObj(from -> ". It was added, and is complete after " + Times.show(from))
                      .collect(Collectors.joining());
              lines.add(output + (needs.isEmpty() ? " streams" : " waits until " + needs) + added);
            });
    return lines;
  }
}
