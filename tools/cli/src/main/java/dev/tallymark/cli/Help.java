package dev.tallymark.cli;

import static java.util.Objects.requireNonNull;

import dev.tallymark.cli.remote.Exit;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Model.UsageMessageSpec;

/** The list of commands, by whom they are for, and what is said of a mistake. */
final class Help {
  private record Group(String heading, List<String> commands) {}

  private static final Group OPERATORS =
      new Group(
          "For operators",
          List.of(
              "up",
              "down",
              "status",
              "waves",
              "ingest",
              "schema",
              "static",
              "reference",
              "depot",
              "token",
              "grant",
              "residency",
              "cap",
              "add-tally",
              "add-spare",
              "remove-node",
              "move-node",
              "move-shard",
              "rebalance",
              "backup",
              "restore",
              "accept-loss",
              "salvage",
              "configure",
              "certify",
              "node"));
  private static final List<Group> GROUPS =
      List.of(
          new Group("To start with", List.of("demo", "completion")),
          new Group("For analysts, without a fleet", List.of("explain", "test", "eval", "lsp")),
          new Group(
              "For analysts, on a fleet",
              List.of(
                  "deploy",
                  "programs",
                  "module",
                  "ask",
                  "tail",
                  "export",
                  "why",
                  "waiting",
                  "held",
                  "seal",
                  "verify")),
          OPERATORS,
          new Group(
              "For developers of Tallymark",
              List.of("simulate", "chaos", "bench", "contrast", "proxy")));

  private Help() {}

  static void install(CommandLine root) {
    var sections = new LinkedHashMap<>(root.getHelpSectionMap());
    sections.put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING, _ -> "");
    sections.put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, Help::commands);
    sections.put(UsageMessageSpec.SECTION_KEY_FOOTER, _ -> footer());
    root.getCommandSpec().usageMessage().sectionMap(sections);
    root.setUsageHelpWidth(100).setParameterExceptionHandler(Help::mistake);
  }

  private static String commands(CommandLine.Help help) {
    Map<String, CommandLine.Help> all = help.subcommands();
    var text = new StringBuilder();
    for (Group group : GROUPS) {
      var names = new ArrayList<>(group.commands());
      if (group.equals(OPERATORS)) {
        all.keySet().stream()
            .filter(name -> GROUPS.stream().noneMatch(any -> any.commands().contains(name)))
            .forEach(names::add);
      }
      names.retainAll(all.keySet());
      text.append(help.createHeading("%n@|bold " + group.heading() + "|@%n"));
      var rows = new LinkedHashMap<String, String>();
      for (String name : names) {
        rows.put(
            "%-10s".formatted(name),
            requireNonNull(all.get(name), name).commandSpec().usageMessage().description()[0]);
      }
      text.append(help.createTextTable(rows));
    }
    return text.toString();
  }

  private static String footer() {
    var text = new StringBuilder("\nExit codes of the commands that call a fleet:\n");
    for (Exit exit : Exit.values()) {
      text.append("  " + exit.code() + "  " + exit.meaning() + "\n");
    }
    return text + "\n`tallymark COMMAND --help` says more, and so does docs/cli.md.\n";
  }

  /** The mistake must not be lost above a page of help. */
  private static int mistake(CommandLine.ParameterException e, String[] arguments) {
    CommandLine command = e.getCommandLine();
    PrintWriter err = command.getErr();
    if (e.getMessage() instanceof String message && message.equals("Missing required subcommand")) {
      command.usage(err, Ansi.AUTO);
    } else {
      err.println("error: " + e.getMessage());
      CommandLine.UnmatchedArgumentException.printSuggestions(e, err);
      err.println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    }
    err.flush();
    return Exit.USAGE.code();
  }
}
