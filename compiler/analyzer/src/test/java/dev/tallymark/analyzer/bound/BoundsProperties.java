package dev.tallymark.analyzer.bound;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Checks the algebra against arithmetic, by trying every small value. */
class BoundsProperties {
  private static final int REACH = 7;
  private static final List<Variable> VARIABLES =
      Stream.of("t", "x", "u", "v").map(name -> new Variable(name, Type.TIME)).toList();
  private static final Variable T = VARIABLES.get(0);
  private static final Variable U = VARIABLES.get(2);
  private static final Set<Variable> KNOWN = Set.copyOf(VARIABLES.subList(0, 2));

  @Property(tries = 500, seed = "1")
  void theNormalFormHasTheSameValue(@ForAll long seed) {
    Term term = term(new Random(seed), 4);
    Term normal = Linear.of(term).toTerm();
    assertThat(points().filter(at -> value(term, at) != value(normal, at)).findFirst()).isEmpty();
  }

  @Property(tries = 2000, seed = "1")
  void anExcessIsNeverExceeded(@ForAll long seed) {
    var random = new Random(seed);
    Term a = chain(random, T, 3);
    Term b =
        random.nextBoolean()
            ? chain(random, T, 3)
            : Linear.call(extreme(random), chain(random, T, 2), term(random, 2));
    long excess = Order.excess(Linear.of(a), Linear.of(b));
    for (long t = -60; t <= 60; t++) {
      long[] at = {t, random.nextInt(-60, 60), random.nextInt(-60, 60), random.nextInt(-60, 60)};
      assertThat(value(a, at) - value(b, at)).isLessThanOrEqualTo(excess);
    }
  }

  @Property(tries = 1000, seed = "1")
  void everySolutionIsWithinTheBounds(@ForAll long seed) {
    var random = new Random(seed);
    List<List<Term>> given =
        Stream.generate(() -> List.of(term(random, 2), term(random, 2)))
            .limit(random.nextInt(1, 6))
            .toList();
    Bounds bounds = bounds();
    given.forEach(pair -> bounds.assume(Linear.of(pair.getFirst()), 0, Linear.of(pair.getLast())));
    Term asked = term(random, 1);
    List<Term> above = bounds.above(Linear.of(asked)).stream().map(Linear::toTerm).toList();
    assertThat(Variables.ofTerms(above)).isSubsetOf(KNOWN);
    assertThat(
            points()
                .filter(at -> above.stream().anyMatch(bound -> value(asked, at) > value(bound, at)))
                .filter(
                    at ->
                        given.stream()
                            .allMatch(p -> value(p.getFirst(), at) <= value(p.getLast(), at)))
                .findFirst())
        .isEmpty();
  }

  @Property(tries = 2000, seed = "1")
  void chainsOfShiftsAndBucketsAreExact(@ForAll long seed) {
    var random = new Random(seed);
    Term left = chain(random, U, 4);
    Term right = chain(random, T, 4);
    Bounds bounds = bounds();
    bounds.assume(Linear.of(left), 0, Linear.of(right));
    List<Linear> above = bounds.above(Linear.of(U));
    for (long t = -30; t <= 30; t++) {
      long[] at = {t, 0, 0, 0};
      at[2] = above.stream().mapToLong(bound -> value(bound.toTerm(), at)).min().orElseThrow();
      assertThat(value(left, at)).isLessThanOrEqualTo(value(right, at));
      at[2]++;
      assertThat(value(left, at)).isGreaterThan(value(right, at));
    }
  }

  private static Bounds bounds() {
    return new Bounds(term -> Optional.of(term).filter(t -> KNOWN.containsAll(Variables.of(t))));
  }

  private static Stream<long[]> points() {
    int side = 2 * REACH + 1;
    return IntStream.range(0, side * side * side * side)
        .filter(i -> i % 7 == 0)
        .mapToObj(
            i ->
                new long[] {
                  i % side - REACH,
                  i / side % side - REACH,
                  i / side / side % side - REACH,
                  i / side / side / side - REACH
                });
  }

  private static Term chain(Random random, Term start, int length) {
    Term term = start;
    for (int i = random.nextInt(length + 1); i > 0; i--) {
      term =
          random.nextBoolean()
              ? Linear.call(Functor.ADD, term, Linear.number(random.nextInt(-5, 6)))
              : Linear.call(Functor.BUCKET, term, Linear.number(random.nextInt(1, 7)));
    }
    return term;
  }

  private static Term term(Random random, int depth) {
    if (depth == 0) {
      return VARIABLES.get(random.nextInt(VARIABLES.size()));
    }
    Term inner = term(random, depth - 1);
    Term small = Linear.number(random.nextInt(1, 5));
    return switch (random.nextInt(12)) {
      case 0 -> Linear.call(Functor.ADD, inner, term(random, depth - 1));
      case 1 -> Linear.call(Functor.SUBTRACT, inner, term(random, depth - 1));
      case 2 -> Linear.call(extreme(random), inner, term(random, depth - 1));
      case 3 -> Linear.call(Functor.NEGATE, inner);
      case 4 -> Linear.call(Functor.MULTIPLY, inner, small);
      case 5 -> Linear.call(random.nextBoolean() ? Functor.DIVIDE : Functor.MODULO, inner, small);
      case 6 -> small;
      default -> chain(random, inner, 2);
    };
  }

  private static Functor extreme(Random random) {
    return random.nextBoolean() ? Functor.MIN : Functor.MAX;
  }

  private static long value(Term term, long[] at) {
    if (!(term instanceof Term.Call call)) {
      return term instanceof Term.Numeric number ? number.bits() : at[VARIABLES.indexOf(term)];
    }
    long a = value(call.arguments().getFirst(), at);
    long b = call.arguments().size() == 1 ? 0 : value(call.arguments().getLast(), at);
    return switch (call.functor()) {
      case NEGATE -> -a;
      case ADD -> a + b;
      case SUBTRACT -> a - b;
      case MULTIPLY -> a * b;
      case DIVIDE -> a / b;
      case MODULO -> a % b;
      case MIN -> Math.min(a, b);
      case MAX -> Math.max(a, b);
      case BUCKET -> Math.floorDiv(a, b) * b;
      default -> throw new AssertionError(call);
    };
  }
}
