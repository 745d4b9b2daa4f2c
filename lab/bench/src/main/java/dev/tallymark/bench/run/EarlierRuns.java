package dev.tallymark.bench.run;

import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Selection;
import dev.tallymark.bench.traffic.Traffic;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * How runs have made a fleet's history differ from the seed's. A later run makes that history again
 * from the seed, and would otherwise take the fleet's right counts for wrong.
 */
final class EarlierRuns {
  /** One layer's uploads after one event time, and up to another. */
  record Layer(int number, long after, long until) {
    Traffic traffic(Profile profile) {
      return new Traffic(profile, Selection.after(after), number);
    }

    Layer endingAt(long time) {
      return new Layer(number, after, time);
    }
  }

  /**
   * One run. A sped-up run with no history closes beyond its last upload, so nobody ever sends the
   * uploads between the two times.
   */
  record Played(List<Layer> peak, long sentUntil, long nextRunSendsAfter) {
    boolean skipped(long upload) {
      return sentUntil < upload && upload <= nextRunSendsAfter;
    }
  }

  private final Path file;

  /** It lies beside the fleet's {@code cluster.json}. */
  EarlierRuns(Path clusterFile) {
    file = clusterFile.resolveSibling("bench-runs.json");
  }

  List<Played> read() {
    return Files.exists(file)
        ? List.of(JsonMapper.shared().readValue(file, Played[].class))
        : List.of();
  }

  void add(Played run) {
    if (!run.peak.isEmpty() || run.sentUntil < run.nextRunSendsAfter) {
      JsonMapper.shared().writeValue(file, Stream.concat(read().stream(), Stream.of(run)).toList());
    }
  }
}
