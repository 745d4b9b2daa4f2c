package dev.tallymark.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.programs.Programs;
import dev.tallymark.bench.programs.Shape;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A program and, beside it, the same question in model-written SQL. The query gives the answer's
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

  /** The others are checked only when the sample is everything. */
  private static final Map<String, Shape.Scope> SCOPES =
      Map.of(
          "missing", Shape.Scope.PARCEL,
          "alert", Shape.Scope.PARCEL,
          "missing_unless_contained", Shape.Scope.PARCEL,
          "not_received", Shape.Scope.PARCEL,
          "moved_while_held", Shape.Scope.PARCEL,
          "reached", Shape.Scope.PARCEL,
          "late_per_route", Shape.Scope.ROUTE,
          "route_in_trouble", Shape.Scope.ROUTE,
          "page_once", Shape.Scope.DEPOT,
          "lulls", Shape.Scope.DEPOT);

  /** A workload by its name, or one of the variants of {@code missing}, as an analyst's program. */
  static Program program(String name, Path home) throws IOException {
    for (Program variant : Programs.missingVariants()) {
      if (variant.name().equals(name)) {
        return variant;
      }
    }
    Workload workload = named(name, home);
    var family =
        workload.query.contains("AS need")
            ? Shape.Family.SEALED_FLEET
            : Shape.Family.STREAMING_FLEET;
    return Program.of(
        new Shape(
            name,
            family,
            0,
            SCOPES.getOrDefault(name, Shape.Scope.FLEET),
            workload.source,
            workload.query));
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
        name, own.isPresent() ? own.get() : Files.readString(example(name, home)), query);
  }

  /** The example, unless the benchmark has other rules under its name. */
  public static Path example(String name, Path home) {
    if (name.equals(Room.ALERT)) {
      return Room.program(home);
    }
    Path own = home.resolve("examples/northgate/benchmark/" + name + ".dl");
    return Files.exists(own) ? own : home.resolve("examples/northgate/programs/" + name + ".dl");
  }

  static Optional<String> resource(String file) throws IOException {
    try (InputStream in = Workload.class.getResourceAsStream(file)) {
      return in == null ? Optional.empty() : Optional.of(new String(in.readAllBytes(), UTF_8));
    }
  }
}
