package dev.tallymark.oracle;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.oracle.change.ChangeJudge.Reading;
import dev.tallymark.oracle.random.IndirectNegations;
import dev.tallymark.oracle.random.LateCases;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.oracle.random.WindowedPrograms;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Chains of random programs and tables, some with a start, judged row by row. */
class ChangesOfRandomProgramsTest {
  private static final long BINDINGS = 100_000;
  private static final Pattern NUMBER = Pattern.compile("(?<![\\w.\"])\\d{1,2}(?![\\d\"]|\\.\\d)");

  /** The end of a window within a negation or an aggregate. */
  private static final Pattern WINDOW = Pattern.compile("(\\{ [^.]*?<=? \\w+ \\+ \\(?)\\d+");

  /** Bodies for {@code o(p, t)}, in which it is least plain what the positive facts are. */
  private static final List<String> CORNERS =
      List.of(
          "move{parcel: p, at: t}",
          "move{parcel: p, at: t}, count : { scan{parcel: p} } >= 3",
          "move{parcel: p, at: t}, count : { scan{parcel: p, at: u}, t < u, u <= t + 6 } >= 2",
          "move{parcel: p, at: t}, m = max u : { scan{parcel: p, at: u} }, m > t + 3",
          "quota(p, t), count : { scan{parcel: p} } >= 2",
          "quota(p, t), !{ scan{parcel: p, at: u}, t + 4 <= u, u <= t + 6 }",
          "quota(p, t), held(p) @ 7",
          "quota(p, t)",
          "tick(4, t), held(p) @ t",
          "quota(p, _), tick(5, t), !{ scan{parcel: p, at: u}, t - 5 < u, u <= t }",
          "scan{parcel: p, at: u}, tick(3, t), u < t, t <= u + 6, !{ move{parcel: p, at: t} }",
          "scan{parcel: p, at: s}, t = min u : { move{parcel: p, at: u}, u > s }",
          "move{at: t}, _ = max u : { scan{parcel: p, at: u}, u <= t }",
          "scan{parcel: p, due: t}, !{ move{parcel: p, at: u}, t - 2 <= u, u <= t + 4 }",
          "scan{parcel: p, at: t}, quota(p, w), !{ move{parcel: p, at: u}, t < u, u <= t + w + 3 }",
          "scan_late{parcel: p, at: t}, !{ move{parcel: p, at: u}, t < u, u <= t + 4 }",
          "scan{parcel: p, at: t}, move{parcel: p}",
          "o(q, s), pack{item: q, container: p, at: t}, s < t, t <= s + 4",
          "scan{parcel: p, at: t}, !{ o(p, s), t - 3 <= s, s < t }",
          "scan{parcel: p, at: s}, t = s / 4, n = count : { move{at: u}, u / 4 = t }, n < 3");

  @Test
  void windowsGrowAndShrink() {
    run(120, ChangesOfRandomProgramsTest::windowed, ChangesOfRandomProgramsTest::withOtherWindows);
  }

  @Test
  void theRulesChangeAltogether() {
    run(120, ChangesOfRandomProgramsTest::windowed, ChangesOfRandomProgramsTest::withOtherRules);
  }

  @Test
  void programsThatNegateIndirectly() {
    run(
        120,
        seed -> RandomCases.around(IndirectNegations.of(new SplittableRandom(seed)), seed),
        ChangesOfRandomProgramsTest::withOtherWindows);
  }

  @Test
  void thresholdsStatesTicksAndRulesWithNoFactReplaceEachOther() {
    run(
        200,
        seed -> RandomCases.around(corners(new SplittableRandom(seed)), seed),
        (_, random) -> corners(random));
  }

  @Test
  void anyProgram() {
    run(80, RandomCases::of, ChangesOfRandomProgramsTest::withOtherNumbers);
  }

  @Test
  void programsOverBlindedParcels() {
    run(
        80,
        seed -> RandomCases.blinded(seed % 2 == 0 ? windowed(seed) : RandomCases.of(seed)),
        ChangesOfRandomProgramsTest::withOtherNumbers);
  }

  @Test
  void theLatenessAndTheWindowsChange() {
    run(
        50,
        seed ->
            LateCases.of(
                seed % 2 == 0
                    ? windowed(seed)
                    : RandomCases.around(corners(new SplittableRandom(seed)), seed),
                seed),
        (old, random) ->
            LateCases.withLateness(
                withOtherWindows(old, random).replaceAll("\\.late .*", ""), random));
  }

  private static void run(
      int usually, LongFunction<Case> cases, BiFunction<Case, SplittableRandom, String> edit) {
    ChangeChecker.run(usually, seed -> chain(cases.apply(seed), seed, edit), "rows that caught up");
  }

  private static Optional<ChangeChain> chain(
      Case first, long seed, BiFunction<Case, SplittableRandom, String> edit) {
    var random = new SplittableRandom(~seed);
    if (!isFit(first)) {
      return Optional.empty();
    }
    long start = random.nextInt(4) == 0 ? random.nextLong(10) : Event.NEVER;
    ChangeChain chain = ChangeChain.of("random programs", Reading.EACH_ROW, first, start);
    Case next = first;
    for (long at : ChangeChain.times(random, Math.max(start + 1, 0), 20)) {
      next =
          random.nextInt(4) == 0
              ? next.withStatics(RandomCases.around("", random.nextLong()).statics())
              : next.withProgram(edit.apply(first, random));
      chain = isFit(next) ? chain.then(next, at, random) : chain;
    }
    return Optional.of(chain);
  }

  private static boolean isFit(Case subject) {
    return Judge.compile(subject, new Layout.Fleet(2)).value().isPresent()
        && subject.oracle().affords(subject.facts(), Event.horizon(subject.history()), BINDINGS);
  }

  private static Case windowed(long seed) {
    return RandomCases.around(WindowedPrograms.of(new SplittableRandom(seed)), seed);
  }

  private static String withOtherWindows(Case old, SplittableRandom random) {
    return WINDOW.matcher(old.program()).replaceAll("$1" + random.nextInt(1, 10));
  }

  private static String withOtherNumbers(Case old, SplittableRandom random) {
    return NUMBER
        .matcher(old.program())
        .replaceAll(number -> random.nextInt(5) < 2 ? "" + random.nextInt(1, 8) : number.group());
  }

  /** The comment gets every stream fed. */
  private static String corners(SplittableRandom random) {
    var text =
        new StringBuilder(
            """
            // scan{} scan_late{} move{}
            .state held(p: symbol)
            +held(p) @ t :- pack{item: p, at: t}.
            -held(p) @ t :- pack{container: p, at: t}.
            .decl o(p: symbol, t: time) .output o
            """);
    random
        .ints(random.nextInt(1, 3), 0, CORNERS.size())
        .forEach(body -> text.append("o(p, t) :- %s.%n".formatted(CORNERS.get(body))));
    return text.toString();
  }

  private static String withOtherRules(Case old, SplittableRandom random) {
    List<String> outputs = old.oracle().outputs();
    return Stream.generate(() -> WindowedPrograms.of(random))
        .filter(text -> old.withProgram(text).oracle().outputs().equals(outputs))
        .findFirst()
        .orElseThrow();
  }
}
