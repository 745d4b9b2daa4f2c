package dev.tallymark.analyzer;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Negation;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Follows the points of a program through rewrites, which copy and change them but keep their
 * spans. Several points can be written in one place, so each gets a span object of its own.
 */
final class PointOrigins {
  private final Map<Span, Point> bySpan = new IdentityHashMap<>();
  private final Program marked;

  PointOrigins(Program program) {
    List<Rule> rules =
        program.rules().stream()
            .map(rule -> new Rule(rule.head(), marked(rule.body()), rule.span()))
            .toList();
    marked =
        new Program(
            program.schema(), program.relations(), rules, program.outputs(), program.directives());
  }

  /** The program to rewrite. It equals the given one. */
  Program marked() {
    return marked;
  }

  /** For each point that still has the outer variables of the one it came from, that one. */
  Map<Point, Point> in(Program rewritten) {
    var origins = new LinkedHashMap<Point, Point>();
    for (Rule rule : rewritten.rules()) {
      for (Point point : Literals.points(rule.body())) {
        if (bySpan.get(point.span()) instanceof Point origin
            && point.outer().containsAll(origin.outer())) {
          origins.putIfAbsent(point, origin);
        }
      }
    }
    return origins;
  }

  private List<Literal> marked(List<Literal> body) {
    return body.stream().map(one -> one instanceof Point point ? marked(point) : one).toList();
  }

  private Literal marked(Point point) {
    var span = new Span(point.span().source(), point.span().start(), point.span().end());
    bySpan.put(span, point);
    return switch (point) {
      case Negation(var outer, var body, _) -> new Negation(outer, marked(body), span);
      case Aggregate(var result, var fold, var target, var over, var outer, var body, _) ->
          new Aggregate(result, fold, target, over, outer, marked(body), span);
    };
  }
}
