package dev.tallymark.cli;

import dev.tallymark.cli.bench.BenchCommand;
import dev.tallymark.cli.bench.ChaosCommand;
import dev.tallymark.cli.bench.ContrastCommand;
import dev.tallymark.cli.crowd.CrowdCommand;
import dev.tallymark.cli.demo.DemoCommand;
import dev.tallymark.cli.fleet.AddDepotCommand;
import dev.tallymark.cli.fleet.AddTallyCommand;
import dev.tallymark.cli.fleet.CertifyCommand;
import dev.tallymark.cli.fleet.ConfigureCommand;
import dev.tallymark.cli.fleet.DownCommand;
import dev.tallymark.cli.fleet.MoveShardCommand;
import dev.tallymark.cli.fleet.NodeCommand;
import dev.tallymark.cli.fleet.ProxyCommand;
import dev.tallymark.cli.fleet.UpCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point: one program, with a command for each job. */
@Command(
    name = "tallymark",
    description = "Distributed Datalog whose answers are final.",
    mixinStandardHelpOptions = true,
    version = "tallymark 0.1.0",
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      EvalCommand.class,
      ExplainCommand.class,
      UpCommand.class,
      DownCommand.class,
      ConfigureCommand.class,
      CertifyCommand.class,
      AddDepotCommand.class,
      AddTallyCommand.class,
      MoveShardCommand.class,
      NodeCommand.class,
      SimulateCommand.class,
      ProxyCommand.class,
      BenchCommand.class,
      ContrastCommand.class,
      CrowdCommand.class,
      ChaosCommand.class
    })
public final class Tallymark {
  private Tallymark() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Tallymark()).execute(arguments));
  }
}
