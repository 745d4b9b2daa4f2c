package dev.tallymark.cli.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.depot.log.Streams;
import dev.tallymark.node.Disk;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Inputs;
import dev.tallymark.server.host.RocksPlace;
import dev.tallymark.server.host.RocksSettings;
import dev.tallymark.server.host.Store;
import dev.tallymark.server.http.SavedFacts;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallymark salvage}. */
@Command(
    name = "salvage",
    description = "Prints the facts in a site's backup, as facts of the depot that succeeds it.",
    footer =
        "%nUse it after a write-off, and give the output to the successor as late facts.%nExample: tallymark salvage --dir fleet scan --from /backups/monday --as d600 > scan.jsonl")
public final class SalvageCommand extends FleetCommand {
  @Parameters(
      paramLabel = "STREAM",
      description =
          "Its facts that were kept as late are printed too. A reference is printed as a snapshot, for `tallymark reference`.")
  private String stream;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "DIR",
      description = "What `backup` wrote.")
  private Path from;

  @Option(
      names = "--as",
      required = true,
      paramLabel = "DEPOT",
      description = "The name to put in the owner's column.")
  private String successor;

  // Prints the facts that a node has cut off its log. It is off because most of those are of calls
  // that got no reply, and were sent again. Turn it on when a node says that it has set facts
  // aside, after a site has gone on from a backup or a snapshot. The gain was not measured. See
  // journal/bugs/an-old-disk-erased-a-restored-sites-facts.md.
  @Option(
      names = "--set-aside",
      description = "Prints only the facts that the node gave up for another copy of the log.")
  private boolean setAside;

  @Override
  void run(FleetDir dir) throws IOException {
    if (Backup.read(from, dir.config()).depot().isEmpty()) {
      throw new BadConfig(from + " is a backup of the catalog, which has no facts.");
    }
    try (Store store = new RocksPlace(from, RocksSettings.DEPOT).openToRead()) {
      var saved = new SavedFacts(store, Inputs.foundingSchema(dir, dir.config()));
      int number = saved.newestSchema().streamNumber(stream);
      if (number < 0 || Streams.isCompanion(number)) {
        throw new BadConfig("The schema declares no stream `" + stream + "`.");
      }
      var out = new OutputStreamWriter(System.out, UTF_8);
      var ahead = new StringWriter();
      boolean isReference = saved.newestSchema().isReference(number);
      long facts;
      if (setAside) {
        facts = saved.writeSetAside(number, successor, out);
      } else if (isReference) {
        facts =
            saved.writeSnapshot(
                number,
                System.currentTimeMillis(),
                dir.config().closeAllowanceMillis().isPresent(),
                out,
                ahead);
      } else {
        facts = saved.write(number, successor, out);
      }
      out.flush();
      if (System.out.checkError()) {
        throw new IOException("the output could not be written, so it lacks facts");
      }
      System.err.println(facts + (isReference ? " rows" : " facts"));
      if (!ahead.toString().isEmpty()) {
        System.err.printf(
            "These changes are dated ahead, so the snapshot lacks them. Post them to /v1/facts/%s afterwards:%n%s",
            stream, ahead);
      }
      if (isReference && !setAside && !saved.isWhole(stream)) {
        throw new IOException(
            "the backup has only a part of a snapshot, so these rows are a mix of two. Send that snapshot again, or take another backup");
      }
    } catch (Disk.Failure failure) {
      throw new BadConfig("The backup could not be read to its end: " + failure.getMessage());
    }
  }
}
