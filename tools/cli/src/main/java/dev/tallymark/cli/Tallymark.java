package dev.tallymark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.cli.fleet.AcceptLossCommand;
import dev.tallymark.cli.fleet.AddDepotCommand;
import dev.tallymark.cli.fleet.AddSpareCommand;
import dev.tallymark.cli.fleet.AddTallyCommand;
import dev.tallymark.cli.fleet.BackupCommand;
import dev.tallymark.cli.fleet.BlindingKeyCommand;
import dev.tallymark.cli.fleet.CertifyCommand;
import dev.tallymark.cli.fleet.ConfigureCommand;
import dev.tallymark.cli.fleet.DownCommand;
import dev.tallymark.cli.fleet.MoveNodeCommand;
import dev.tallymark.cli.fleet.MoveShardCommand;
import dev.tallymark.cli.fleet.NodeCommand;
import dev.tallymark.cli.fleet.ProxyCommand;
import dev.tallymark.cli.fleet.RebalanceCommand;
import dev.tallymark.cli.fleet.RemoveNodeCommand;
import dev.tallymark.cli.fleet.ReshardCommand;
import dev.tallymark.cli.fleet.RestoreCommand;
import dev.tallymark.cli.fleet.SalvageCommand;
import dev.tallymark.cli.fleet.SizeCommand;
import dev.tallymark.cli.fleet.UpCommand;
import dev.tallymark.cli.lsp.LspCommand;
import dev.tallymark.cli.remote.ApplyCommand;
import dev.tallymark.cli.remote.AskCommand;
import dev.tallymark.cli.remote.CapCommand;
import dev.tallymark.cli.remote.DeployCommand;
import dev.tallymark.cli.remote.DepotCommand;
import dev.tallymark.cli.remote.Exit;
import dev.tallymark.cli.remote.ExportCommand;
import dev.tallymark.cli.remote.HeldCommand;
import dev.tallymark.cli.remote.IngestCommand;
import dev.tallymark.cli.remote.ModuleCommand;
import dev.tallymark.cli.remote.ProgramsCommand;
import dev.tallymark.cli.remote.ReferenceCommand;
import dev.tallymark.cli.remote.ResidencyCommand;
import dev.tallymark.cli.remote.RestrictionCommands;
import dev.tallymark.cli.remote.SchemaCommand;
import dev.tallymark.cli.remote.SealCommand;
import dev.tallymark.cli.remote.StaticCommand;
import dev.tallymark.cli.remote.StatusCommand;
import dev.tallymark.cli.remote.TailCommand;
import dev.tallymark.cli.remote.TokenCommand;
import dev.tallymark.cli.remote.VerifyCommand;
import dev.tallymark.cli.remote.WaitingCommand;
import dev.tallymark.cli.remote.WavesCommand;
import dev.tallymark.cli.remote.WhyCommand;
import dev.tallymark.cli.trial.TestCommand;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;

/** The entry point: one program, with a command for each job. */
@Command(
    name = "tallymark",
    description = "Distributed Datalog whose answers are final.",
    mixinStandardHelpOptions = true,
    version = "tallymark ${sys:tallymark.version:-(built from source)}",
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      CompletionCommand.class,
      TestCommand.class,
      LspCommand.class,
      DeployCommand.class,
      ApplyCommand.class,
      ProgramsCommand.class,
      AskCommand.class,
      TailCommand.class,
      ExportCommand.class,
      WhyCommand.class,
      WaitingCommand.class,
      HeldCommand.class,
      SealCommand.class,
      VerifyCommand.class,
      StatusCommand.class,
      WavesCommand.class,
      IngestCommand.class,
      SchemaCommand.class,
      StaticCommand.class,
      ReferenceCommand.class,
      ModuleCommand.class,
      DepotCommand.class,
      TokenCommand.class,
      RestrictionCommands.Grant.class,
      ResidencyCommand.class,
      CapCommand.class,
      EvalCommand.class,
      ExplainCommand.class,
      UpCommand.class,
      DownCommand.class,
      ConfigureCommand.class,
      CertifyCommand.class,
      BlindingKeyCommand.class,
      AddDepotCommand.class,
      AddTallyCommand.class,
      AddSpareCommand.class,
      RemoveNodeCommand.class,
      MoveNodeCommand.class,
      MoveShardCommand.class,
      RebalanceCommand.class,
      ReshardCommand.class,
      SizeCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      AcceptLossCommand.class,
      SalvageCommand.class,
      NodeCommand.class,
      ConnectCommand.class,
      ProxyCommand.class
    })
public final class Tallymark implements ToIntFunction<String[]> {
  /** The commands that need the benchmark or the simulator. A release does not have them. */
  private static final List<String> LABORATORY =
      List.of(
          "demo.DemoCommand",
          "SimulateCommand",
          "bench.BenchCommand",
          "bench.ContrastCommand",
          "bench.ChaosCommand");

  private Tallymark() {}

  public static void main(String[] arguments) {
    // The JVM has put this character in place of bytes that it could not decode.
    if (Stream.of(arguments).anyMatch(argument -> argument.contains("\uFFFD"))) {
      System.err.println(
          "error: An argument is not text in the locale's encoding. Set LC_ALL to a UTF-8 locale, and write it in UTF-8.");
      System.exit(Exit.USAGE.code());
    }
    var output = new StandardOutput(new FileOutputStream(FileDescriptor.out));
    // Facts are UTF-8 whatever the locale is, as under cron.
    System.setOut(new PrintStream(new BufferedOutputStream(output), true, UTF_8));
    var out = new PrintWriter(System.out, true, UTF_8);
    int status = commandLine(arguments).setOut(out).execute(arguments);
    out.flush();
    System.exit(output.exitCode(status, System.err));
  }

  /** Runs a command in this process. The laboratory's commands start their fleets so. */
  @Override
  public int applyAsInt(String[] arguments) {
    return commandLine(arguments).execute(arguments);
  }

  /** Ready to execute these arguments. */
  public static CommandLine commandLine(String... arguments) {
    CommandLine root =
        withOnly(arguments.length == 0 ? "" : arguments[0]).orElseGet(Tallymark::withAll);
    root.getSubcommands()
        .forEach(
            (name, command) -> {
              switch (name) {
                case "depot" ->
                    command.addSubcommand(
                        "add", new CommandLine(AddDepotCommand.class).setCommandName("add"));
                // `depot add` is the name to learn, and scripts know this one.
                case "add-depot" -> command.getCommandSpec().usageMessage().hidden(true);
                // A seal's id may begin with a dash.
                case "seal", "verify" ->
                    command
                        .setUnmatchedOptionsArePositionalParams(true)
                        .setPosixClusteredShortOptionsAllowed(false);
                default -> {}
              }
            });
    Help.install(root);
    return root;
  }

  private static CommandLine withAll() {
    var root = new CommandLine(new Tallymark());
    laboratory().forEach(root::addSubcommand);
    return root;
  }

  private static Stream<Class<?>> laboratory() {
    return LABORATORY.stream().flatMap(name -> load("dev.tallymark.workbench." + name).stream());
  }

  private static Optional<Class<?>> load(String name) {
    try {
      return Optional.of(Class.forName(name, false, Tallymark.class.getClassLoader()));
    } catch (ClassNotFoundException _) {
      return Optional.empty();
    }
  }

  /** To read the options of every command takes longer than most commands do. */
  private static Optional<CommandLine> withOnly(String name) {
    Command whole = Tallymark.class.getAnnotation(Command.class);
    return Stream.concat(Stream.of(whole.subcommands()), laboratory())
        .filter(
            type ->
                type != CompletionCommand.class
                    && type.getAnnotation(Command.class).name().equals(name))
        .findFirst()
        .map(
            type -> {
              var root =
                  CommandSpec.wrapWithoutInspection(new Tallymark())
                      .name(whole.name())
                      .scopeType(whole.scope())
                      .version(whole.version());
              return new CommandLine(root.mixinStandardHelpOptions(true)).addSubcommand(type);
            });
  }
}
