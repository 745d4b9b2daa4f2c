package dev.tallymark.analyzer.place;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Feeds.Feed;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses the keys by which shards share the work. A join may find a binding on any shard, but a
 * point must never be decided on a part of its inputs: a candidate may be only where all that it
 * could meet is.
 */
final class Partitioner {
  private final Feeds feeds;
  private final Namespace names;
  private final SubjectColumns subjects;
  private final ReferenceKeys references;
  private final boolean spread;
  private final Map<String, List<Integer>> keys = new HashMap<>();
  private final Set<String> small = new HashSet<>();

  /** Unless it is to {@code spread}, every key is empty. */
  Partitioner(Division division, Namespace names, boolean spread) {
    this.spread = spread;
    feeds = division.feeds();
    references = new ReferenceKeys(division, names);
    this.names = names;
    subjects = new SubjectColumns(feeds, names);
  }

  /** Call it for each component after those that feed it. */
  Unit partition(List<String> component, List<Step> steps) {
    Unit unit =
        feeds.dependencies().recursive(component)
            ? recursive(component, steps)
            : plain(component.getFirst(), steps);
    keys.putAll(unit.keys());
    return unit;
  }

  /** A key that spreads a relation evenly, for when any will do. */
  Route.Keyed anyKey(String relation) {
    Atom all = names.whole(relation);
    return keyed(all, spreading(Variables.of(all)));
  }

  private Unit plain(String relation, List<Step> steps) {
    var routed = new ArrayList<Unit.Routed>();
    var lies = new LinkedHashSet<Optional<List<Integer>>>();
    for (Step step : steps) {
      Optional<List<Variable>> key = key(step);
      routed.add(new Unit.Routed(step, routes(step, key, List.of())));
      lies.add(
          key.filter(step.head().arguments()::containsAll)
              .map(variables -> keyed(step.head(), variables).columns()));
    }

    if (steps.stream().allMatch(Partitioner::summarizes)) {
      small.add(relation);
    }
    Optional<List<Integer>> key = lies.size() == 1 ? lies.getFirst() : Optional.empty();
    return new Unit(
        List.of(relation),
        routed,
        Map.of(relation, key.map(Route.Keyed::new).orElse(anyKey(relation))),
        key.map(columns -> Map.of(relation, columns)).orElse(Map.of()));
  }

  /** The variables by which the step's bindings are spread. Empty if they may be anywhere. */
  private Optional<List<Variable>> key(Step step) {
    List<Atom> atoms = moving(step);
    if (atoms.isEmpty() || unanchored(step)) {
      return Optional.empty();
    }
    if (atoms.size() == 1 && !(step instanceof Step.Rank)) {
      return lyingBy(atoms.getFirst());
    }

    Set<Variable> common = common(step, atoms);
    if (common.isEmpty()) {
      List<Atom> large = atoms.stream().filter(atom -> !copiable(step, atom)).toList();
      common = large.isEmpty() ? common : common(step, large);
    }
    common.removeIf(variable -> !references.allow(List.of(variable), atoms));
    for (Atom atom : atoms) {
      Optional<List<Variable>> present = lyingBy(atom).filter(key -> references.allow(key, atoms));
      if (present.isPresent() && !present.get().isEmpty() && common.containsAll(present.get())) {
        return present;
      }
    }
    boolean gathered = atoms.stream().allMatch(a -> lyingBy(a).equals(Optional.of(List.of())));
    return Optional.of(gathered ? List.of() : narrowed(spreading(common), atoms));
  }

  /**
   * Keeps just the variable that names the subject of a stream, such as a parcel, if there is one.
   * It spreads as well as the whole key, and programs that agree on the key share an arrangement.
   */
  private List<Variable> narrowed(List<Variable> key, List<Atom> atoms) {
    return key.stream()
        .filter(variable -> atoms.stream().anyMatch(atom -> subjects.isSubject(variable, atom)))
        .findFirst()
        .or(() -> key.stream().findFirst().filter(_ -> references.areIn(atoms)))
        .map(List::of)
        .orElse(key);
  }

  /** Recursion pivots on a column that all its steps preserve. Failing that, it is gathered. */
  private Unit recursive(List<String> component, List<Step> steps) {
    // What static relations derive is on every shard and cannot be sent, so it leaves strays.
    boolean strays = steps.stream().anyMatch(this::unanchored);
    boolean everywhere = strays && steps.stream().anyMatch(Step.Decide.class::isInstance);
    List<Step> anchored = steps.stream().filter(step -> !unanchored(step)).toList();
    Map<String, Integer> found =
        everywhere || !spread
            ? Map.of()
            : Pivots.find(component, anchored, this::mustCarryKey, names);
    Map<String, Integer> pivots =
        anchored.stream().allMatch(step -> keepsChangesTogether(step, found)) ? found : Map.of();
    var entries = new HashMap<String, Route>();
    var lies = new HashMap<String, List<Integer>>();
    for (String relation : component) {
      List<Integer> key = Optional.ofNullable(pivots.get(relation)).stream().toList();
      entries.put(relation, everywhere ? new Route.Everywhere() : new Route.Keyed(key));
      lies.put(relation, key);
    }
    var routed = new ArrayList<Unit.Routed>();
    for (Step step : steps) {
      Map<Atom, Route> routes = new LinkedHashMap<>();
      if (everywhere) {
        for (Atom atom : Steps.atoms(step)) {
          if (streamed(atom) && !component.contains(atom.relation())) {
            routes.put(atom, new Route.Everywhere());
          }
        }
      } else if (!unanchored(step)) {
        List<Variable> key =
            requireNonNull(lies.get(step.head().relation())).stream()
                .map(column -> (Variable) step.head().arguments().get(column))
                .toList();
        routes = routes(step, Optional.of(key), component);
      }
      routed.add(new Unit.Routed(step, routes));
    }
    return new Unit(component, routed, entries, strays ? Map.of() : lies);
  }

  private boolean keepsChangesTogether(Step step, Map<String, Integer> pivots) {
    return !(pivots.get(step.head().relation()) instanceof Integer column)
        || references.allow(List.of((Variable) step.head().arguments().get(column)), moving(step));
  }

  private Map<Atom, Route> routes(Step step, Optional<List<Variable>> key, List<String> own) {
    var routes = new LinkedHashMap<Atom, Route>();
    for (Atom atom : moving(step)) {
      if (own.contains(atom.relation())) {
        continue;
      }
      if (key.isPresent() && atom.arguments().containsAll(key.get())) {
        routes.put(atom, keyed(atom, key.get()));
      } else if (key.isPresent() || unanchored(step)) {
        routes.put(atom, new Route.Everywhere());
      } else {
        routes.put(atom, new Route.Anywhere());
      }
    }
    return routes;
  }

  /**
   * The atoms whose tuples have to be brought to a shard. Every shard has the ticks, but a
   * candidate or a seed that follows from them must be left on one shard only.
   */
  private List<Atom> moving(Step step) {
    List<Atom> atoms = Steps.atoms(step);
    var moving = new ArrayList<>(atoms.stream().filter(this::streamed).toList());
    boolean seed =
        moving.isEmpty()
            && feeds.dependencies().recursive(component(step.head().relation()))
            && atoms.size() == 1;
    if ((seed || (step instanceof Step.Decide && !moving.isEmpty()))
        && feeds.feed(atoms.getFirst().relation()) == Feed.TICKS) {
      moving.addFirst(atoms.getFirst());
    }
    return moving;
  }

  /** Whether every shard starts on the step from the same tuples, which cannot be sent. */
  private boolean unanchored(Step step) {
    List<? extends Literal> start =
        step instanceof Step.Decide decide ? List.of(decide.candidate()) : Steps.atoms(step);
    return feeds.feed(start).compareTo(Feed.TICKS) < 0;
  }

  private List<Atom> mustCarryKey(Step step) {
    return moving(step).stream().filter(atom -> !copiable(step, atom)).toList();
  }

  /** Whether the atom may be broadcast to save the step from being gathered. */
  private boolean copiable(Step step, Atom atom) {
    boolean anchor =
        switch (step) {
          case Step.Decide decide -> decide.candidate().equals(atom);
          case Step.Rank _ -> true;
          case Step.Join _ -> moving(step).size() == 1;
        };
    return !anchor && (atom.arguments().isEmpty() || small.contains(atom.relation()));
  }

  private static boolean summarizes(Step step) {
    return step instanceof Step.Decide decide && decide.point() instanceof Literal.Aggregate;
  }

  private boolean streamed(Atom atom) {
    return feeds.feed(atom.relation()) == Feed.STREAMS;
  }

  private List<String> component(String relation) {
    return feeds.dependencies().components().get(feeds.dependencies().componentOf(relation));
  }

  /** The variables that stand in the columns by which the atom's relation already lies. */
  private Optional<List<Variable>> lyingBy(Atom atom) {
    return Optional.ofNullable(keys.get(atom.relation()))
        .map(columns -> columns.stream().map(atom.arguments()::get).toList())
        .filter(terms -> terms.stream().allMatch(Variable.class::isInstance))
        .map(terms -> terms.stream().map(Variable.class::cast).toList());
  }

  private static Set<Variable> common(Step step, List<Atom> atoms) {
    Set<Variable> common = Variables.of(atoms.getFirst());
    atoms.forEach(atom -> common.retainAll(Variables.of(atom)));
    if (step instanceof Step.Rank rank) {
      common.retainAll(Steps.group(rank));
    } else if (step instanceof Step.Decide decide && atoms.size() > 1) {
      common.retainAll(decide.point().outer());
    }
    common.removeIf(variable -> variable.type() == Type.FLOAT);
    return common;
  }

  /** Symbols, if there are any: a key without its time is likelier to serve the next step too. */
  private List<Variable> spreading(Set<Variable> variables) {
    if (!spread) {
      return List.of();
    }
    List<Variable> symbols = variables.stream().filter(v -> v.type() == Type.SYMBOL).toList();
    return symbols.isEmpty()
        ? variables.stream().filter(variable -> variable.type() != Type.FLOAT).toList()
        : symbols;
  }

  private static Route.Keyed keyed(Atom atom, List<Variable> key) {
    return new Route.Keyed(key.stream().map(atom.arguments()::indexOf).toList());
  }
}
