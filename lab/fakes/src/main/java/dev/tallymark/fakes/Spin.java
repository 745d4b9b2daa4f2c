package dev.tallymark.fakes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Searches all states of a model in {@code lab/models/} for a failed assertion. Needs spin and gcc.
 */
public final class Spin {
  private static final int TIME_LIMIT_MINUTES = 10;
  private static final Pattern ERRORS = Pattern.compile("errors: (\\d+)");
  private static final Pattern STATES = Pattern.compile("(\\S+) states, stored");
  private static final Pattern GAVE_UP = Pattern.compile("too small|out of memory|MEMLIM bound");

  /** A model holds only if the search was complete. One that was cut short throws instead. */
  public record Verdict(boolean holds, long states, String report) {}

  private Spin() {}

  /** Each define is {@code NAME} or {@code NAME=VALUE}. A state with no step is an error too. */
  public static Verdict check(String model, String... defines) {
    Path source = Path.of(System.getProperty("tallymark.home"), "lab/models", model);
    try {
      Path scratch = Files.createTempDirectory("spin");
      try {
        Files.copy(source, scratch.resolve("model.pml"));
        var translate = new ArrayList<>(List.of("spin"));
        Arrays.stream(defines).forEach(define -> translate.add("-D" + define));
        translate.addAll(List.of("-a", "model.pml"));
        run(scratch, translate);
        run(
            scratch,
            List.of("gcc", "-O1", "-w", "-DSAFETY", "-DMEMLIM=2048", "-o", "pan", "pan.c"));
        return verdict(run(scratch, List.of("./pan", "-n", "-m200000", "-w24")));
      } finally {
        try (Stream<Path> files = Files.walk(scratch)) {
          for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
            Files.delete(file);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("spin and gcc are needed; bin/test installs them", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }

  private static Verdict verdict(String report) {
    Matcher errors = ERRORS.matcher(report);
    Matcher states = STATES.matcher(report);
    if (!errors.find() || !states.find() || GAVE_UP.matcher(report).find()) {
      throw new IllegalStateException("the search was not complete:\n" + report);
    }
    return new Verdict(
        errors.group(1).equals("0"), (long) Double.parseDouble(states.group(1)), report);
  }

  private static String run(Path directory, List<String> command)
      throws IOException, InterruptedException {
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      if (!process.waitFor(TIME_LIMIT_MINUTES, TimeUnit.MINUTES) || process.exitValue() != 0) {
        throw new IllegalStateException(command + " failed:\n" + Files.readString(output));
      }
      return Files.readString(output);
    } finally {
      process.destroyForcibly();
    }
  }
}
