package dev.tallymark.cli.remote;

import dev.tallymark.server.Json;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark token}. */
@Command(
    name = "token",
    description = "Issues, lists and revokes tokens.",
    subcommands = {
      TokenCommand.ListAll.class,
      TokenCommand.Issue.class,
      TokenCommand.Revoke.class,
      TokenCommand.Whoami.class
    })
public final class TokenCommand extends Family {
  private static final String TOKENS = "/v1/tokens";

  @Command(
      name = "list",
      description = "Lists the tokens, without their secrets. This is the default.")
  static final class ListAll extends RemoteCommand {
    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      JsonNode reply = fleet.asAdmin().get(TOKENS);
      var table = new Table("ID", "NAME", "ROLE", "EXPIRES", "GROUPS");
      reply
          .path("tokens")
          .valueStream()
          .sorted(
              Comparator.comparing(TokenCommand::role)
                  .thenComparing(one -> one.path("name").asString()))
          .forEach(
              one ->
                  table.row(
                      one.path("id").asString(),
                      one.path("name").asString(),
                      role(one),
                      expiry(one),
                      RestrictionCommands.names(one.path("groups"))));
      return show(reply, () -> table.print(out()));
    }
  }

  @Command(
      name = "issue",
      description = "Makes a token, and prints it this once.",
      footer = {
        "%nExample: (umask 077; tallymark token issue ann > ann.token)",
        "Example: tallymark token issue gate-3 --role scanner --depot d007"
      })
  static final class Issue extends RemoteCommand {
    @Parameters(paramLabel = "NAME", description = "Whose it is. Programs belong to this name.")
    private String name;

    @Option(
        names = "--role",
        paramLabel = "ROLE",
        description =
            "analyst (the default), reader, admin or monitor. With --depot: scanner, which only appends, or depot (the default), which also closes and audits.")
    private @Nullable String role;

    @Option(
        names = "--depot",
        paramLabel = "DEPOT",
        description = "Makes it a token that writes to this depot.")
    private @Nullable String depot;

    @Option(
        names = "--expires",
        paramLabel = "SPAN",
        description = "Such as 12h, or never. Default: 90d.")
    private @Nullable String life;

    @Option(
        names = {"--groups", "--group"},
        paramLabel = "GROUP",
        split = ",",
        description = "The groups that its bearer is in, for `programs readers` and `grant`.")
    private List<String> groups = List.of();

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      String chosen = Objects.requireNonNullElse(role, depot == null ? "analyst" : "depot");
      if ((chosen.equals("scanner") || chosen.equals("depot")) != (depot != null)) {
        throw Failure.usage("The roles scanner and depot take --depot, and no other does.");
      }
      ObjectNode body = Json.object().put("name", name).put("depot", depot).put("role", chosen);
      body.set("groups", Json.tree(groups));
      if ("never".equals(life)) {
        body.putNull("expires");
      } else if (life != null) {
        body.put(
            "expires",
            System.currentTimeMillis() + new Times.SpanConverter().convert(life).toMillis());
      }
      JsonNode issued = fleet.asAdmin().call("POST", TOKENS, body.toString());
      return show(
          issued,
          () -> {
            note(
                "Token %s, for %s (%s). Expires: %s. It is shown only this once."
                    .formatted(issued.path("id").asString(), name, role(issued), expiry(issued)));
            say(issued.path("token").asString());
          });
    }
  }

  @Command(name = "revoke", description = "Withdraws a token. Its subscriptions end too.")
  static final class Revoke extends RemoteCommand {
    @Parameters(paramLabel = "ID", description = "As `token list` prints it.")
    private String id;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      delete(fleet.asAdmin(), TOKENS + "/" + segment(id));
      return show(Json.object().put("revoked", id), () -> say(id + " is revoked."));
    }
  }

  @Command(name = "whoami", description = "Says whom your token stands for.")
  static final class Whoami extends RemoteCommand {
    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      JsonNode me = fleet.asAnalyst().get("/v1/me");
      return show(
          me,
          () ->
              say(
                  "%s (%s). Expires: %s."
                          .formatted(me.path("name").asString(), role(me), expiry(me))
                      + (me.path("groups").isEmpty()
                          ? ""
                          : " Groups: " + RestrictionCommands.names(me.path("groups")) + ".")));
    }
  }

  private static String role(JsonNode token) {
    return (token.path("role").asString() + " " + token.path("depot").asString("")).strip();
  }

  private static String expiry(JsonNode token) {
    return token.path("expires").isNumber()
        ? Times.show(token.get("expires").asLong() / 1000 * 1000)
        : "never";
  }
}
