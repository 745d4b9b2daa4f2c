package dev.tallymark.cli.remote;

import dev.tallymark.cli.remote.Receipt.Late;
import dev.tallymark.cli.remote.Rows.Row;
import dev.tallymark.client.Calls;
import dev.tallymark.client.Refused;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark ingest}. */
@Command(
    name = "ingest",
    description = "Sends facts from CSV or NDJSON files to their depots.",
    footer = {
      "%nA CSV file's first line names its columns. Each row goes to the depot in its owner column. A depot stores a fact once, so it is always safe to run this again.",
      "Example: tallymark ingest scan monday.csv --late-rows late.ndjson"
    })
public final class IngestCommand extends RemoteCommand {
  private static final int LATE_SHOWN = 10;
  private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(2);

  @Parameters(index = "0", paramLabel = "STREAM", description = "Such as scan.")
  private String stream;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Or - for standard input.")
  private List<String> files;

  @Option(
      names = "--keep-late",
      description = "Rows whose time is closed go to STREAM_late, instead of being refused.")
  private boolean keepLate;

  @Option(
      names = "--late-rows",
      paramLabel = "FILE",
      description = "Adds the rows that were not stored to this file, as NDJSON.")
  private @Nullable Path lateFile;

  @Option(
      names = "--delimiter",
      paramLabel = "C",
      description = "Between the fields of CSV; tab for a tab. Default: a comma.")
  private String delimiter = ",";

  private final Map<String, Calls> sites = new ConcurrentHashMap<>();
  private Receipt receipt = new Receipt(Optional.empty());

  @Override
  Duration usualTimeout() {
    return Duration.ofMinutes(5);
  }

  @Override
  synchronized void attemptFailed(URI node, IOException e) {
    receipt.retried();
    super.attemptFailed(node, e);
  }

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    if (delimiter.length() != 1 && !delimiter.equals("tab")) {
      throw Failure.usage("A delimiter is one character, or tab.");
    }
    for (String file : files) {
      if (!file.equals("-") && !Files.isReadable(Path.of(file))) {
        throw Failure.usage(file + ": there is no such file, or it may not be read");
      }
      if (lateFile != null
          && Files.exists(lateFile)
          && !file.equals("-")
          && Files.isSameFile(lateFile, Path.of(file))) {
        throw Failure.usage("--late-rows must not be one of the files that are read.");
      }
    }
    JsonNode columns = columns(fleet);
    receipt = new Receipt(Optional.ofNullable(lateFile));
    boolean complete = false;
    try (var _ = receipt;
        var intake =
            new Intake(files, columns, delimiter.equals("tab") ? '\t' : delimiter.charAt(0))) {
      long told = System.nanoTime();
      for (List<Row> rows = intake.next(); !rows.isEmpty(); rows = intake.next()) {
        var byDepot =
            rows.stream()
                .collect(
                    Collectors.groupingBy(Row::depot, LinkedHashMap::new, Collectors.toList()));
        Together.each(byDepot.values(), own -> send(fleet, own));
        if (System.nanoTime() - told > PROGRESS_NANOS) {
          told = System.nanoTime();
          note(rows.getLast().place() + ": " + receipt.summary());
        }
      }
      complete = true;
    } finally {
      report(complete);
    }
    return receipt.count(Late.REFUSED) + receipt.count(Late.EXPIRED) == 0
        ? Exit.DONE
        : Exit.IN_PART;
  }

  private JsonNode columns(Fleet fleet) throws IOException, InterruptedException {
    var names = new ArrayList<String>();
    JsonNode schema = fleet.atAnyDepot().get("/v1/schema");
    if (!schema.has("depot")) {
      throw Failure.usage("Facts go to a depot, so --url must name its nodes, and no tally node.");
    }
    JsonNode streams = schema.path("streams");
    // Each stream is followed by its companion for late facts, which only the depot writes.
    for (int i = 0; i < streams.size(); i += 2) {
      names.add(streams.get(i).path("name").asString());
      if (names.getLast().equals(stream)) {
        return streams.get(i).path("columns");
      }
    }
    throw Failure.usage(
        "`" + stream + "` is not one of the streams: " + String.join(", ", names) + ".");
  }

  /** One late row gets its whole batch refused, so the others go again without it. */
  private int send(Fleet fleet, List<Row> batch) throws IOException, InterruptedException {
    String depot = batch.getFirst().depot();
    if (fleet.urls().isEmpty() && !sites.containsKey(depot) && !fleet.depots().contains(depot)) {
      throw new Failure(
          Exit.NO, batch.getFirst().place() + ": this line's depot is not in cluster.json.");
    }
    Calls site = sites.computeIfAbsent(depot, fleet::asDepot);
    String path = "/v1/facts/" + segment(stream) + (keepLate ? "?late=keep" : "");
    for (List<Row> rows = batch; !rows.isEmpty(); ) {
      try {
        JsonNode reply =
            site.call(
                "POST",
                path,
                rows.stream().map(Row::fact).collect(Collectors.joining("\n", "", "\n")));
        int stored = withoutLate(rows, reply, Late.KEPT).size();
        receipt.stored(depot, stored);
        return stored;
      } catch (Refused e) {
        JsonNode problem = e.problem();
        if (problem.has("line")) {
          String what =
              problem
                  .path("detail")
                  .asString()
                  .replaceAll("^Line \\d+ \\(counting from 0\\)| Nothing was stored\\.$", "");
          throw new Failure(
              Failure.ofCall(e).exit(),
              rows.get(problem.get("line").asInt()).place() + ": this line" + what);
        }
        if (problem.path("late").isEmpty()) {
          throw e;
        }
        rows =
            withoutLate(
                rows, problem, problem.has("expired_through") ? Late.EXPIRED : Late.REFUSED);
      }
    }
    return 0;
  }

  private List<Row> withoutLate(List<Row> rows, JsonNode reply, Late why) {
    var late = new BitSet();
    reply.path("late").forEach(line -> late.set(line.asInt()));
    late.stream().forEach(line -> receipt.late(rows.get(line), why));
    return IntStream.range(0, rows.size())
        .filter(line -> !late.get(line))
        .mapToObj(rows::get)
        .toList();
  }

  private void report(boolean complete) {
    show(
        receipt.asJson().put("complete", complete),
        () -> {
          say(receipt.summary() + ".");
          receipt.firstLate(LATE_SHOWN).forEach(line -> say("  " + line));
          if (receipt.count(Late.REFUSED) > 0 && !keepLate) {
            say(
                "Their time is closed. --keep-late puts such rows in "
                    + stream
                    + "_late"
                    + (lateFile == null
                        ? ", and --late-rows FILE saves them."
                        : ". They are in " + lateFile + "."));
          }
          if (!complete) {
            say("It stopped before the end. It is safe to run again: no row is stored twice.");
          }
        });
    out().flush();
  }
}
