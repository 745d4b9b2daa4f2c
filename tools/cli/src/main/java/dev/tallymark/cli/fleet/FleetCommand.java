package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** A command that works on a fleet's directory, and tells the operator plainly what is wrong. */
abstract class FleetCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The fleet's directory.")
  private Path root;

  abstract void run(FleetDir dir) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws InterruptedException {
    try {
      run(new FleetDir(root));
      return ExitCode.OK;
    } catch (BadConfig e) {
      System.err.println(e.getMessage());
    } catch (IOException | UncheckedIOException e) {
      System.err.println("A file could not be read or written: " + e);
    }
    return ExitCode.SOFTWARE;
  }
}
