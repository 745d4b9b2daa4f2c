package dev.tallymark.cli.remote;

import dev.tallymark.client.Caveats;
import dev.tallymark.client.Event;
import dev.tallymark.client.Question;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark programs compare}: a dry run of a replacement. */
@Command(
    name = "compare",
    description = "Shows how other rules would have answered over recent history. Nothing changes.",
    footer = "%nExample: tallymark programs compare missing missing.dl --start now-6h")
final class CompareCommand extends RemoteCommand {
  /** Both sets of answers are kept in memory. */
  private static final int MAX_ANSWERS = 1_000_000;

  @Parameters(index = "0", paramLabel = "PROGRAM", description = "The running program's name.")
  private String name;

  @Parameters(index = "1", paramLabel = "FILE", description = "The rules that might replace it.")
  private String file;

  @Option(
      names = "--start",
      paramLabel = "T",
      converter = Times.TimeConverter.class,
      description = "The answers that became final after this time. Default: all that are kept.")
  private @Nullable Long start;

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    String proposed = Whereabouts.read(file);
    JsonNode program = fleet.asAnalyst().get(program(name));
    long hidden = program.path("since").asLong();
    OptionalLong since = hidden == 0 ? OptionalLong.empty() : OptionalLong.of(hidden);
    OptionalLong after = start == null ? OptionalLong.empty() : OptionalLong.of(start);
    var before = new Collected();
    String running = program.path("source").asString();
    // Under a later schema the same text may count other facts, or be refused.
    asker(fleet)
        .ask(
            new Question(running, after, since, OptionalLong.empty(), Optional.of(name))
                .withoutCountingWaitingRows(),
            before);
    if (before.through.isEmpty()) {
      throw new Failure(
          Exit.NO, "Some depot has closed nothing yet, so there is no history to compare.");
    }
    var now = new Collected();

    asker(fleet)
        .ask(
            new Question(proposed, after, since, before.through)
                .about(name)
                .withoutCountingWaitingRows(),
            now);

    List<String> removed = before.rows.stream().filter(row -> !now.rows.contains(row)).toList();
    List<String> added = now.rows.stream().filter(row -> !before.rows.contains(row)).toList();
    int same = now.rows.size() - added.size();
    ObjectNode reply = Json.object().put("through", before.through.getAsLong()).put("same", same);
    removed.forEach(reply.putArray("removed")::add);
    added.forEach(reply.putArray("added")::add);
    boolean narrowed = before.narrowed || now.narrowed;
    if (narrowed) {
      note(
          "Facts have expired, so not all was compared, and a difference may be due to that alone. Give a later --start.");
    }
    var lost = new TreeSet<>(before.lost);
    lost.addAll(now.lost);
    if (!lost.isEmpty()) {
      reply.set("written_off", Json.tree(lost));
      note(AnswerPrinter.withoutSites(List.copyOf(lost)));
    }
    show(
        reply,
        () -> {
          removed.forEach(row -> say("- " + row));
          added.forEach(row -> say("+ " + row));
          say(
              "Through %s: %d added, %d removed, %d the same."
                  .formatted(
                      Times.show(before.through.getAsLong()), added.size(), removed.size(), same));
        });
    return narrowed || !lost.isEmpty() ? Exit.IN_PART : Exit.DONE;
  }

  private final class Collected implements Question.Listener {
    final SortedSet<String> rows = new TreeSet<>();
    OptionalLong through = OptionalLong.empty();
    boolean narrowed;
    List<String> lost = List.of();

    @Override
    public void caveats(Caveats caveats) {
      warnOf(caveats);
    }

    @Override
    public void narrowed(JsonNode question) {
      narrowed = true;
    }

    @Override
    public void writtenOff(List<String> depots) {
      lost = depots;
    }

    @Override
    public void started(JsonNode question) {
      through = question.path("through").longValueOpt();
    }

    @Override
    public void answer(Event.Answer answer) {
      rows.add(answer.relation() + " " + answer.row());
      if (rows.size() > MAX_ANSWERS) {
        throw Failure.usage("There are too many answers to compare. Give a later --start.");
      }
    }
  }
}
