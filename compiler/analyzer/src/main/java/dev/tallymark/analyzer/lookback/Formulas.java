package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Spells values and aggregates so that two versions spell the same one alike, whatever they call
 * their variables.
 *
 * @param variables spells those that come from outside
 * @param relations spells the names of relations
 */
record Formulas(Function<Variable, String> variables, UnaryOperator<String> relations) {
  String of(Term term) {
    return switch (term) {
      case Variable variable -> variables.apply(variable);
      case Term.Call call -> call.functor() + ofAll(call.arguments());
      case Term.Numeric number -> "#" + number.bits();
      case Term.Symbol symbol -> Printer.print(symbol);
    };
  }

  String of(Literal.Point point) {
    Set<Variable> own = Variables.of(point.body());
    point.outer().forEach(own::remove);
    own.removeAll(usedOnce(point));
    List<Variable> named = List.copyOf(own);
    String depth = "v" + Literals.points(point.body()).size() + ".";
    List<Variable> counted = Points.counted(point);
    // A plain count ranges over every column, also over those that a later schema adds.
    boolean countsAll = !counted.isEmpty() && counted.containsAll(usedOnce(point));
    var inner =
        new Formulas(
            one ->
                point.outer().contains(one)
                    ? variables.apply(one)
                    : (own.contains(one) ? depth + named.indexOf(one) : "")
                        + (counted.contains(one) && (own.contains(one) || !countsAll) ? "*" : ""),
            relations);
    return (point instanceof Literal.Aggregate fold
            ? fold.fold() + (countsAll ? " all " : " ") + fold.target().map(inner::of).orElse("")
            : "!")
        + point.body().stream().map(inner::ofSubgoal).sorted().toList();
  }

  /** Its own variables that only fill a column of one atom. */
  private static Set<Variable> usedOnce(Literal.Point point) {
    var columns = new ArrayList<Term>();
    Set<Variable> once = Variables.of(point.body());
    once.removeAll(Points.read(point));
    for (Literal literal : point.body()) {
      if (literal instanceof Literal.Atom atom) {
        columns.addAll(atom.arguments());
      } else {
        once.removeAll(Variables.of(literal));
      }
    }
    once.removeIf(one -> Collections.frequency(columns, one) > 1);
    return once;
  }

  private String ofSubgoal(Literal literal) {
    return switch (literal) {
      case Literal.Atom atom ->
          relations.apply(atom.relation())
              + IntStream.range(0, atom.arguments().size())
                  .mapToObj(i -> i + ":" + of(atom.arguments().get(i)))
                  .filter(column -> !column.endsWith(":"))
                  .toList();
      case Literal.Comparison(var operator, var left, var right, _) ->
          operator + ofAll(List.of(left, right));
      case Literal.Range range -> of(range.value()) + " in " + ofAll(boundsOf(range));
      case Literal.Aggregate fold -> of(fold.result()) + "=" + of(fold);
      case Literal.Negation negation -> of(negation);
    };
  }

  static List<Term> boundsOf(Literal.Range range) {
    return Stream.concat(Stream.of(range.from(), range.to()), range.step().stream()).toList();
  }

  String ofAll(List<Term> terms) {
    return terms.stream().map(this::of).toList().toString();
  }
}
