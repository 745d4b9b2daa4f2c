package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the columns and variables that may hold a blinded value, or something computed from one.
 * What a test merely selects is not among them, and neither is what a static relation lists beside
 * a blinded value.
 */
public final class BlindedColumns {
  private final Map<String, BitSet> blinded = new HashMap<>();
  private final Set<String> fedByStreams = new HashSet<>();

  private BlindedColumns() {}

  public static boolean anyIn(Schema schema) {
    return schema.streams().stream().anyMatch(stream -> stream.indexOf(Column.Role.BLINDED) >= 0);
  }

  public static BlindedColumns of(List<Step> steps, Namespace names) {
    return anyIn(names.schema()) ? of(Steps.program(steps, names)) : new BlindedColumns();
  }

  public static BlindedColumns of(Program program) {
    var columns = new BlindedColumns();
    for (Relation stream : program.schema().streams()) {
      var marked = new BitSet();
      Arrays.stream(stream.columnsWith(Column.Role.BLINDED)).forEach(marked::set);
      columns.declare(stream.name(), marked);
    }
    Dependencies dependencies = Dependencies.of(program);
    for (List<String> component : dependencies.components()) {
      if (component.stream()
          .allMatch(name -> Collections.disjoint(dependencies.reads(name), columns.fedByStreams))) {
        continue;
      }
      columns.fedByStreams.addAll(component);
      for (boolean grew = true; grew; ) {
        grew = false;
        for (String name : component) {
          for (Rule rule : dependencies.rules(name)) {
            grew |= columns.markHead(rule) && dependencies.recursive(component);
          }
        }
      }
    }
    return columns;
  }

  /** Adds a relation that a rewrite has made up, and that streams feed. */
  public void declare(String relation, BitSet columns) {
    blinded.put(relation, columns);
    fedByStreams.add(relation);
  }

  public boolean has(String relation, int column) {
    return blinded.get(relation) instanceof BitSet columns && columns.get(column);
  }

  /** A copy of the positions of the relation's blinded columns. */
  public BitSet in(String relation) {
    return blinded.get(relation) instanceof BitSet columns
        ? (BitSet) columns.clone()
        : new BitSet();
  }

  /** The variables that the atom has in blinded columns. */
  public Set<Variable> in(Atom atom) {
    return Variables.ofTerms(in(atom.relation()).stream().mapToObj(atom.arguments()::get).toList());
  }

  /** The blinded variables of a rule's body. */
  public Set<Variable> variables(List<Literal> body) {
    return variables(body, List.of(), Set.of());
  }

  /** The blinded variables within a point, given those around it. */
  public Set<Variable> variables(Literal.Point point, Set<Variable> around) {
    return variables(point.body(), point.outer(), around);
  }

  /** A variable that no fact binds is blinded once it meets one that is: it could spell it out. */
  private Set<Variable> variables(List<Literal> body, List<Variable> outer, Set<Variable> around) {
    var found = new LinkedHashSet<Variable>();
    outer.stream().filter(around::contains).forEach(found::add);
    var givenByFacts = new HashSet<>(outer);
    for (Literal literal : body) {
      if (literal instanceof Atom atom && fedByStreams.contains(atom.relation())) {
        found.addAll(in(atom));
        givenByFacts.addAll(Variables.of(atom));
      }
    }
    for (int before = -1; before != found.size(); ) {
      before = found.size();
      for (Literal literal : body) {
        Collection<Variable> met = meeting(literal);
        if (!Collections.disjoint(met, found)) {
          met.stream().filter(variable -> !givenByFacts.contains(variable)).forEach(found::add);
        }
        if (literal instanceof Literal.Aggregate aggregate && computes(aggregate, found)) {
          found.add(aggregate.result());
        }
      }
    }
    return found;
  }

  /** The variables that a literal compares, or computes from each other. */
  private Collection<Variable> meeting(Literal literal) {
    return switch (literal) {
      case Atom _ -> List.of();
      case Literal.Comparison(_, _, Term.Call call, _) when call.functor() == Functor.SHARD_OF ->
          List.of();
      case Literal.Point point ->
          Literals.atoms(point.body()).stream().map(Atom::relation).anyMatch(fedByStreams::contains)
              ? List.of()
              : point.outer();
      default -> Variables.of(literal);
    };
  }

  /** A count of a range that ends at a blinded value computes from it, as a sum of it does. */
  private boolean computes(Literal.Aggregate aggregate, Set<Variable> around) {
    Set<Variable> folded = Variables.ofTerms(aggregate.target().stream().toList());
    folded.addAll(
        Variables.of(aggregate.body().stream().filter(Literal.Range.class::isInstance).toList()));
    return !folded.isEmpty() && !Collections.disjoint(folded, variables(aggregate, around));
  }

  private boolean markHead(Rule rule) {
    Set<Variable> variables = variables(rule.body());
    BitSet columns = blinded.computeIfAbsent(rule.head().relation(), _ -> new BitSet());
    int before = columns.cardinality();
    List<Term> head = rule.head().arguments();
    for (int column = 0; column < head.size() && !variables.isEmpty(); column++) {
      if (!Collections.disjoint(Variables.of(head.get(column)), variables)) {
        columns.set(column);
      }
    }
    return columns.cardinality() > before;
  }
}
