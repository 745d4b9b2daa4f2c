package dev.tallymark.cli.remote;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark module}. */
@Command(
    name = "module",
    description = "Stores, lists, shows and deletes the modules that programs import.",
    subcommands = {
      ModuleCommand.ListAll.class,
      ModuleCommand.Put.class,
      ModuleCommand.Show.class,
      ModuleCommand.Delete.class
    })
public final class ModuleCommand extends Family {
  @Command(name = "list", description = "Lists the modules. This is the default.")
  static final class ListAll extends RemoteCommand {
    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      JsonNode reply = fleet.asAnalyst().get("/v1/modules");
      var table = new Table("NAME", "VERSION", "AUTHOR");
      for (JsonNode one : reply.path("modules")) {
        table.row(
            one.path("name").asString(),
            one.path("version").asInt(),
            one.path("author").asString());
      }
      return show(
          reply,
          reply.path("modules").isEmpty()
              ? () -> note("No modules. `tallymark module put` stores one.")
              : () -> table.print(out()));
    }
  }

  @Command(
      name = "put",
      description =
          "Stores a module, or its next version. Running programs keep the one they have.",
      footer = "%nExample: tallymark module put parcels.dl")
  static final class Put extends RemoteCommand {
    @Parameters(
        arity = "1..2",
        paramLabel = "[NAME] FILE",
        hideParamSyntax = true,
        description = "Its declarations and rules. Without a NAME, it is named after the file.")
    private List<String> words;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      String name =
          words.size() == 2
              ? words.getFirst()
              : String.valueOf(Path.of(words.getFirst()).getFileName()).replaceFirst("\\.dl$", "");
      JsonNode module =
          fleet.asAnalyst().call("PUT", path(name), Whereabouts.read(words.getLast()));
      for (JsonNode warning : module.path("diagnostics")) {
        note(
            "warning: line %d: %s"
                .formatted(warning.path("line").asInt(), warning.path("message").asString()));
      }
      return show(
          module,
          () -> {
            say("%s has version %d.".formatted(name, module.path("version").asInt()));
            if (!module.path("outdated").isEmpty()) {
              say(
                  "These keep an earlier one until they are replaced: "
                      + names(module, "outdated"));
            }
          });
    }
  }

  @Command(name = "show", description = "Shows a module's source, and what imports it.")
  static final class Show extends RemoteCommand {
    @Parameters(paramLabel = "NAME", description = "The module.")
    private String name;

    @Option(names = "--source", description = "Prints the source alone.")
    private boolean sourceOnly;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      JsonNode module = fleet.asAnalyst().get(path(name));
      String source = module.path("source").asString();
      if (sourceOnly) {
        out().print(source);
        return Exit.DONE;
      }
      return show(
          module,
          () -> {
            new Table()
                .row("name", name)
                .row("author", module.path("author").asString())
                .row("version", module.path("version").asString())
                .row("imports", names(module, "imports"))
                .row("imported by", names(module, "imported_by"))
                .row("programs", names(module, "dependents"))
                .row("outdated", names(module, "outdated"))
                .print(out());
            say("\n" + source);
          });
    }
  }

  @Command(name = "delete", description = "Deletes a module that nothing imports.")
  static final class Delete extends RemoteCommand {
    @Parameters(paramLabel = "NAME", description = "The module.")
    private String name;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      delete(fleet.asAnalyst(), path(name));
      note("Deleted " + name + ".");
      return Exit.DONE;
    }
  }

  static String path(String name) {
    return "/v1/modules/" + RemoteCommand.segment(name);
  }

  private static String names(JsonNode module, String member) {
    return module.path(member).isEmpty()
        ? "none"
        : module
            .path(member)
            .valueStream()
            .map(JsonNode::asString)
            .collect(Collectors.joining(", "));
  }
}
