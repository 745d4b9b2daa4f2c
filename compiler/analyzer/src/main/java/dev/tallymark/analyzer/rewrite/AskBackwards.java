package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Magic sets, for a recursion over static relations that the rest of the program only asks about
 * with constants. The questions are passed back through the rules, by way of the other atoms, and
 * only what answers one is derived. They depend on nothing above, so strata stay as they are.
 */
public final class AskBackwards {
  private final String relation;
  private final List<Clause> own;
  private final List<Atom> questions;

  /** The columns that every question gives a value for. */
  private final List<Integer> given = new ArrayList<>();

  private AskBackwards(String relation, List<Clause> clauses) {
    this.relation = relation;
    own = clauses.stream().filter(this::defines).toList();
    questions = clauses.stream().filter(c -> !defines(c)).flatMap(c -> uses(c).stream()).toList();
  }

  public static Draft apply(Draft draft, Namespace names) {
    Program program = draft.program(names);
    Feeds feeds = Feeds.of(program);
    List<Clause> clauses = draft.clauses();
    for (List<String> component : feeds.dependencies().components()) {
      String relation = component.getFirst();
      if (component.size() == 1
          && feeds.dependencies().recursive(component)
          && feeds.feed(relation) == Feeds.Feed.NOTHING
          && draft.ranks().stream().noneMatch(rank -> rank.members().relation().equals(relation))
          && !program.outputs().contains(relation)) {
        clauses = new AskBackwards(relation, clauses).restrict(clauses, names);
      }
    }
    return new Draft(clauses, draft.ranks(), draft.written());
  }

  private List<Clause> restrict(List<Clause> clauses, Namespace names) {
    List<Column> columns = names.relation(relation).columns();
    IntStream.range(0, columns.size())
        .filter(i -> columns.get(i).type() != Type.FLOAT)
        .filter(i -> questions.stream().allMatch(q -> Variables.of(q.arguments().get(i)).isEmpty()))
        .forEach(given::add);
    while (given.removeAll(lost())) {
      // A column that is lost may have been the way to another.
    }
    if (given.isEmpty() || questions.isEmpty()) {
      return clauses;
    }
    Clause first = own.getFirst();
    List<Column> asks = given.stream().map(columns::get).toList();
    String asked = names.declare(first.name("asked"), asks, new Relation.Derived(), first.span());
    var rewritten = new ArrayList<>(clauses.stream().filter(c -> !defines(c)).toList());
    questions.forEach(question -> rewritten.add(first.part(ask(asked, question), List.of())));
    for (Clause clause : own) {
      Atom head = clause.rule().head();
      for (Atom use : uses(clause)) {
        rewritten.add(clause.part(ask(asked, use), and(ask(asked, head), path(clause))));
      }
      rewritten.add(clause.part(head, and(ask(asked, head), clause.rule().body())));
    }
    return rewritten;
  }

  /** The given columns that some rule computes, or cannot pass on to its recursive atoms. */
  private List<Integer> lost() {
    var lost = new ArrayList<Integer>();
    for (Clause clause : own) {
      Atom head = clause.rule().head();
      Set<Variable> known = Variables.of(and(ask("", head), path(clause)));
      for (int column : given) {
        if (head.arguments().get(column) instanceof Term.Call
            || uses(clause).stream()
                .anyMatch(use -> !known.containsAll(Variables.of(use.arguments().get(column))))) {
          lost.add(column);
        }
      }
    }
    return lost;
  }

  /** The other atoms that the head's given columns lead to. */
  private List<Literal> path(Clause clause) {
    var known = new HashSet<>(Variables.of(List.of(ask("", clause.rule().head()))));
    var path = new ArrayList<Literal>();
    for (int before = -1; before != path.size(); ) {
      before = path.size();
      for (Literal literal : clause.rule().body()) {
        if (literal instanceof Atom atom
            && !atom.relation().equals(relation)
            && !path.contains(atom)
            && !Collections.disjoint(known, atom.arguments())) {
          path.add(atom);
          known.addAll(Variables.of(literal));
        }
      }
    }
    return path;
  }

  private Atom ask(String asked, Atom atom) {
    return new Atom(asked, given.stream().map(atom.arguments()::get).toList(), atom.span());
  }

  private boolean defines(Clause clause) {
    return clause.rule().head().relation().equals(relation);
  }

  private List<Atom> uses(Clause clause) {
    return Literals.atoms(clause.rule().body()).stream()
        .filter(atom -> atom.relation().equals(relation))
        .toList();
  }

  private static List<Literal> and(Literal first, List<Literal> rest) {
    return Stream.concat(Stream.of(first), rest.stream()).toList();
  }
}
