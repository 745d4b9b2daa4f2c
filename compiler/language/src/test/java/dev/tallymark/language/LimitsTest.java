package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Sources that are built to exhaust a node are refused, on half of the usual stack. */
class LimitsTest {
  private static final String DECLARED = ".decl a(x: number)\n";
  private static final int MANY = 100_000;

  @TestFactory
  Stream<DynamicTest> refused() {
    var sources = new LinkedHashMap<String, String>();
    sources.put("brackets", "a(" + nest("(", "1", ")", MANY) + ").");
    sources.put("signs", "a(" + "-".repeat(MANY) + "1).");
    sources.put("negations", "a(1) :- " + "!".repeat(MANY) + "a(1).");
    sources.put("braces", "a(1) :- " + nest("!{", "a(1)", "}", MANY) + ".");
    sources.put("a long sum", "a(1" + "+1".repeat(4_000) + ").");
    sources.put("powers", "a(1" + "^1".repeat(MANY) + ").");
    sources.put("min as a function", "a(" + nest("min(", "1", ", 1)", MANY) + ").");
    sources.put("aggregates", "a(" + nest("min ", "1", " : a(_)", MANY) + ").");
    sources.put("a long body", "a(1) :- a(1)" + ", a(1)".repeat(MANY) + ".");
    sources.put("disjunctions", "a(1) :- a(1)" + ", (a(1); a(2))".repeat(64) + ".");
    sources.put(
        "many wide rules", ("a(1) :- a(1)" + ", (a(1); a(2))".repeat(10) + ".\n").repeat(5_000));
    sources.put(
        "heads", "a(1)" + ", a(1)".repeat(1_000) + " :- a(1)" + ", (a(1); a(2))".repeat(10) + ".");
    sources.put(
        "witnesses",
        ("a(w) :- " + nest("_ = min y : { a(y), ", "a(w)", "}", 40) + ".\n").repeat(100));
    sources.put(
        "columns",
        each(
            50,
            k ->
                ".decl "
                    + each(1_000, i -> "r" + k + "_" + i + ", ")
                    + "r"
                    + k
                    + "("
                    + each(999, i -> "c" + i + ": number, ")
                    + "c: number)\n"));
    sources.put(
        "options",
        ".output a" + ", a".repeat(2_000) + "(IO=file" + ", IO=file".repeat(1_000) + ")");
    sources.put("many patterns", "a(1) :- match(\"(a{1000}){90}\", \"a\").\n".repeat(MANY));
    sources.put(
        "a chain",
        "a(x0) :- " + each(900, i -> "x" + i + " = count : a(x" + (i + 1) + "), ") + "a(x900).");
    sources.put("types", each(1_500, i -> ".type t" + i + " <: t" + (i + 1) + "\n"));
    sources.put(
        "wide atoms",
        ".decl w("
            + each(999, i -> "c" + i + ": number, ")
            + "c: number)\n"
            + ("a(1) :- w{}" + ", w{}".repeat(2_000) + ".\n").repeat(100));
    sources.put("patterns", "a(1) :- match(\"((a{1000}){1000}){1000}\", \"a\").");
    sources.put("characters", " ".repeat(5 << 20));
    return sources.entrySet().stream()
        .map(
            e ->
                DynamicTest.dynamicTest(
                    e.getKey(),
                    () ->
                        assertThat(report(DECLARED + e.getValue())).contains("error[too-large]")));
  }

  @Test
  void deepButAllowed() throws Exception {
    assertThat(report(DECLARED + "a(1) :- " + nest("!{", "a(1)", "}", 90) + ".")).isEmpty();
    assertThat(report(DECLARED + "a(" + nest("(", "1", ")", 90) + ").")).isEmpty();
    assertThat(report(DECLARED + "a(" + nest("count : { a(x), x < ", "1", "}", 45) + ")."))
        .isEmpty();
  }

  @Test
  void manyFacts() {
    assertThat(Examples.check(DECLARED + each(MANY, i -> "a(" + i + ").\n")).orElseThrow().rules())
        .hasSize(MANY);
  }

  @Test
  void aHundredErrorsAreEnough() {
    assertThat(Examples.check("b(1).\n".repeat(MANY)).diagnostics()).hasSize(100);
  }

  @Test
  void halfACharacter() {
    assertThat(Diagnostics.render(Examples.check("// \ud800").diagnostics()))
        .contains("not valid Unicode");
  }

  private static String report(String text) throws Exception {
    var task = new FutureTask<>(() -> Diagnostics.render(Examples.check(text).diagnostics()));
    Thread.ofPlatform().daemon().stackSize(512 << 10).start(task);
    return task.get();
  }

  private static String nest(String open, String middle, String close, int depth) {
    return open.repeat(depth) + middle + close.repeat(depth);
  }

  private static String each(int count, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining());
  }
}
