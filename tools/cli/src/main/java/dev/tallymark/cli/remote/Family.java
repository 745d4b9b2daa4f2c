package dev.tallymark.cli.remote;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import picocli.CommandLine.Unmatched;

/** A command that only gathers others. Alone, or with options, it stands for its {@code list}. */
@Command(synopsisSubcommandLabel = "[COMMAND]", commandListHeading = "%nCommands:%n")
abstract class Family implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Unmatched private List<String> arguments = new ArrayList<>();

  @Override
  public Integer call() {
    if (!arguments.isEmpty() && !arguments.getFirst().startsWith("-")) {
      throw new CommandLine.ParameterException(
          spec.commandLine(),
          "`%s` is not one of %s."
              .formatted(arguments.getFirst(), String.join(", ", spec.subcommands().keySet())));
    }
    var line = new ArrayList<>(List.of(spec.name(), "list"));
    line.addAll(arguments);
    return spec.root().commandLine().execute(line.toArray(String[]::new));
  }
}
