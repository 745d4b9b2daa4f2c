package dev.tallymark.cli.remote;

import dev.tallymark.client.Calls;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.server.Json;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark programs}. */
@Command(
    name = "programs",
    description =
        "Lists, shows, deletes and resumes programs, and changes their priority, readers or version.",
    subcommands = {
      ProgramsCommand.ListAll.class,
      ProgramsCommand.Show.class,
      ProgramsCommand.Delete.class,
      ProgramsCommand.Resume.class,
      ProgramsCommand.SetPriority.class,
      RestrictionCommands.Readers.class,
      VersionCommands.Versions.class,
      VersionCommands.Restore.class,
      CompareCommand.class
    })
public final class ProgramsCommand extends Family {
  @Command(name = "list", description = "Lists the programs. This is the default.")
  static final class ListAll extends RemoteCommand {
    @Option(names = "--author", paramLabel = "NAME", description = "Only this person's.")
    private @Nullable String author;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      ObjectNode reply = Json.object();
      ArrayNode programs = reply.putArray("programs");
      fleet
          .asAnalyst()
          .get("/v1/programs")
          .path("programs")
          .valueStream()
          .filter(one -> author == null || one.path("author").asString().equals(author))
          .forEach(programs::add);
      var table = new Table("NAME", "AUTHOR", "GIVES", "STATE");
      programs.forEach(
          one ->
              table.row(
                  one.path("name").asString(),
                  one.path("author").asString(),
                  one.has("id") ? DeployCommand.answers(one) : "",
                  one.has("id") ? state(one) : "restricted"));
      return show(
          reply,
          programs.isEmpty()
              ? () -> note("No programs. `tallymark deploy` starts one.")
              : () -> table.print(out()));
    }
  }

  @Command(
      name = "show",
      description = "Shows what a program waits for, what it costs, and its source.")
  static final class Show extends RemoteCommand {
    @Parameters(paramLabel = "PROGRAM", description = "Its name.")
    private String name;

    @Option(names = "--source", description = "Prints the source alone, just as it was deployed.")
    private boolean sourceOnly;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      JsonNode program = fleet.asAnalyst().get(program(name));
      String source = program.path("source").asString();
      if (sourceOnly) {
        out().print(source);
        return Exit.DONE;
      }
      var table =
          new Table()
              .row("name", name)
              .row("author", program.path("author").asString())
              .row("version", program.path("version").asString())
              .row("gives", DeployCommand.answers(program))
              .row("priority", program.path("priority").asString())
              .row("readers", RestrictionCommands.who(program.path("readers")))
              .row("state", state(program));
      program
          .path("stopped_twins")
          .forEach(
              twin ->
                  table.row(
                      "stopped on",
                      twin.path("node").asString() + ": " + twin.path("reason").asString()));
      program
          .path("imports")
          .forEachEntry((module, version) -> table.row("imports", module + ", version " + version));
      DeployCommand.reads(program).forEach(stream -> table.row("reads", stream));
      DeployCommand.outputs(program).forEach(output -> table.row("output", output));
      program
          .path("meters")
          .forEachEntry(
              (meter, value) -> {
                if (value.isNumber()) {
                  table.row(meter.replace('_', ' '), Table.number(value.asLong()));
                }
              });
      return show(
          program,
          () -> {
            table.print(out());
            say("\n" + source);
          });
    }
  }

  @Command(name = "delete", description = "Removes a program, with its answers and their evidence.")
  static final class Delete extends RemoteCommand {
    @Parameters(paramLabel = "PROGRAM", description = "Its name.")
    private String name;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      delete(fleet.asAnalyst(), program(name));
      return show(Json.object().put("deleted", name), () -> say(name + " is deleted."));
    }
  }

  @Command(
      name = "resume",
      description = "Starts a suspended program again. No answer comes twice.")
  static final class Resume extends RemoteCommand {
    @Parameters(paramLabel = "PROGRAM", description = "Its name.")
    private String name;

    // Lets a program that was suspended for its quotas use more. It is off because the quotas
    // protect the other programs from a runaway. Turn it on for a program that is costly and right
    // (docs/runbook.md). The gain was not measured. The quotas are in
    // journal/a-runaway-is-known-by-proportion.md.
    @Option(
        names = "--quotas",
        paramLabel = "N",
        description = "Multiplies its quotas. Only the admin may.")
    private @Nullable Integer quotas;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      JsonNode reply =
          quotas == null
              ? fleet.asAnalyst().call("POST", program(name) + "/resume", "")
              : fleet.asAdmin().call("POST", program(name) + "/resume?quotas=" + quotas, "");
      return show(reply, () -> say(name + " is running."));
    }
  }

  @Command(
      name = "priority",
      description = "Moves a program to another lane. No answer is lost, and none comes twice.")
  static final class SetPriority extends RemoteCommand {
    @Parameters(index = "0", paramLabel = "PROGRAM", description = "Its name.")
    private String name;

    @Parameters(
        index = "1",
        paramLabel = "PRIORITY",
        description =
            "critical, normal or background. Only the admin may move a program into or out of critical.")
    private String priority;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      String now = fleet.asAnalyst().get(program(name)).path("priority").asString();
      JsonNode reply =
          (needsAdmin(now) || needsAdmin(priority) ? fleet.asAdmin() : fleet.asAnalyst())
              .call(
                  "PUT",
                  program(name) + "/priority",
                  Json.object().put("priority", priority).toString());
      return show(reply, () -> say(name + " has the priority " + priority + "."));
    }
  }

  /** Only the admin may change a critical program. */
  static Calls asOwnerOf(String name, Fleet fleet) throws IOException, InterruptedException {
    String priority =
        fleet.asAnalyst().get(RemoteCommand.program(name)).path("priority").asString();
    return needsAdmin(priority) ? fleet.asAdmin() : fleet.asAnalyst();
  }

  static boolean needsAdmin(@Nullable String priority) {
    return Priority.CRITICAL.word().equals(priority);
  }

  /** Enough of a program for its {@link #state}. Without a quorum it is one node's view. */
  static JsonNode asFarAsKnown(Calls tally, String name) throws IOException, InterruptedException {
    if (tally.getIfServed(RemoteCommand.program(name)).orElse(null) instanceof JsonNode program) {
      return program;
    }
    return tally
        .get("/v1/fleet/programs")
        .path("programs")
        .valueStream()
        .filter(one -> one.path("name").asString().equals(name))
        .findFirst()
        .orElseGet(Json::object);
  }

  static String state(JsonNode program) {
    JsonNode backfill = program.at("/meters/backfill");
    if (program.has("suspended")) {
      return "suspended: " + program.get("suspended").asString();
    }
    return backfill.isMissingNode()
        ? "running"
        : "catching up at " + Table.count(backfill.path("depots_behind").asLong(), "depot");
  }
}
