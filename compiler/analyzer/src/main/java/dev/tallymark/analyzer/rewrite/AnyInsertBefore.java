package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Negation;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Lets a read of a state take any insert that no delete has followed, and not only the last one.
 * That gives the same answers with one negation where there were two, and it waits for the needs of
 * both. A candidate then meets the deletes as soon as it is made, so old ones need not be kept for
 * it.
 */
public final class AnyInsertBefore {
  private final Namespace names;
  private final Map<Point, Point> written;
  private final Draft draft;

  private AnyInsertBefore(Draft draft, Namespace names) {
    this.draft = draft;
    this.names = names;
    written = new HashMap<>(draft.written());
  }

  public static Draft apply(Draft draft, Namespace names) {
    var pass = new AnyInsertBefore(draft, names);
    Feeds feeds = Feeds.of(draft.program(names));
    List<Clause> clauses =
        draft.clauses().stream().map(clause -> pass.rewrite(clause, feeds)).toList();
    return new Draft(clauses, draft.ranks(), pass.written);
  }

  private Clause rewrite(Clause clause, Feeds feeds) {
    var body = new ArrayList<>(clause.rule().body());
    List<NoneBetween> negations =
        body.stream()
            .filter(l -> !feeds.fixed(l))
            .flatMap(l -> NoneBetween.of(l).stream())
            .toList();
    for (int i = 1; i < negations.size(); i++) {
      NoneBetween inserts = negations.get(i - 1);
      NoneBetween deletes = negations.get(i);
      if (isOneRead(clause, inserts, deletes)) {
        List<Variable> outer = deletes.negation().outer();
        var merged = (Point) names.apart(outer).apply(deletes.negation());
        written.put(
            merged,
            new Negation(
                outer,
                List.of(draft.asWritten(inserts.negation()), draft.asWritten(deletes.negation())),
                merged.span()));
        body.remove(inserts.negation());
        body.replaceAll(literal -> literal.equals(deletes.negation()) ? merged : literal);
      }
    }
    return clause.part(clause.rule().head(), body);
  }

  /** Whether the rule uses the insert's time only in its atom, one limit, and these negations. */
  static boolean isOneRead(Clause clause, NoneBetween inserts, NoneBetween deletes) {
    return isOneRead(clause.rule().body(), Variables.of(clause.rule().head()), inserts, deletes);
  }

  /**
   * The negations that say "no later insert" in a body's reads of states. They change no answer.
   *
   * @param kept the body's variables that are used outside it
   */
  public static List<Negation> needlessIn(List<Literal> body, Collection<Variable> kept) {
    List<NoneBetween> all = body.stream().flatMap(l -> NoneBetween.of(l).stream()).toList();
    return IntStream.range(1, all.size())
        .filter(i -> isOneRead(body, kept, all.get(i - 1), all.get(i)))
        .mapToObj(i -> all.get(i - 1).negation())
        .toList();
  }

  private static boolean isOneRead(
      List<Literal> body, Collection<Variable> kept, NoneBetween inserts, NoneBetween deletes) {
    Variable at = inserts.from();
    List<Literal> uses = body.stream().filter(l -> Variables.of(l).contains(at)).toList();
    return deletes.from().equals(at)
        && deletes.to().equals(inserts.to())
        && deletes.hasTheKeyOf(inserts.atom(), inserts.time())
        && !deletes.atom().relation().equals(inserts.atom().relation())
        && uses.size() == 4
        && !kept.contains(at)
        && uses.stream()
            .anyMatch(
                l ->
                    l instanceof Atom atom
                        && atom.relation().equals(inserts.atom().relation())
                        && inserts.hasTheKeyOf(atom, at))
        && uses.stream()
            .anyMatch(
                l ->
                    l instanceof Comparison(var operator, var left, var right, _)
                        && operator == Operator.LESS
                        && left.equals(at)
                        && right.equals(inserts.to()));
  }
}
