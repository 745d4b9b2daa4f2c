package dev.tallymark.workbench.bench;

import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.programs.Programs;
import dev.tallymark.bench.run.Crowd;
import dev.tallymark.bench.traffic.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} for many analysts' programs. */
final class CrowdOptions {
  private static final int PROGRAMS_FOR_EACH_DEPOT = 5;

  @Option(
      names = "--analysts",
      description =
          "How many analysts' programs, each with a subscriber (default: 5 for each depot).")
  private @Nullable Integer given;

  @Option(names = "--shapes", split = ",", description = "Their programs have only these shapes.")
  private List<String> shapes = List.of();

  @Option(
      names = "--depots-named",
      paramLabel = "N",
      description =
          "Their programs name the depots, regions and routes of a fleet of N depots, so that a small fleet's facts match as few of them as that one's would.")
  private int depotsNamed;

  @Option(names = "--replace", description = "How many of those are replaced each minute.")
  private int replace = 10;

  @Option(
      names = "--intruder",
      description =
          "Such as runaway@30: adds a runaway, product, regex or backfill program at that measured second.")
  private @Nullable String intruder;

  @Option(
      names = "--write-programs",
      paramLabel = "DIR",
      description = "Only writes the programs of these --analysts, --seed and --depots.")
  private @Nullable Path written;

  Optional<Crowd> crowd(int depots, int seconds) {
    int analysts = count(depots);
    if (analysts < 0 || replace < 0) {
      throw new IllegalArgumentException("--analysts and --replace must not be negative");
    }
    return analysts == 0 && intruder == null
        ? Optional.empty()
        : Optional.of(
            new Crowd(
                analysts,
                shapes,
                replace,
                Optional.ofNullable(intruder).map(text -> Crowd.Intruder.parse(text, seconds)),
                depotsNamed));
  }

  private int count(int depots) {
    return given == null ? PROGRAMS_FOR_EACH_DEPOT * depots : given;
  }

  /** Returns whether that was asked for. */
  boolean writePrograms(Profile profile) throws IOException {
    if (written == null) {
      return false;
    }
    Files.createDirectories(written);
    for (Program program :
        new Programs(profile, shapes, depotsNamed).take(count(profile.depots()))) {
      Files.writeString(written.resolve(program.name() + ".dl"), program.source());
    }
    return true;
  }
}
