package dev.tallymark.cli.remote;

import dev.tallymark.cli.remote.Receipt.Late;
import dev.tallymark.cli.remote.Rows.Row;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark ingest}. */
@Command(
    name = "ingest",
    description = "Sends facts from CSV or NDJSON files to their depots.",
    footer = {
      "%nA CSV file's first line names its columns. Each row goes to the depot in its owner column. A depot stores a fact once, so it is safe to run this again, unless a column that was left out has been added since.",
      "Example: tallymark ingest scan monday.csv --late-rows late.ndjson",
      "Example: tallymark ingest --history archive"
    })
public final class IngestCommand extends RemoteCommand {
  private static final int LATE_SHOWN = 10;
  private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(2);

  @Parameters(index = "0", arity = "0..1", paramLabel = "STREAM", description = "Such as scan.")
  private String stream = "";

  @Parameters(
      index = "1..*",
      arity = "0..*",
      paramLabel = "FILE",
      description = "Or - for standard input.")
  private List<String> files = List.of();

  // Keeps late facts in the stream's _late companion, where programs can read them. It is off so
  // that an ack means that the fact is in the stream itself, and counts for its answers. Turn it on
  // for rows whose time may be closed already (docs/runbook.md). The gain was not measured, and no
  // journal entry covers this switch.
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

  @ArgGroup(exclusive = false, heading = "%nLoading history:%n")
  private HistoryLoad.@Nullable Options history;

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
    if (history == null ? files.isEmpty() : !stream.isEmpty()) {
      throw Failure.usage("Give a stream and its files, or else --history DIR.");
    }
    if (history != null) {
      return loadHistory(fleet, history);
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
    var streams = new Streams(fleet, this::note);
    if (!streams.known().containsKey(stream)) {
      streams.confirm();
    }
    JsonNode columns = streams.known().get(stream);
    if (columns == null) {
      throw Failure.usage(
          "`"
              + stream
              + "` is not one of the streams: "
              + String.join(", ", streams.known().keySet())
              + ".");
    }
    receipt = new Receipt(Optional.ofNullable(lateFile));
    var sender = new FactSender(fleet, receipt, keepLate);
    boolean complete = false;
    try (var _ = receipt;
        var intake =
            new Intake(files, columns, header -> streams.columnsFor(stream, header), separator())) {
      long told = System.nanoTime();
      for (List<Row> rows = intake.next(); !rows.isEmpty(); rows = intake.next()) {
        var byDepot =
            rows.stream()
                .collect(
                    Collectors.groupingBy(Row::depot, LinkedHashMap::new, Collectors.toList()));
        Together.each(byDepot.values(), own -> sender.send(stream, own));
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

  private Exit loadHistory(Fleet fleet, HistoryLoad.Options options)
      throws IOException, InterruptedException {
    receipt = new Receipt(Optional.ofNullable(lateFile));
    try (var _ = receipt) {
      var streams = new Streams(fleet, this::note);
      var sorted =
          new SortedHistory(
              options.directory,
              options.work(),
              streams.known(),
              streams::columnsFor,
              SortedHistory.Limits.USUAL);
      var load = new HistoryLoad(options, fleet, receipt, keepLate, this::note);
      String outcome = load.run(sorted, separator());
      show(receipt.asJson().put("complete", true), () -> say(receipt.summary() + ". " + outcome));
      return receipt.count(Late.EXPIRED) == 0 ? Exit.DONE : Exit.IN_PART;
    }
  }

  private char separator() {
    return delimiter.equals("tab") ? '\t' : delimiter.charAt(0);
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
