package dev.tallymark.analyzer.ir;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Questions about bodies, and ways to make the commonest literals. */
public final class Literals {
  private Literals() {}

  /** Every atom, those inside points too. */
  public static List<Literal.Atom> atoms(Collection<? extends Literal> body) {
    var atoms = new ArrayList<Literal.Atom>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Atom atom) {
        atoms.add(atom);
      } else if (literal instanceof Literal.Point point) {
        atoms.addAll(atoms(point.body()));
      }
    }
    return atoms;
  }

  /** Every point, each before those inside it. */
  public static List<Literal.Point> points(Collection<? extends Literal> body) {
    var points = new ArrayList<Literal.Point>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Point point) {
        points.add(point);
        points.addAll(points(point.body()));
      }
    }
    return points;
  }

  public static Literal.Comparison equal(Term left, Term right) {
    return compare(Literal.Operator.EQUAL, left, right);
  }

  public static Literal.Comparison compare(Literal.Operator operator, Term left, Term right) {
    return new Literal.Comparison(operator, left, right, Span.NOWHERE);
  }

  public static List<Literal> concat(List<? extends Literal> body, List<? extends Literal> more) {
    return Stream.<Literal>concat(body.stream(), more.stream()).toList();
  }
}
