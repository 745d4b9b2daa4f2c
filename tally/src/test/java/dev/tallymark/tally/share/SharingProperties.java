package dev.tallymark.tally.share;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.oracle.Case;
import dev.tallymark.oracle.random.RandomCases;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Sharing changes no answer and delays none: see {@link Trial}. {@code -Dsharing.trials=N} runs
 * more of each kind, and {@code -Dsharing.firstSeed=S} others.
 */
class SharingProperties {
  private static final long FIRST_SEED = Long.getLong("sharing.firstSeed", 0);
  private static final Schema SCHEMA =
      Language.schema(new Source("schema", RandomCases.SCHEMA)).orElseThrow();

  /** {@code #} is a number that differs between the programs of a trial. */
  private static final String OUT = ".decl out(p: symbol, t: time)\n.output out\n";

  private static final List<String> SILENCES =
      List.of(
          "out(p, t) :- scan{parcel: p, at: t, weight: w}, w != 0, !{ scan{parcel: p, at: u}, t < u, u <= t + # }.",
          "out(cat(p, d), t) :- scan{parcel: p, depot: d, at: t, weight: w}, w != 0, !{ scan{parcel: p, at: u}, t < u, u <= t + # }.",
          "out(p, t) :- scan{parcel: p, at: t, weight: 1}, !{ scan{parcel: p, at: u}, t < u, u < t + 2 + # }.",
          "out(p, t) :- pack{item: p, container: c, at: t}, !{ pack{item: c, container: p, at: u}, t + 1 < u, t + 2 + # >= u }.",
          "out(p, t) :- pack{item: p, at: t}, !{ pack{at: u}, t < u, u <= t + # / 4 + 1 }.",
          """
          out(p, t) :- scan{parcel: p, at: t, weight: w}, w != 0, !{ scan{parcel: p, at: u}, t < u, u <= t + # },
                       !{ pack{item: p, container: c, at: l}, t <= l, scan{parcel: c, at: u}, l < u, u <= t + 8 }.""",
          """
          .decl lost(p: symbol, w: time)
          lost(p, w) :- scan{parcel: p, at: t}, w = bucket(t, 8), !{ scan{parcel: p, at: u}, t < u, u <= t + # }.
          out(to_string(n), w) :- lost(_, w), n = count : { lost(_, w) }.""");

  private static final List<String> JOINS =
      List.of(
          "out(p, t) :- move{parcel: p, depot: \"d000\", next: n, at: t}, !{ scan{parcel: p, depot: n, at: u}, t < u, u <= t + # }.",
          "out(p, t) :- scan{parcel: p, at: t, weight: 1}, !{ scan{parcel: p, at: u}, t - # <= u, u < t }.",
          "out(p, u) :- move{parcel: p, next: \"d001\", at: t}, scan{parcel: p, at: u}, t < u, u <= t + #.",
          "out(p, m) :- scan{parcel: p, at: t}, m = max u : { move{parcel: p, next: \"d001\", at: u}, t - 3 < u, u <= t + # }.",
          "out(cat(p, to_string(n)), t) :- scan{parcel: p, at: t}, n = count : { move{parcel: p, at: u}, t < u, u <= t + # }.",
          """
          .decl around(c: symbol, t: time)
          around(c, t) :- pack{item: "a", container: c, at: t}.
          around(p, t) :- move{parcel: p, next: "gone", at: t}.
          around(o, u) :- around(c, t), pack{item: c, container: o, at: u}, t <= u, u <= t + #.
          out(c, u) :- around(c, t), scan{parcel: c, at: u}, t - 2 <= u.""",
          """
          .decl seen(c: symbol)
          seen(p) :- move{parcel: p, next: "gone", at: t}, t > #.
          seen(o) :- seen(c), pack{item: c, container: o}.
          out(c, 0) :- seen(c), scan{parcel: c, weight: 1}.""",
          """
          .state held(parcel: symbol)
          +held(p) @ t :- move{parcel: p, at: t, next: "gone"}.
          -held(p) @ t :- pack{item: p, at: t}.
          out(p, t) :- scan{parcel: p, at: t}, held(p) @ t, t > #.""",
          """
          .decl late(p: symbol, t: time)
          late(p, t) :- move{parcel: p, next: "d001", at: t}, !{ pack{item: p, at: u}, t < u, u <= t + # }.
          out(p, u) :- late(p, t), scan{parcel: p, at: u}, t - 4 < u, u < t + 20.""");

  private static final Function<RandomGenerator, List<String>> DRAWN = SharingProperties::drawn;

  @Test
  void programsThatDifferInTheLengthOfASilence() {
    List<Trial.Use> uses = trials(150, random -> written(SILENCES, random));
    assertThat(uses).filteredOn(Trial.Use::sieved).hasSizeGreaterThan(uses.size() / 3);
  }

  @Test
  void narrowProgramsOverBroadExtracts() {
    List<Trial.Use> uses = trials(150, random -> written(JOINS, random));
    assertThat(uses).filteredOn(Trial.Use::filtered).hasSizeGreaterThan(uses.size() / 2);
  }

  @Test
  void randomProgramsAndTheirVariants() {
    List<Trial.Use> uses = trials(40, DRAWN);
    assertThat(uses).filteredOn(Trial.Use::filtered).hasSizeGreaterThan(uses.size() / 10);
  }

  private static List<String> written(List<String> shapes, RandomGenerator random) {
    var programs = new ArrayList<String>();
    String shape = shapes.getFirst();
    for (int left = 2 + random.nextInt(4); left > 0; left--) {
      shape =
          programs.isEmpty() || random.nextInt(5) == 0
              ? shapes.get(random.nextInt(shapes.size()))
              : shape;
      programs.add(
          OUT + shape.replace("#", "" + (1 + random.nextInt(random.nextBoolean() ? 6 : 30))));
    }
    return programs;
  }

  /** One that the oracle's generator draws, and the same with other lengths of time. */
  private static List<String> drawn(RandomGenerator random) {
    while (true) {
      Case subject = RandomCases.lengthy(random.nextLong());
      var programs = new ArrayList<>(List.of(subject.program(), subject.program()));
      for (int left = 2; left > 0; left--) {
        programs.add(
            Pattern.compile("(?<=[+-] )[1-9]\\b")
                .matcher(subject.program())
                .replaceAll(
                    found -> random.nextBoolean() ? found.group() : "" + (1 + random.nextInt(6))));
      }
      programs.removeIf(
          text ->
              IntStream.of(1, 2)
                  .anyMatch(
                      n ->
                          Compiler.compile(SCHEMA, new Source("p", text), new Layout.Fleet(n))
                              .value()
                              .isEmpty()));
      if (!programs.isEmpty()) {
        return programs;
      }
    }
  }

  private static List<Trial.Use> trials(int usual, Function<RandomGenerator, List<String>> draw) {
    var uses = new ArrayList<Trial.Use>();
    for (long seed = FIRST_SEED;
        uses.size() < Integer.getInteger("sharing.trials", usual);
        seed++) {
      var random = new SplittableRandom(seed);
      List<String> programs = draw.apply(random);
      Case subject = RandomCases.lengthyAround(String.join("\n", programs), seed);
      if (draw.equals(DRAWN)
          && !subject
              .withProgram(programs.getFirst())
              .oracle()
              .affords(subject.facts(), 120, 100_000)) {
        continue;
      }
      try {
        uses.add(new Trial(subject, programs, 1 + random.nextInt(2), random).run());
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure + programs, failure);
      }
    }
    assertThat(uses).filteredOn(use -> use.answers() > 0).hasSizeGreaterThan(uses.size() / 3);

    return uses;
  }
}
