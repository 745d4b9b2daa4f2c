package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * No source makes the front end throw, and whatever it accepts is well formed. {@code
 * -Dfuzz.inputs=N} runs more; input number n is the same in every run.
 */
class FuzzTest {
  private static final int INPUTS = Integer.getInteger("fuzz.inputs", 20_000);
  private static final Pattern TOKEN = Pattern.compile("\"[^\"\n]*\"|\\.?\\w+|:-|[<>!]=|\\s+|.");
  private static final List<String> ODD =
      List.of(
          "\ud800",
          "🚚",
          "\0",
          "\"",
          "\\",
          "/*",
          "\r",
          "99999999999999999999",
          "0x",
          "1.2.3.400",
          "9999999999999d",
          "$",
          "#");

  @Test
  void mutatedSources() {
    var corpus = new ArrayList<List<String>>();
    Stream.of(
            Examples.programs(),
            List.of(Examples.SCHEMA_SOURCE),
            Examples.files(GoldenTest.GOLDEN).stream().map(Examples::read).toList())
        .flatMap(List::stream)
        .forEach(
            s ->
                corpus.add(
                    TOKEN
                        .matcher(s.text().replaceAll("//.*", ""))
                        .results()
                        .map(MatchResult::group)
                        .toList()));
    assertThat(accepted(random -> mutate(corpus, random))).isGreaterThan(INPUTS / 50);
  }

  /** Mutation seldom gets past the parser with anything tangled, and scoping is where bugs hide. */
  @Test
  void tangledRules() {
    String declarations =
        ".decl a(x: number) .decl b(x: number, y: time) .state s(x: number) -s(x) @ y :- b(x, y).\n";
    assertThat(
            accepted(r -> declarations + "a(" + expr(r, 1) + ") :- b(x, _), " + body(r, 3) + "."))
        .isGreaterThan(INPUTS / 50);
  }

  private static long accepted(Function<RandomGenerator, String> inputs) {
    long accepted = 0;
    for (int seed = 0; seed < INPUTS; seed++) {
      var source = new Source("input " + seed, inputs.apply(new SplittableRandom(seed)));
      try {
        Diagnostics.render(Language.schema(source).diagnostics());
        Result<Program> result = Language.check(Examples.SCHEMA, source);
        String said = Diagnostics.render(result.diagnostics());
        assertThat(result.value().isEmpty())
            .isEqualTo(said.lines().anyMatch(line -> line.startsWith("error[")));
        result.value().ifPresent(WellFormed::check);
        accepted += result.value().isPresent() ? 1 : 0;
      } catch (RuntimeException | Error e) {
        throw new AssertionError(source.name() + ":\n" + source.text(), e);
      }
    }
    return accepted;
  }

  private static String mutate(List<List<String>> corpus, RandomGenerator random) {
    var tokens = new ArrayList<>(pick(corpus, random));
    for (int edits = random.nextInt(1, 4); edits > 0 && !tokens.isEmpty(); edits--) {
      int at = random.nextInt(tokens.size());
      List<String> donor = pick(corpus, random);
      int from = random.nextInt(donor.size());
      switch (random.nextInt(7)) {
        case 0 -> tokens.remove(at);
        case 1 -> tokens.set(at, pick(tokens, random));
        case 2 -> tokens.set(at, donor.get(from));
        case 3 -> Collections.swap(tokens, at, random.nextInt(tokens.size()));
        case 4 ->
            tokens.addAll(
                at, donor.subList(from, Math.min(donor.size(), from + random.nextInt(20))));
        case 5 -> tokens.subList(at, Math.min(tokens.size(), at + random.nextInt(200))).clear();
        default -> tokens.add(at, pick(ODD, random));
      }
    }
    return String.join("", tokens);
  }

  private static String body(RandomGenerator r, int depth) {
    return Stream.generate(() -> goal(r, depth - 1))
        .limit(r.nextInt(1, 4))
        .collect(Collectors.joining(", "));
  }

  private static String goal(RandomGenerator r, int depth) {
    return switch (r.nextInt(depth < 0 ? 4 : 12)) {
      case 0 -> "a(" + expr(r, depth) + ")";
      case 1, 2 -> "b(" + expr(r, depth) + ", " + pick(List.of("_", "y", "z"), r) + ")";
      case 3 -> expr(r, depth) + pick(List.of(" = ", " < "), r) + expr(r, depth);
      case 4 -> "s(" + expr(r, depth) + ") @ " + expr(r, depth);
      case 5 -> "!" + goal(r, depth - 1);
      case 6 -> "!{" + body(r, depth) + "}";
      case 7 -> "(" + body(r, depth) + pick(List.of("; ", ", "), r) + body(r, depth) + ")";
      case 8 -> pick(List.of("true", "false", "tick(1h, w)", "!b(x, _)"), r);
      default -> expr(r, 0) + " = " + aggregate(r, depth);
    };
  }

  private static String expr(RandomGenerator r, int depth) {
    return switch (r.nextInt(depth <= 0 ? 1 : 14)) {
      case 1 -> expr(r, depth - 1) + " + " + expr(r, depth - 1);
      case 2 -> "range(0, " + expr(r, depth - 1) + ")";
      case 3 -> "as(" + expr(r, depth - 1) + ", time)";
      case 4 -> aggregate(r, depth);
      default -> pick(List.of("x", "x", "y", "y", "z", "w", "1"), r);
    };
  }

  private static String aggregate(RandomGenerator r, int depth) {
    String fold = pick(List.of("count", "sum ", "min ", "max "), r);
    return fold + (fold.equals("count") ? "" : expr(r, depth - 1)) + " : {" + body(r, depth) + "}";
  }

  private static <T> T pick(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
