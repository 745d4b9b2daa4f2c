package dev.tallymark.analyzer.need;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.bound.ColumnRanges;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term.Variable;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Each relation's {@link Invariants}, worked out when first asked for. */
final class InvariantTable {
  /** How often a recursive relation's invariants may weaken before unstable ones are dropped. */
  private static final int PATIENCE = 4;

  private final Program program;
  private final Dependencies dependencies;
  private final ColumnRanges ranges;

  /** Empty stands for "no tuple found yet", and only while the relation's component is solved. */
  private final Map<String, Optional<Invariants>> found = new HashMap<>();

  InvariantTable(Program program) {
    this.program = program;
    this.dependencies = Dependencies.of(program);
    this.ranges = new ColumnRanges(program, dependencies);
  }

  Program program() {
    return program;
  }

  Dependencies dependencies() {
    return dependencies;
  }

  ColumnRanges ranges() {
    return ranges;
  }

  Context context(List<Literal> body, Set<Variable> known) {
    return new Context(this, body, known, ranges.within(body));
  }

  Optional<Invariants> of(String relation) {
    if (!found.containsKey(relation)) {
      Fixpoint.missing(dependencies, relation, found::containsKey).forEach(this::solve);
    }
    return requireNonNull(found.get(relation));
  }

  private void solve(List<String> component) {
    component.forEach(relation -> found.put(relation, Optional.empty()));
    Fixpoint.solve(dependencies, component, this::weaken);
    // A relation without tuples has every invariant, but its stream atoms count all the same.
    component.stream()
        .filter(relation -> of(relation).isEmpty())
        .forEach(relation -> found.put(relation, Optional.of(Invariants.NONE)));
    if (dependencies.recursive(component)) {
      // One more pass from sound invariants is sound, and wins back a limit such as `n < 10`.
      component.forEach(relation -> found.put(relation, derive(relation)));
    }
  }

  private boolean weaken(String relation, int changes) {
    Optional<Invariants> old = of(relation);
    Optional<Invariants> next = derive(relation);
    if (next.isEmpty()) {
      return false;
    }
    if (old.isPresent()) {
      var columns = new LinkedHashSet<>(Columns.of(program.relation(relation)));
      Invariants stable = old.get().widen(next.get(), columns);
      if (stable.equals(old.get())) {
        return false;
      }
      next = Optional.of(changes < PATIENCE ? old.get().or(next.get(), columns) : stable);
    }
    found.put(relation, next);
    return true;
  }

  private Optional<Invariants> derive(String name) {
    Relation relation = program.relation(name);
    List<Variable> columns = Columns.of(relation);
    if (relation.kind() instanceof Relation.Tick(long period, _)) {
      Linear tick = Linear.of(columns.getFirst());
      return Optional.of(new Invariants(Map.of(tick, List.of(tick.floor(period))), List.of()));
    }
    // A timeless atom is a condition itself, so only its numbers are of interest.
    if (!(relation.kind() instanceof Relation.Derived)
        || (dependencies.timeless(name)
            && columns.stream().noneMatch(c -> Linear.isInteger(c.type())))) {
      return Optional.of(Invariants.NONE);
    }
    var known = new LinkedHashSet<>(columns);
    Invariants common = null;
    for (Rule rule : dependencies.rules(name)) {
      Context context = context(Columns.bind(columns, rule), known);
      if (context.possible()) {
        Invariants own = Invariants.of(context, columns);
        common = common == null ? own : common.or(own, known);
      }
    }
    return dependencies.rules(name).isEmpty()
        ? Optional.of(Invariants.NONE)
        : Optional.ofNullable(common);
  }
}
