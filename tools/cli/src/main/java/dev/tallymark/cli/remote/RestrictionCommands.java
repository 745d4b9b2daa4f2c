package dev.tallymark.cli.remote;

import dev.tallymark.client.Calls;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark programs readers} and {@code tallymark grant}. */
public final class RestrictionCommands {
  private static final String GROUPS = "The groups that may read it, in place of any earlier ones.";

  private RestrictionCommands() {}

  /** What a command may set instead of groups. */
  static final class Choice {
    @Option(names = "--open", description = "Lifts the restriction.")
    private boolean open;

    @Option(names = "--no-groups", description = "Lets no group read it.")
    private boolean noGroups;

    /** Empty if the command only shows the groups. */
    Optional<String> body(List<String> groups) {
      int given = (open ? 1 : 0) + (noGroups ? 1 : 0) + (groups.isEmpty() ? 0 : 1);
      if (given > 1) {
        throw Failure.usage("Give groups, --open or --no-groups, but only one of them.");
      }
      JsonNode body =
          open ? Json.object().putNull("groups") : Json.object().set("groups", Json.tree(groups));
      return given == 0 ? Optional.empty() : Optional.of(body.toString());
    }
  }

  @Command(
      name = "readers",
      description =
          "Shows or sets the groups that may read a program, besides its author and admins.",
      footer = "%nExample: tallymark programs readers revenue finance")
  static final class Readers extends RemoteCommand {
    @Parameters(index = "0", paramLabel = "PROGRAM", description = "Its name.")
    private String name;

    @Parameters(index = "1..*", paramLabel = "GROUP", split = ",", description = GROUPS)
    private List<String> groups = List.of();

    @Mixin private Choice choice = new Choice();

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      JsonNode reply = getOrPut(fleet.asAnalyst(), program(name) + "/readers", choice.body(groups));
      if (reply.has("restricted_importers")) {
        note(
            "These import it and show its rules, so they are restricted with it: "
                + names(reply.path("restricted_importers"))
                + ".");
      }
      return show(reply, () -> say(describe(reply)));
    }
  }

  /** {@code tallymark grant}. */
  @Command(
      name = "grant",
      description = "Shows or sets the groups that may read a stream or a static relation.",
      footer = "%nExample: tallymark grant charge finance")
  public static final class Grant extends RemoteCommand {
    @Parameters(
        index = "0",
        arity = "0..1",
        paramLabel = "RELATION",
        description = "Without it, all grants are listed.")
    private @Nullable String relation;

    @Parameters(index = "1..*", paramLabel = "GROUP", split = ",", description = GROUPS)
    private List<String> groups = List.of();

    @Mixin private Choice choice = new Choice();

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      Optional<String> body = choice.body(groups);
      if (relation != null) {
        Calls calls = body.isPresent() ? fleet.asAdmin() : fleet.asAnalyst();
        JsonNode reply = getOrPut(calls, "/v1/grants/" + segment(relation), body);
        return show(reply, () -> say(describe(reply)));
      }
      if (body.isPresent()) {
        throw Failure.usage("Name a stream or a static relation.");
      }
      JsonNode reply = fleet.asAnalyst().get("/v1/grants");
      return show(
          reply,
          reply.path("grants").isEmpty()
              ? () -> note("Every analyst may read every stream and static relation.")
              : () -> reply.path("grants").forEach(grant -> say(describe(grant))));
    }
  }

  static String names(JsonNode groups) {
    return groups.valueStream().map(JsonNode::asString).collect(Collectors.joining(", "));
  }

  static String who(JsonNode groups) {
    return !groups.isArray() ? "everybody" : groups.isEmpty() ? "no group" : names(groups);
  }

  private static String describe(JsonNode restriction) {
    return restriction.path("name").asString()
        + " is open to "
        + who(restriction.path("groups"))
        + ".";
  }

  private static JsonNode getOrPut(Calls calls, String path, Optional<String> body)
      throws IOException, InterruptedException {
    return body.isPresent() ? calls.call("PUT", path, body.get()) : calls.get(path);
  }
}
