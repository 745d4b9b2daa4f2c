package dev.tallymark.analyzer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds what one depot can decide alone. A relation is <em>local</em> if it is the union of what
 * each depot derives from its own facts. Local atoms can meet at a depot only if one term names the
 * owner of them all.
 */
public final class Homes {
  /** How a tuple tells which depot derived it. Both are empty if it does not tell. */
  private record Home(List<Integer> columns, List<Term> constants) {
    Home meet(Home other) {
      return new Home(
          columns.stream().filter(other.columns::contains).toList(),
          constants.stream().filter(other.constants::contains).toList());
    }
  }

  private final Feeds feeds;
  private final Function<Literal.Point, List<Wait>> needs;
  private final Map<String, Home> homes = new HashMap<>();

  private Homes(Program program, Function<Literal.Point, List<Wait>> needs, Set<String> offloaded) {
    this.needs = needs;
    feeds = Feeds.of(program);
    for (List<String> component : feeds.dependencies().components()) {
      Relation first = program.relation(component.getFirst());
      if (first.kind() instanceof Relation.Stream) {
        homes.put(first.name(), new Home(List.of(first.indexOf(Column.Role.OWNER)), List.of()));
      } else if (feeds.feed(first.name()) == Feeds.Feed.STREAMS
          && Collections.disjoint(component, offloaded)) {
        solve(component, program);
      }
    }
  }

  /** {@code needs} says what each point will wait for. */
  public static Homes of(Program program, Function<Literal.Point, List<Wait>> needs) {
    return of(program, needs, Set.of());
  }

  /** The {@code offloaded} relations do not count as local, nor does what follows from them. */
  public static Homes of(
      Program program, Function<Literal.Point, List<Wait>> needs, Set<String> offloaded) {
    var known = new HashMap<Literal.Point, List<Wait>>();
    return new Homes(program, point -> known.computeIfAbsent(point, needs), offloaded);
  }

  public Feeds feeds() {
    return feeds;
  }

  public boolean local(String relation) {
    return homes.containsKey(relation);
  }

  /** Whether each binding of the body follows from the facts and closes of one depot. */
  public boolean local(List<Literal> body) {
    List<Atom> atoms = changing(body);
    return body.stream().anyMatch(literal -> literal instanceof Atom && !feeds.fixed(literal))
        && atoms.stream().allMatch(atom -> local(atom.relation()))
        && (atoms.size() == 1 || !owners(body).isEmpty())
        && body.stream().allMatch(literal -> waitsOnlyFor(owners(body), literal));
  }

  private boolean waitsOnlyFor(List<Term> owners, Literal literal) {
    return !(literal instanceof Literal.Point point)
        || needs.apply(point).stream()
            .allMatch(
                wait ->
                    wait instanceof Wait.Close(_, Wait.One(var depot), _)
                        && owners.contains(depot));
  }

  /** The terms that name the owner of every atom in these literals that is not static. */
  public List<Term> owners(List<? extends Literal> body) {
    return changing(body).stream()
        .map(this::owners)
        .reduce((some, others) -> some.stream().filter(others::contains).toList())
        .orElse(List.of());
  }

  private List<Term> owners(Atom atom) {
    Home home = homes.get(atom.relation());
    return home == null
        ? List.of()
        : Stream.concat(home.columns.stream().map(atom.arguments()::get), home.constants.stream())
            .toList();
  }

  private List<Atom> changing(List<? extends Literal> body) {
    return Literals.atoms(body).stream().filter(atom -> !feeds.fixed(atom)).toList();
  }

  /** Supposes the best of a component, and gives up what its rules do not preserve. */
  private void solve(List<String> component, Program program) {
    Dependencies dependencies = feeds.dependencies();
    List<Rule> rules =
        component.stream().flatMap(name -> dependencies.rules(name).stream()).toList();
    List<Term> constants =
        rules.stream()
            .flatMap(rule -> changing(rule.body()).stream())
            .flatMap(atom -> owners(atom).stream())
            .filter(Term.Symbol.class::isInstance)
            .distinct()
            .toList();
    for (String name : component) {
      int width = program.relation(name).columns().size();
      homes.put(name, new Home(IntStream.range(0, width).boxed().toList(), constants));
    }
    for (boolean changed = true; changed; ) {
      changed = false;
      for (Rule rule : rules) {
        if (!local(rule.body())) {
          component.forEach(homes::remove);
          return;
        }
        Home before = requireNonNull(homes.get(rule.head().relation()));
        Home after = before.meet(home(rule));
        homes.put(rule.head().relation(), after);
        changed |= !after.equals(before);
      }
    }
  }

  private Home home(Rule rule) {
    List<Term> owners = owners(rule.body());
    List<Term> head = rule.head().arguments();
    return new Home(
        IntStream.range(0, head.size()).filter(i -> owners.contains(head.get(i))).boxed().toList(),
        owners.stream().filter(Term.Symbol.class::isInstance).toList());
  }
}
