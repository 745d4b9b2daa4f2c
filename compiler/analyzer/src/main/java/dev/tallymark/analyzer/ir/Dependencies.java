package dev.tallymark.analyzer.ir;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Which relations read which, and the components that this makes. */
public final class Dependencies {
  private final Map<String, List<Rule>> rules = new HashMap<>();
  private final Map<String, Set<String>> reads = new LinkedHashMap<>();
  private final Map<String, Integer> positions = new HashMap<>();
  private final List<List<String>> components = new ArrayList<>();
  private final Set<String> changing = new HashSet<>();

  private Dependencies(Program program) {
    program.relations().keySet().forEach(name -> reads.put(name, new LinkedHashSet<>()));
    for (Rule rule : program.rules()) {
      String head = rule.head().relation();
      rules.computeIfAbsent(head, _ -> new ArrayList<>()).add(rule);
      Literals.atoms(rule.body()).forEach(atom -> reads(head).add(atom.relation()));
    }
    new Search().run();
    for (List<String> component : components) {
      if (component.stream().anyMatch(name -> changes(program.relation(name)))) {
        changing.addAll(component);
      }
    }
  }

  public static Dependencies of(Program program) {
    return new Dependencies(program);
  }

  /** Relations that feed each other are together, after all that feed them. */
  public List<List<String>> components() {
    return Collections.unmodifiableList(components);
  }

  /** The position of the relation's component. */
  public int componentOf(String relation) {
    return requireNonNull(positions.get(relation), relation);
  }

  public boolean recursive(List<String> component) {
    return component.size() > 1 || reads(component.getFirst()).contains(component.getFirst());
  }

  public List<Rule> rules(String relation) {
    return rules.getOrDefault(relation, List.of());
  }

  /** Whether no stream and no tick is beneath the relation. */
  public boolean timeless(String relation) {
    return !changing.contains(relation);
  }

  /** Whether no stream and no tick is beneath the literal. */
  public boolean timeless(Literal literal) {
    return Literals.atoms(List.of(literal)).stream().allMatch(atom -> timeless(atom.relation()));
  }

  /** These relations and all that they read, without entering those that {@code skip} names. */
  public Set<String> beneath(Collection<String> relations, Predicate<String> skip) {
    var found = new LinkedHashSet<String>();
    var queue = new ArrayDeque<>(relations);
    while (!queue.isEmpty()) {
      String relation = queue.remove();
      if (!skip.test(relation) && found.add(relation)) {
        queue.addAll(reads(relation));
      }
    }
    return found;
  }

  /** The relations that this one's rules name, inside points too. */
  public Set<String> reads(String relation) {
    Set<String> read = requireNonNull(reads.get(relation), relation);
    CompileBudget.spend(2 + read.size());
    return read;
  }

  private boolean changes(Relation relation) {
    return relation.kind() instanceof Relation.Stream
        || relation.kind() instanceof Relation.Tick
        || reads(relation.name()).stream().anyMatch(changing::contains);
  }

  /** Tarjan's algorithm, on a stack of its own so that a long chain of rules cannot overflow. */
  private final class Search {
    private static final class Visit {
      final String relation;
      final int number;
      final Iterator<String> next;
      int lowest;

      Visit(String relation, int number, Iterator<String> next) {
        this.relation = relation;
        this.number = number;
        this.next = next;
        this.lowest = number;
      }
    }

    private final Map<String, Visit> visits = new HashMap<>();
    private final Deque<Visit> path = new ArrayDeque<>();
    private final Deque<String> open = new ArrayDeque<>();

    void run() {
      for (String root : reads.keySet()) {
        if (!visits.containsKey(root)) {
          enter(root);
        }
        while (!path.isEmpty()) {
          step(path.getFirst());
        }
      }
    }

    private void enter(String relation) {
      var visit = new Visit(relation, visits.size(), reads(relation).iterator());
      visits.put(relation, visit);
      path.push(visit);
      open.push(relation);
    }

    private void step(Visit visit) {
      if (visit.next.hasNext()) {
        String read = visit.next.next();
        Visit seen = visits.get(read);
        if (seen == null) {
          enter(read);
        } else if (!positions.containsKey(read)) {
          visit.lowest = Math.min(visit.lowest, seen.number);
        }
        return;
      }
      path.pop();
      if (visit.lowest < visit.number) {
        path.getFirst().lowest = Math.min(path.getFirst().lowest, visit.lowest);
        return;
      }
      var component = new ArrayList<String>();
      do {
        component.add(open.pop());
        positions.put(component.getLast(), components.size());
      } while (!component.getLast().equals(visit.relation));
      components.add(List.copyOf(component));
    }
  }
}
