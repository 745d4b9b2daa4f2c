package dev.tallymark.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.bench.programs.Program;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A program and, beside it, the same question in SQL, written by hand. The query gives the answer's
 * columns and then one more: {@code need}, the latest time that the answer needs closed, or, for a
 * monotone program, {@code sent}, when the last fact that it follows from was due.
 */
public record Workload(String name, String source, String query) {
  public static final List<String> NORTHGATE =
      List.of(
          "missing",
          "missing_unless_contained",
          "not_received",
          "late_per_route",
          "no_deliveries",
          "moved_while_held",
          "page_once",
          "route_in_trouble",
          "reached",
          "worst_depot",
          "cut_off");

  /** An analyst's program that has run from the start. */
  public static Workload of(Program program) {
    return new Workload(
        program.name(),
        program.source(),
        "WITH scan AS (FROM with_next) FROM (" + program.query() + ")");
  }

  /** One of the examples under {@code home}, or one of the benchmark's own programs. */
  public static Workload named(String name, Path home) throws IOException {
    Optional<Workload> steps = Steps.named(name);
    if (steps.isPresent()) {
      return steps.get();
    }
    String query =
        resource(name + ".sql")
            .orElseThrow(
                () -> new IllegalArgumentException("the benchmark has no program " + name));
    Optional<String> own = resource(name + ".dl");
    return new Workload(
        name,
        own.isPresent()
            ? own.get()
            : Files.readString(home.resolve("examples/northgate/programs/" + name + ".dl")),
        query);
  }

  static Optional<String> resource(String file) throws IOException {
    try (InputStream in = Workload.class.getResourceAsStream(file)) {
      return in == null ? Optional.empty() : Optional.of(new String(in.readAllBytes(), UTF_8));
    }
  }
}
