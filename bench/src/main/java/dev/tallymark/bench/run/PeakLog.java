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
 * The extra traffic that runs with {@code --peak} have left in a fleet. A later run makes the
 * history again from the seed, and would otherwise take the counts that include it for wrong.
 */
final class PeakLog {
  /** One layer's uploads after one event time, and up to another. */
  record Layer(int number, long after, long until) {
    Traffic traffic(Profile profile) {
      return new Traffic(profile, Selection.after(after), number);
    }

    Layer endingAt(long time) {
      return new Layer(number, after, time);
    }
  }

  private final Path file;

  /** It lies beside the fleet's {@code cluster.json}. */
  PeakLog(Path clusterFile) {
    file = clusterFile.resolveSibling("bench-peaks.json");
  }

  List<Layer> read() {
    return Files.exists(file)
        ? List.of(JsonMapper.shared().readValue(file, Layer[].class))
        : List.of();
  }

  void add(List<Layer> layers) {
    if (!layers.isEmpty()) {
      JsonMapper.shared()
          .writeValue(file, Stream.concat(read().stream(), layers.stream()).toList());
    }
  }
}
