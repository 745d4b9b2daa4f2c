package dev.tallymark.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Random programs that try hard to learn private values. Most of each is allowed, so that many are
 * accepted, and any argument may instead be an aggregate, a range, a functor or a public variable.
 */
final class SnoopingPrograms {
  static final String SCHEMA =
      """
      .stream pay(card: symbol, shop: symbol owner, at: time clock, amount: number,
                  pin: number private, holder: symbol private)
      .static twin(a: number, b: number)
      .static known(name: symbol)
      """;

  /** The only values that a program writes where it may compare them with private ones. */
  static final List<Long> PINS = List.of(3L, 7L);

  static final List<String> HOLDERS = List.of("kim", "m");

  private static final String DECLARATIONS =
      """
      .decl out(c: symbol, n: number)
      .output out
      .decl pins(d: symbol, k: number, tag: number)
      .decl names(d: symbol, h: symbol, tag: number)
      .decl linked(d: symbol, k: number, j: number)
      .state seen(d: symbol, k: number)
      """;

  private final RandomGenerator random;

  SnoopingPrograms(RandomGenerator random) {
    this.random = random;
  }

  String next() {
    return random.nextInt(4) == 0 ? ofOneFact() : withHelpers();
  }

  /** A depot runs such a rule without state, and on the private values themselves. */
  private String ofOneFact() {
    String pin = random.nextBoolean() ? hostilePin() : pin();
    String rule = "out(c, %s) :- GUESS pay(c, d, t, a, %s, %s).".formatted(number(), pin, holder());
    return DECLARATIONS + guess(rule);
  }

  private String withHelpers() {
    var rules = new ArrayList<String>();
    rules.add("pins(d, %s, %s) :- %s.".formatted(pin(), pick("a", "t", "a + 1"), anchor()));
    rules.add("names(d, %s, %s) :- %s.".formatted(holder(), pick("a", "t"), anchor()));
    rules.add("+seen(d, %s) @ t :- %s.".formatted(pin(), anchor()));
    rules.add("linked(d, k, j) :- pay{shop: d, card: c, pin: k}, pay{shop: d, card: c, pin: j}.");
    maybe(rules, "pins(d, 7, -1) :- pay{shop: d}.");
    maybe(rules, "names(d, \"m\", -1) :- pay{shop: d}.");
    maybe(rules, "linked(d, k, i) :- linked(d, k, j), linked(d, j, i).");
    maybe(rules, "-seen(d, k) @ t :- pay{shop: d, pin: k, at: t, amount: 0}.");
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      var body = new ArrayList<>(List.of(anchor(), subgoal()));
      maybe(body, pick("a != 1", "a < 3", subgoal()));
      String text = String.join(", ", body);
      String number = text.contains("tag") ? "tag" : text.contains("n =") ? "n" : number();
      rules.add("out(%s, %s) :- %s.".formatted(symbol(), number, text));
    }
    return DECLARATIONS
        + String.join("\n", rules).replace(":- ", ":- GUESS ").transform(this::guess);
  }

  /** A rule that mentions the guess {@code g} ranges over it, and tries to send it out. */
  private String guess(String rules) {
    var lines = new ArrayList<String>();
    for (String rule : rules.split("\n", -1)) {
      boolean guesses = rule.matches(".*\\bg\\b.*");
      String bound = rule.replace("GUESS ", guesses ? "g = range(0, 12), " : "");
      lines.add(guesses ? bound.replaceFirst("^out\\(c, \\w+\\)", "out(c, g)") : bound);
    }
    return String.join("\n", lines);
  }

  private String anchor() {
    return "pay(c, d, t, a, k, h)";
  }

  private String subgoal() {
    return switch (random.nextInt(16)) {
      case 0 -> "pay{shop: d, pin: %s, amount: tag}".formatted(pin());
      case 1 -> "pay{shop: d, holder: %s, amount: %s}".formatted(holder(), number());
      case 2 -> "pins(d, %s, tag)".formatted(pick("_", pin()));
      case 3 -> "names(d, %s, tag)".formatted(pick("_", holder()));
      case 4 -> "linked(d, %s, j), pins(d, j, tag)".formatted(pin());
      case 5 -> "k %s %s".formatted(pick("=", "!=", "=", "!=", "<"), pin());
      case 6 -> "%s %s h".formatted(holder(), pick("=", "!="));
      case 7 -> "%sseen(d, %s) @ t".formatted(pick("", "!"), pin());
      case 8 -> "!{ pay{shop: d, pin: %s, at: u}, u < t }".formatted(pin());
      case 9 -> "!{ pay{shop: d, holder: z, amount: b, at: u}, z != h, u < t, 6 / b > 1 }";
      case 10 -> "count : { pins(d, %s, _) } >= %d".formatted(pick("_", pin()), random.nextInt(5));
      case 11 -> "n = count : { pay{shop: d, holder: %s, at: u}, u <= t }".formatted(holder());
      case 12 ->
          "n = %s b : { pay{shop: d, pin: %s, amount: b, at: u}, u <= t }"
              .formatted(pick("sum", "min", "max", "sum 6 /"), pin());
      case 13 -> "n = count : { pay{card: c, at: u}, u <= t }";
      case 14 -> "pay{card: c, pin: %s, at: tag}".formatted(pick("7", "_", pin()));
      default ->
          pick("twin(%s, tag)", "x = %s, y = x, y = k", "pins(d, x, _), x != %s").formatted(pin());
    };
  }

  private String pin() {
    return random.nextInt(10) > 0 ? pick("k", "k", "k", "k", "3", "7", "3 + 4") : hostilePin();
  }

  private String hostilePin() {
    return pick(
        "min v : { v = g }",
        "max v : { v = a }",
        "sum v : { v = g }",
        "count : { w = range(0, g) }",
        "max q : { twin(g, q) }",
        "min v : { v = max w : { w = g } }",
        "count : { pay{shop: d, at: e}, e < t }",
        "range(0, 6)",
        "g",
        "a",
        "k + 0",
        "min(g, 11)");
  }

  private String holder() {
    return random.nextInt(16) > 0
        ? pick("h", "h", "h", "\"kim\"", "cat(\"k\", \"im\")")
        : pick("c", "substr(h, 0, 1)", "to_string(min v : { v = g })", "min(h, \"m\")");
  }

  private String number() {
    return random.nextInt(16) > 0
        ? pick("a", "a", "t", "6 / a", "max v : { v = a }")
        : pick("k", "strlen(h)", "min v : { v = k }", "count : { twin(k, _) }", "count : known(h)");
  }

  private String symbol() {
    return random.nextInt(20) > 0 ? "c" : pick("h", "to_string(k)");
  }

  private void maybe(List<String> list, String item) {
    if (random.nextBoolean()) {
      list.add(item);
    }
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
