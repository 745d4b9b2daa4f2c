package dev.tallymark.cli.remote;

import dev.tallymark.cli.remote.Receipt.Late;
import dev.tallymark.cli.source.TimeUnitOption;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallymark ingest}. */
@Command(
    name = "ingest",
    description = "Sends facts from CSV or JSON files to their depots.",
    footer = {
      "%nA CSV file's first line names its columns. Each row goes to the depot in its owner column. A depot stores a fact once, so it is safe to run this again.",
      "Example: tallymark ingest scan monday.csv --late-rows late.ndjson",
      "Example: tallymark ingest --history archive"
    })
public final class IngestCommand extends RemoteCommand {
  private static final int LATE_SHOWN = 10;
  private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A depot parses one while it syncs another, which pays for reading the files twice. */
  private static final int BATCHES_IN_FLIGHT = 3;

  @Parameters(index = "0", arity = "0..1", paramLabel = "STREAM", description = "Such as scan.")
  private String stream = "";

  @Parameters(
      index = "1..*",
      arity = "0..*",
      paramLabel = "FILE",
      description = "Or - for standard input.")
  private List<String> files = List.of();

  @Option(
      names = "--keep-late",
      description =
          "Rows whose time is closed go to STREAM_late, as they do by default if the schema declares the stream late.")
  private boolean keepLate;

  @Option(
      names = "--refuse-late",
      description =
          "Rows whose time is closed are refused, even if the schema declares the stream late.")
  private boolean refuseLate;

  @Option(
      names = "--late-rows",
      paramLabel = "FILE",
      description = "Adds the rows that were not stored to this file, as NDJSON.")
  private @Nullable Path lateFile;

  @Option(
      names = "--delimiter",
      paramLabel = "C",
      description = "Between the fields of CSV; tab for a tab. Default: the one in the header.")
  private @Nullable String delimiter;

  @Option(
      names = "--ignore-column",
      paramLabel = "NAME",
      description =
          "Leaves this column of the files out, even once the stream has it. May be repeated. Any other column that the stream lacks is refused.")
  private List<String> ignored = new ArrayList<>();

  @Mixin private TimeUnitOption timeUnit = new TimeUnitOption();

  @ArgGroup(exclusive = false, heading = "%nLoading history:%n")
  private HistoryLoad.@Nullable Options history;

  private Receipt receipt = new Receipt(Optional.empty());
  private long toldAt = System.nanoTime();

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
    StreamFiles.Options reading = readingOptions();
    if (history == null ? files.isEmpty() : !stream.isEmpty()) {
      throw Failure.usage("Give a stream and its files, or else --history DIR.");
    }
    if (history != null) {
      return loadHistory(fleet, history, reading);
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
    var streams = new Streams(fleet);
    if (!streams.known().containsKey(stream)) {
      streams.confirm();
    }
    if (!streams.known().containsKey(stream)) {
      throw Failure.usage(
          "`"
              + stream
              + "` is not one of the streams: "
              + String.join(", ", streams.known().keySet())
              + ".");
    }
    receipt = new Receipt(Optional.ofNullable(lateFile));
    StreamFiles reader = streams.reader(stream, reading);
    checkFiles(fleet, reader);
    var sender = new FactSender(fleet, receipt, latePolicy());
    boolean complete = false;
    try (var _ = receipt;
        var intake = new Intake(files, reader)) {
      send(intake, sender);
      complete = true;
    } finally {
      report(complete);
    }
    return receipt.countsInFull() ? Exit.DONE : Exit.IN_PART;
  }

  /** Until the rows end, or some depot fails. */
  private void send(Intake intake, FactSender sender) throws IOException, InterruptedException {
    var queues =
        new DepotQueues(
            rows -> {
              sender.send(stream, rows);
              tellProgress(rows.getLast());
            },
            // A pipe's rows are live, and go in their order.
            files.stream().allMatch(StreamFiles::canBeReadTwice) ? BATCHES_IN_FLIGHT : 1,
            intake::close);
    try {
      List<FactRow> rows = intake.next();
      while (!rows.isEmpty() && queues.add(rows)) {
        rows = intake.next();
      }
    } finally {
      queues.finish();
    }
  }

  private synchronized void tellProgress(FactRow last) {
    if (System.nanoTime() - toldAt > PROGRESS_NANOS) {
      toldAt = System.nanoTime();
      note(last.place() + ": " + receipt.summary());
    }
  }

  private Exit loadHistory(Fleet fleet, HistoryLoad.Options options, StreamFiles.Options reading)
      throws IOException, InterruptedException {
    receipt = new Receipt(Optional.ofNullable(lateFile));
    try (var _ = receipt) {
      var streams = new Streams(fleet);
      var sorted =
          new SortedHistory(
              options.directory,
              options.work(),
              streams.known(),
              reading,
              streams.readersOfHistory(reading),
              SortedHistory.Limits.USUAL);
      var load = new HistoryLoad(options, fleet, receipt, latePolicy(), this::note);
      String outcome = load.run(sorted);
      show(receipt.asJson().put("complete", true), () -> say(receipt.summary() + ". " + outcome));
      return receipt.countsInFull() ? Exit.DONE : Exit.IN_PART;
    }
  }

  private FactSender.LatePolicy latePolicy() {
    if (keepLate && refuseLate) {
      throw Failure.usage("Give --keep-late or --refuse-late, and not both.");
    }
    if (keepLate) {
      return FactSender.LatePolicy.KEEP;
    }
    return refuseLate ? FactSender.LatePolicy.REFUSE : FactSender.LatePolicy.BY_SCHEMA;
  }

  private StreamFiles.Options readingOptions() {
    if (delimiter != null && !delimiter.matches("tab|[^\"\\r\\n]")) {
      throw Failure.usage("A delimiter is one character other than a quote, or tab.");
    }
    return new StreamFiles.Options(
        Optional.ofNullable(delimiter).map(one -> one.equals("tab") ? '\t' : one.charAt(0)),
        ignored,
        timeUnit.rule());
  }

  /** Reads the files through once, so that nothing is stored if any line of them is bad. */
  private void checkFiles(Fleet fleet, StreamFiles reader)
      throws IOException, InterruptedException {
    long[] latest = {System.currentTimeMillis() + Streams.MOST_AHEAD.toMillis()};
    var furthestAhead = new ArrayList<FactRow>();
    try {
      for (String file : files.stream().filter(StreamFiles::canBeReadTwice).toList()) {
        reader.read(
            file,
            row -> {
              if (reader.clockOf(row) > latest[0]) {
                latest[0] = reader.clockOf(row);
                furthestAhead.clear();
                furthestAhead.add(reader.fact(file, row));
              }
            });
      }
      // Only its depot can say whether that row is too far ahead, so it goes before all others.
      if (!furthestAhead.isEmpty()) {
        new FactSender(fleet, new Receipt(Optional.empty()), latePolicy())
            .send(stream, furthestAhead);
      }
    } catch (Failure e) {
      show(receipt.asJson().put("complete", false), () -> {});
      throw e.exit() == Exit.NO ? new Failure(Exit.NO, e.getMessage() + " Nothing was stored.") : e;
    }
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
