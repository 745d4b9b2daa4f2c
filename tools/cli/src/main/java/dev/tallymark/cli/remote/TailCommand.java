package dev.tallymark.cli.remote;

import dev.tallymark.client.Calls;
import dev.tallymark.client.Event;
import dev.tallymark.client.Refused;
import dev.tallymark.client.Subscription;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark tail}. */
@Command(
    name = "tail",
    description = "Prints a program's answers: all so far, and then each new one.",
    footer = {
      "%nEach answer is final, and comes once, even if a node is lost. With --json each is one line.",
      "Example: tallymark tail missing --json --limit 1 | tallymark verify -"
    })
public final class TailCommand extends RemoteCommand {
  private static final Duration LOOK = Duration.ofMillis(100);
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(10);

  @Parameters(paramLabel = "PROGRAM", description = "Its name.")
  private String name;

  @Option(
      names = "--through",
      paramLabel = "T",
      converter = Times.TimeConverter.class,
      description = "Ends once it has every answer that the closes up to this time decide.")
  private long through = Time.FOR_EVER;

  @Option(
      names = {"-n", "--limit"},
      paramLabel = "N",
      description = "Ends after so many answers.")
  private long limit = Long.MAX_VALUE;

  @Option(names = "--relation", paramLabel = "NAME", description = "Only this output.")
  private @Nullable String relation;

  private final Set<String> timeColumns = new HashSet<>();
  private volatile long printed;
  private volatile boolean expired;
  private volatile List<String> writtenOff = List.of();
  private volatile long lastHeard = System.nanoTime();
  private String lastNote = "";
  private long undefinedNoted;

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    Calls tally = fleet.asAnalyst();
    refuseDoubtfulTimeOnAWallClock(tally);
    // A description needs a quorum, and answers do not. A page of them names the outputs too.
    Optional<JsonNode> described = tally.getIfServed(program(name));
    JsonNode program =
        described.isPresent() ? described.get() : tally.get(program(name) + "/rows?limit=1");
    if (relation != null && !program.path("outputs").has(relation)) {
      throw Failure.usage(
          "The outputs of "
              + name
              + " are "
              + String.join(", ", program.path("outputs").propertyNames())
              + ".");
    }
    noteUndefined(program);
    if (described.isPresent()) {
      findTimeColumns(program.path("source").asString());
    } else {
      program.path("outputs").forEachEntry(this::findTimeColumns);
    }
    try (Subscription answers = fleet.subscriber().subscribe(name, 2, this::take)) {
      // Nothing more can be written after an error, which StandardOutput reports.
      while (!answers.await(through, LOOK) && printed < limit && !out().checkError()) {
        if (System.nanoTime() - lastHeard > STALL_NANOS) {
          explainSilence(tally);
          lastHeard = System.nanoTime();
        }
      }
    }
    noteUndefinedAtTheEnd(tally);
    // With --limit, no more was asked for than was printed.
    return (expired || !writtenOff.isEmpty()) && printed < limit ? Exit.IN_PART : Exit.DONE;
  }

  private void noteUndefinedAtTheEnd(Calls tally) throws InterruptedException {
    try {
      tally.getIfServed(program(name)).ifPresent(this::noteUndefined);
    } catch (Refused _) {
      // The answers have been printed, and this was only a remark on them.
    }
  }

  private void noteUndefined(JsonNode program) {
    long undefined = program.at("/meters/undefined_results").asLong(0);
    if (undefined > undefinedNoted) {
      undefinedNoted = undefined;
      note(
          "An expression had no value "
              + Table.count(undefined, "time")
              + ", as in a division by zero. Nothing was derived from those.");
    }
  }

  private void take(Event event) {
    lastHeard = System.nanoTime();
    if (event instanceof Event.Expired(long time)) {
      note("Answers up to " + Times.show(time) + " have expired, and are left out.");
      expired = true;
    } else if (event instanceof Event.Progress progress
        && !progress.writtenOff().equals(writtenOff)) {
      writtenOff = progress.writtenOff();
      if (!writtenOff.isEmpty()) {
        note(
            "From here on, answers are complete only without what was lost at "
                + String.join(", ", writtenOff)
                + " (WRITTEN OFF).");
      }
    } else if (event instanceof Event.Answer answer
        && printed < limit
        && (relation == null || relation.equals(answer.relation()))) {
      out().println(json ? answer.json().toString() : Table.printable(asText(answer)));
      printed++;
    }
  }

  private void explainSilence(Calls tally) throws InterruptedException, Refused {
    String why;
    try {
      JsonNode program = ProgramsCommand.asFarAsKnown(tally, name);
      noteUndefined(program);
      List<String> behind = WaitingCommand.depots(tally.get(program(name) + "/waiting"));
      why =
          program.has("suspended")
              ? name + " is " + ProgramsCommand.state(program)
              : behind.isEmpty()
                  ? ""
                  : "Answers wait for "
                      + WaitingCommand.some(behind)
                      + ". See `tallymark waiting "
                      + name
                      + "`.";
    } catch (Refused e) {
      throw e;
    } catch (IOException _) {
      why = "No tally node replies. No answer will be lost.";
    }
    if (!why.isEmpty() && !why.equals(lastNote)) {
      note(why);
    }
    lastNote = why;
  }

  private void findTimeColumns(String source) {
    Language.parse(new Source(name, source)).value().stream()
        .flatMap(tree -> tree.all(Statement.Declaration.class).stream())
        .forEach(
            declared ->
                declared.columns().stream()
                    .filter(column -> column.type().text().equals("time"))
                    .forEach(
                        column ->
                            timeColumns.add(declared.name().text() + "." + column.name().text())));
  }

  private void findTimeColumns(String output, JsonNode columns) {
    columns
        .valueStream()
        .filter(column -> column.path("type").asString().equals("time"))
        .forEach(column -> timeColumns.add(output + "." + column.path("name").asString()));
  }

  private String asText(Event.Answer answer) {
    var line = new StringBuilder(answer.relation());
    answer
        .row()
        .forEachEntry(
            (column, value) -> {
              boolean isTime = timeColumns.contains(answer.relation() + "." + column);
              line.append("  " + column + "=")
                  .append(
                      isTime ? Times.show(value.asLong()) : Table.unambiguous(value.asString()));
            });
    if (answer.catchUp()) {
      line.append("  (catch-up)");
    }
    if (!answer.writtenOff().isEmpty()) {
      line.append("  (WRITTEN OFF: " + String.join(", ", answer.writtenOff()) + ")");
    }
    answer.seal().ifPresent(id -> line.append("  (seal " + id + ")"));
    return line.toString();
  }
}
