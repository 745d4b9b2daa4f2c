package dev.tallymark.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code tallymark completion}. */
@Command(
    name = "completion",
    description = "Prints a script that completes these commands in bash and zsh.",
    footer = "%nPut this in ~/.bashrc: source <(tallymark completion)")
final class CompletionCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Override
  public void run() {
    spec.commandLine()
        .getOut()
        .println(AutoComplete.bash(spec.root().name(), spec.root().commandLine()));
  }
}
