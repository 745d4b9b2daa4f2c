package dev.tallymark.connect;

import dev.tallymark.client.AnswerQuery;
import dev.tallymark.client.TallyClient;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which answers a sink with cursor files sends. It runs a {@link Relay} for each program. */
final class RelayOptions {
  /** About 100 MiB. Past this, a node that is far behind the other would bring repeats. */
  private static final int REMEMBERED_ANSWERS = 1_000_000;

  @Mixin private ProgramOptions programs;

  @Option(
      names = "--cursor",
      required = true,
      paramLabel = "PATH",
      description =
          "The file that keeps this sink's place, or a directory with NAME.cursor for each program. If a file is not there, all answers so far are sent.")
  private Path cursor;

  @Option(names = "--relation", paramLabel = "NAME", description = "Send only this output.")
  private Optional<String> relation = Optional.empty();

  @Option(
      names = "--where",
      paramLabel = "CONDITION",
      description = "Send only the rows that meet it, as in depot=d007. It may be repeated.")
  private List<String> where = new ArrayList<>();

  @Mixin private FleetOptions fleet;

  /**
   * Returns only if no program can have more answers. Each try of a program asks for a sink, so
   * that a failure need not outlast it.
   */
  void run(Supplier<Sink> sinks) throws IOException, InterruptedException {
    int count = programs.names().size();
    List<TallyClient> tallies = fleet.talliesInTurn();
    if (count > 1 && !Files.isDirectory(cursor)) {
      createDirectory();
    }
    var wanted = new AnswerQuery(relation, where, 1, Optional.empty());
    int remembered = Math.ceilDiv(REMEMBERED_ANSWERS, count);
    programs.serveEach(
        name -> new Relay(tallies, name, wanted, fileOf(name)).run(sinks.get(), remembered));
  }

  private Path fileOf(String program) {
    return Files.isDirectory(cursor) ? cursor.resolve(program + ".cursor") : cursor;
  }

  private void createDirectory() throws IOException {
    if (Files.exists(cursor)) {
      throw new Stop(
          "For several programs, --cursor is a directory. Make one, and move %s into it as NAME.cursor, with its program's name."
              .formatted(cursor));
    }
    Files.createDirectory(cursor);
    try (var parent = FileChannel.open(cursor.toAbsolutePath().resolveSibling("."))) {
      parent.force(true);
    }
  }
}
