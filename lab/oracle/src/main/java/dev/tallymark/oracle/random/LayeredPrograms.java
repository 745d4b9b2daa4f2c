package dev.tallymark.oracle.random;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Puts a given program between two more layers. Beneath it, a derived relation stands in for a
 * stream. Above it, a rule negates or aggregates what it derives, and so relies on the analysis
 * having foreseen every wait of its plan.
 */
public final class LayeredPrograms {
  private static final Schema SCHEMA =
      Language.schema(new Source("schema.dl", RandomCases.SCHEMA)).orElseThrow();

  private static final Pattern HOLE = Pattern.compile("\\$([A-Z])");

  private static final String TABLES =
      """
      .decl home_of, link_to, way_to(a: symbol, b: symbol)
      home_of("a", "d000"). home_of("a", "d001"). home_of("b", "d002").
      link_to("d000", "d001"). link_to("d001", "d002").
      way_to(a, b) :- link_to(a, b).
      way_to(a, c) :- way_to(a, b), link_to(b, c).
      """;

  /**
   * V is the view, S the stream with p, d and t, O another stream with p, e and u, R the columns
   * that are passed on, K an offset, F a test of p, and G a choice of the depots e.
   */
  private static final List<String> VIEWS =
      List.of(
          "$V(p, d, t, $R) :- $S, $F.",
          "$V(p, d, t, $R) :- $S, $F.",
          "$V(p, d, t + $K, $R) :- $S.",
          "$V(p, d, t - $K, $R) :- $S.",
          "$V(p, d, bucket(t, 1 + $K), $R) :- $S.",
          "$V(p, d, h, $R) :- $S, h = hop(t, 4, 2).",
          "$V(p, d, t + h, $R) :- $S, h = range(0, $K).",
          "$V(p, e, t, $R) :- $S, $G.",
          "$V(p, d, t, $R) :- $S, home_of(p, d).",
          "$V(p, \"d001\", t, $R) :- $S, d != \"d001\".",
          "$V(\"a\", d, t, $R) :- $S, $F.",
          "$V(substr(p, 0, 1), d, t, $R) :- $S.",
          "$V(q, d, t, $R) :- $S, home_of(q, d).",
          "$V(p, d, t, $R) :- $S, !{ $O, $G, t - $K < u, u <= t + $K }.",
          "$V(p, d, t, $R) :- $S, $F, !{ $O, $G, u <= t + $K }.",
          "$V(p, d, t, $R) :- $S, !{ $O, $G, quota(p, j), t < u, u <= t + j }.",
          "$V(p, d, t, $R) :- $S, !{ $O, $G, $F, t < u, u <= t + $K }.",
          "$V(p, d, t, $R) :- $S, count : { $O, $G, t - $K < u, u <= t + $K } $C.",
          "$V(p, d, m, $R) :- $S, m = max u : { $O, $G, t - $K <= u, u <= t + $K }.",
          "$V(p, e, m, $R) :- $S, m = min u : { $O, t <= u, u <= t + $K }.",
          "$V(p, d, m, $R) :- $S, m = min u : { $O, t < u }.",
          "$V(p, e, u, $R) :- $S, $O, $G, t <= u, u <= t + $K.",
          "$V(p, d, w, $R) :- $S, tick(3, w), t <= w, w < t + $K, !{ $O, $G, w < u, u <= w + 1 }.",
          "$V(p, d, t, $R) :- $S, !{ $V{$P: p, at: u}, t - $K <= u, u < t }.",
          "$V(p, e, u, $R) :- $V(p, d, t, $R), $O, $G, t < u, u <= t + $K.",
          "$V(p, e, t + $K, $R) :- $V(p, d, t, $R), link_to(d, e).",
          "$V(p, e, u, $R) :- $V(p, d, t, $R), $O, t < u, !{ pack{item: p, at: v}, t < v, v <= u + 1 }.",
          "$V(q, d, u, $R) :- $V(p, _, t, $R), pack{item: p, container: q, depot: d, at: u}, t <= u.");

  /** A is an atom of the program, whose first symbol is q and whose times are bounded by t. */
  private static final List<String> TOPS =
      List.of(
          "top(p, t, 0) :- scan{parcel: p, at: t}, !{ $A, q = p }.",
          "top(p, t, 0) :- move{parcel: p, at: t}, !{ $A }.",
          "top(p, t, 0) :- move{parcel: p, at: t}, $F, !{ $A, q = p }.",
          "top(p, t, 0) :- quota(p, _), tick(3, t), !{ $A, q = p }.",
          "top(p, t, n) :- scan{parcel: p, at: t}, n = count : { $A, q = p }.",
          "top(\"a\", t, n) :- tick(4, t), n = count distinct q : { $A }.",
          "top(p, t, 0) :- pack{item: p, at: t}, count : { $A } $C.",
          "top(p, t, 0) :- scan{parcel: p, at: t}, !{ $A, !{ move{parcel: q, at: u}, u <= t + $K } }.",
          "top(q, t, 0) :- move{at: t}, $A, !{ pack{item: q, at: u}, t < u, u <= t + $K }.");

  private final Chance chance;
  private Shape stream = World.SCAN;
  private String atom = "";

  private LayeredPrograms(Chance chance) {
    this.chance = chance;
  }

  public static String of(String program, RandomGenerator random) {
    var layers = new LayeredPrograms(new Chance(random.nextLong()));
    int which = layers.chance.between(0, 3);
    String text = TABLES + program + "\n";
    if (which != 0) {
      text = layers.withView(text);
    }
    return which <= 1 ? layers.withTop(text) : text;
  }

  private String withView(String program) {
    List<Shape> read =
        World.STREAMS.stream().filter(s -> program.contains(s.name() + "{")).toList();
    if (read.isEmpty()) {
      return program;
    }
    stream = chance.among(read);
    int percent = chance.percent(50) ? 100 : 60;
    var text =
        new StringBuilder(
            Pattern.compile("\\b" + stream.name() + "\\{(?![^}]*signer)")
                .matcher(program)
                .replaceAll(found -> chance.percent(percent) ? "viewed{" : found.group()));
    text.append(
        ".decl viewed(%s: symbol, depot: symbol, at: time, %s)\n"
            .formatted(
                parcelColumn(),
                byStream("due: time, weight: number", "next: symbol", "container: symbol")));
    boolean hasBase = false;
    for (int left = chance.percent(65) ? 1 : 2; left > 0 || !hasBase; left--) {
      String rule = chance.among(VIEWS);
      hasBase |= rule.contains("$S");
      text.append(filled(rule)).append('\n');
    }
    return text.toString();
  }

  private String withTop(String text) {
    Program program = Language.check(SCHEMA, new Source("program.dl", text)).value().orElse(null);
    if (program == null || program.outputs().isEmpty()) {
      return text;
    }
    Relation relation = program.relation(chance.among(program.outputs()));
    var arguments = new ArrayList<String>();
    var tests = new StringBuilder();
    for (Column column : relation.columns()) {
      String name = column.type() == Type.SYMBOL && !arguments.contains("q") ? "q" : "";
      name = name.isEmpty() ? "c" + arguments.size() : name;
      arguments.add(name);
      if (column.type() == Type.TIME) {
        tests.append(
            chance.of(", @ = t", ", @ <= t", ", t - 3 < @, @ <= t + 1").replace("@", name));
      }
    }
    atom = "%s(%s)%s".formatted(relation.name(), String.join(", ", arguments), tests);
    if (!arguments.contains("q")) {
      atom += ", q = \"a\"";
    }
    return (chance.percent(70) ? text.replaceAll("\\.output \\w+(, \\w+)*", "") : text)
        + ".decl top(p: symbol, t: time, n: number) .output top\n"
        + filled(chance.among(TOPS))
        + "\n";
  }

  private String filled(String form) {
    return HOLE.matcher(form).replaceAll(hole -> Matcher.quoteReplacement(fill(hole.group(1))));
  }

  private String fill(String hole) {
    return switch (hole) {
      case "V" -> "viewed";
      case "A" -> atom;
      case "P" -> parcelColumn();
      case "R" -> byStream("x, k", "x", "x");
      case "S" ->
          byStream(
              "scan{parcel: p, depot: d, at: t, due: x, weight: k}",
              "move{parcel: p, depot: d, at: t, next: x}",
              "pack{item: p, depot: d, at: t, container: x}");
      case "O" -> chance.of("scan{parcel", "move{parcel", "pack{item") + ": p, depot: e, at: u}";
      case "C" -> chance.of("= 0", "< 2", ">= 1", ">= 2", "= 1");
      case "F" ->
          chance.of(
              "p != \"a\"",
              "p < \"c\"",
              "quota(p, _)",
              "!quota(p, _)",
              "strlen(p) = 1",
              "p = \"b\"");
      case "G" ->
          chance.of(
              "e = d",
              "home_of(p, e)",
              "home_of(p, e)",
              "home_of(p, f), way_to(f, e)",
              "way_to(d, e)",
              "region(e, _), !link_to(d, e)",
              "region(e, r), region(d, r), e != d",
              "link_to(_, e), !home_of(p, e)",
              "e = if(p = \"a\", d, \"d001\")",
              "e = \"d002\"");
      default -> Integer.toString(chance.between(1, 4));
    };
  }

  private String parcelColumn() {
    return byStream("parcel", "parcel", "item");
  }

  private String byStream(String scan, String move, String pack) {
    return stream.equals(World.SCAN) ? scan : stream.equals(World.MOVE) ? move : pack;
  }
}
