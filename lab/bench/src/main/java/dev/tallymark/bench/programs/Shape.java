package dev.tallymark.bench.programs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A question that analysts ask, with blanks for its constants, written twice: in Datalog and in
 * SQL.
 *
 * <p>In a {@code .shapes} file, {@code == NAME WEIGHT [SCOPE]} starts the Datalog and {@code --}
 * the SQL. A blank is {@code ${depot}} and the like (see {@link Constants}), {@code
 * ${quiet:24h|12h}} with the favourite first, or {@code ${least:10..50}}. The query gives the
 * answer's columns and then {@code need}, or for a monotone program {@code sent}, when the last
 * fact that it follows from was due. A run does not check the answers of a shape that has no SQL.
 *
 * @param weight how many of about a thousand programs have this shape
 */
public record Shape(
    String name, Family family, int weight, Scope scope, String source, String query) {
  /** Which facts decide an answer, and so which answers can be checked on a sample of the facts. */
  public enum Scope {
    /** The facts of the parcel or container that it names, and of those that travel with it. */
    PARCEL,
    /** The facts of the parcels on the route that it names. */
    ROUTE,
    /** The facts of the depot that it names. */
    DEPOT,
    /** Any facts, so it is checked only when the sample is everything. */
    FLEET
  }

  /** Each has a file of shapes. */
  public enum Family {
    STREAMING,
    RECURSIVE,
    STREAMING_FLEET,
    SEALED_FLEET,
    SEALED;

    public boolean isMonotone() {
      return this != SEALED && this != SEALED_FLEET;
    }

    /** Whether no constant narrows it to a parcel, depot, route or region. */
    public boolean isBroad() {
      return this == STREAMING_FLEET || this == SEALED_FLEET;
    }
  }

  private static final Pattern FORM =
      Pattern.compile(
          "^== (\\w+) (\\d+) ?(\\w*)\n(.*?)(?:^--\n(.*?))?(?=^== |\\z)",
          Pattern.DOTALL | Pattern.MULTILINE);

  /** Sets of shapes beside the benchmark's own, written with no sight of the planner. */
  public static final List<String> SETS =
      List.of("practice-narrow", "practice-broad", "unseen-narrow", "unseen-broad");

  /** The shapes of one of the {@link #SETS}, or else the one shape of this name, in any set. */
  static List<Shape> named(String name) {
    List<Shape> found =
        SETS.contains(name)
            ? ofSet(name).toList()
            : everySet().stream().filter(shape -> shape.name().equals(name)).toList();
    if (found.isEmpty()) {
      throw new IllegalArgumentException(name + " is not a shape, nor one of the sets " + SETS);
    }
    return found;
  }

  /** The benchmark's own, and those of the {@link #SETS}. */
  public static List<Shape> everySet() {
    return Stream.concat(all().stream(), SETS.stream().flatMap(Shape::ofSet)).toList();
  }

  private static Stream<Shape> ofSet(String set) {
    return read(set + ".shapes", set.endsWith("-broad") ? Family.SEALED_FLEET : Family.SEALED);
  }

  /** The benchmark's own, family by family. */
  public static List<Shape> all() {
    return Stream.of(Family.values()).flatMap(Shape::of).toList();
  }

  private static Stream<Shape> of(Family family) {
    return read(family.name().toLowerCase(Locale.ROOT).replace('_', '-') + ".shapes", family);
  }

  static Stream<Shape> read(String file, Family family) {
    try (InputStream in = requireNonNull(Shape.class.getResourceAsStream(file))) {
      return FORM.matcher(new String(in.readAllBytes(), UTF_8))
          .results()
          .map(
              found ->
                  new Shape(
                      found.group(1),
                      family,
                      Integer.parseInt(found.group(2)),
                      found.group(3).isEmpty()
                          ? Scope.FLEET
                          : Scope.valueOf(found.group(3).toUpperCase(Locale.ROOT)),
                      found.group(4),
                      requireNonNullElse(found.group(5), "")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
