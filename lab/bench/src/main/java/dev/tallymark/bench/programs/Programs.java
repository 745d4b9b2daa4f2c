package dev.tallymark.bench.programs;

import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The programs that Northgate's analysts write about some traffic, one after another. Equal
 * profiles give equal programs, and no two ask the same question.
 *
 * <p>Shapes are dealt by the golden ratio, not drawn, so that the first 30 have each family in
 * about the share that the first 3,000 have.
 */
public final class Programs {
  private static final double GOLDEN = (Math.sqrt(5) - 1) / 2;
  private static final int DRAWS = 100;

  private record Question(String shape, Map<String, String> constants) {}

  private final List<Shape> deck;
  private final Set<Question> asked = new HashSet<>();
  private final Constants constants;
  private final RandomGenerator random;
  private double position;

  public Programs(Profile profile) {
    this(profile, List.of());
  }

  /** Of only the shapes and sets of shapes with these names, unless none is named. */
  public Programs(Profile profile, List<String> shapes) {
    this(profile, shapes, 0);
  }

  /**
   * Names the depots, regions and routes of a fleet of at least this many depots. A fact of a small
   * fleet then matches about as few narrow programs as one of the large fleet would.
   */
  public Programs(Profile profile, List<String> shapes, int depotsNamed) {
    List<Shape> named = shapes.stream().flatMap(name -> Shape.named(name).stream()).toList();
    deck =
        Stream.concat(
                Shape.all().stream().filter(shape -> shapes.isEmpty() || named.contains(shape)),
                named.stream())
            .distinct()
            .flatMap(shape -> Collections.nCopies(shape.weight(), shape).stream())
            .toList();
    constants = new Constants(new Traffic(profile), depotsNamed);
    random = new SplittableRandom(profile.seed());
    position = random.nextDouble();
  }

  /** One of the programs that are a burden: runaway, product, regex or backfill. */
  public static Optional<Program> intruder(String name) {
    return Shape.read("intruders.shapes", Shape.Family.SEALED_FLEET)
        .filter(shape -> shape.name().equals(name))
        .map(Program::of)
        .findFirst();
  }

  /** Twenty natural ways to write the missing-parcel alert, or something close to it. */
  public static List<Program> missingVariants() {
    return Shape.read("missing-variants.shapes", Shape.Family.SEALED_FLEET)
        .map(Program::of)
        .toList();
  }

  public List<Program> take(int count) {
    return Stream.generate(this::next).limit(count).toList();
  }

  public Program next() {
    for (int dealt = 0; dealt < deck.size(); dealt++) {
      position = (position + GOLDEN) % 1;
      Shape shape = deck.get((int) (position * deck.size()));
      // In a small fleet, a shape can run out of questions.
      for (int draw = 0; draw < DRAWS; draw++) {
        Map<String, String> values = constants.draw(shape, random);
        if (asked.add(new Question(shape.name(), values))) {
          return new Program(
              String.format(Locale.ROOT, "a%04d_%s", asked.size() - 1, shape.name()),
              shape,
              values,
              Handwriting.rewrite(Constants.inDatalog(shape.source(), values), random),
              Constants.inSql(shape.query(), values));
        }
      }
    }
    throw new IllegalArgumentException(
        "these shapes have no more than about " + asked.size() + " questions");
  }
}
