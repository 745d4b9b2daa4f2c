package dev.tallymark.tally.why;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.engine.query.WaitTime;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Works out which closes one wait of a {@link Phase} lacks, for each of its bindings. The probe
 * computes what takes more than arithmetic on the key: a group of depots, or a function's value.
 */
final class AwaitedCloses {
  /** A depot has yet to close a stream through a time. */
  record Close(String depot, String stream, long through) {}

  /** An output of the probe, which has values for each binding of some variables of the key. */
  private static final class Lookup {
    private final List<Variable> inputs;
    private final String output;
    private final Map<List<Term>, List<Term>> values = new HashMap<>();

    Lookup(ProbeProgram probe, Phase phase, List<Literal> more, Variable result) {
      Set<Variable> used = Variables.of(more);
      inputs = phase.key().stream().filter(used::contains).toList();
      var columns = new ArrayList<>(inputs);
      columns.add(result);
      output = probe.output(columns, Subject.join(phase.body(), more));
    }

    void load(ProbeRows rows) {
      for (List<Term> row : rows.of(output)) {
        values
            .computeIfAbsent(row.subList(0, inputs.size()), _ -> new ArrayList<>())
            .add(row.getLast());
      }
    }

    List<Term> at(Map<Variable, Term> key) {
      return values.getOrDefault(inputs.stream().map(key::get).toList(), List.of());
    }
  }

  private final Wait.Close wait;
  private final int stream;
  private final List<WaitTime> times = new ArrayList<>();
  private final List<Term> leaves = new ArrayList<>();
  private final Map<Term, Lookup> computed = new HashMap<>();
  private final Optional<Lookup> group;

  AwaitedCloses(Subject subject, ProbeProgram probe, Phase phase, Wait.Close wait) {
    this.wait = wait;
    stream = subject.program().schema().streamNumber(wait.stream());
    for (Term time : wait.through()) {
      times.add(new WaitTime(time, this::register));
    }
    for (Term leaf : leaves) {
      if (leaf instanceof Term.Call) {
        var value = new Variable("value#awaited", leaf.type());
        computed.put(leaf, new Lookup(probe, phase, List.of(Literals.equal(value, leaf)), value));
      }
    }
    if (wait.owners() instanceof Wait.One(Variable depot)) {
      probe.noteDepot(depot);
    }
    if (wait.owners() instanceof Wait.Group(Variable depot, List<Literal> body)) {
      Substitution apart = subject.renaming(phase.key());
      var member = new Variable("depot#awaited", depot.type());
      List<Literal> members =
          Subject.join(apart.body(body), List.of(Literals.equal(member, apart.apply(depot))));
      probe.noteDepot(member);
      group = Optional.of(new Lookup(probe, phase, members, member));
    } else {
      group = Optional.empty();
    }
  }

  void load(ProbeRows rows) {
    computed.values().forEach(lookup -> lookup.load(rows));
    group.ifPresent(lookup -> lookup.load(rows));
  }

  List<Close> lacking(Map<Variable, Term> key, Cut closes) {
    OptionalLong through = through(key);
    if (through.isEmpty()) {
      return List.of();
    }
    return depots(key, closes).stream()
        .filter(depot -> closes.through(stream, depot) < through.getAsLong())
        .map(depot -> new Close(depot, wait.stream(), through.getAsLong()))
        .toList();
  }

  private int register(Term leaf) {
    if (!leaves.contains(leaf)) {
      leaves.add(leaf);
    }
    return leaves.indexOf(leaf);
  }

  /** A time that has no value asks for no wait. */
  OptionalLong through(Map<Variable, Term> key) {
    long[] registers = new long[leaves.size() + 1];
    for (int i = 0; i < leaves.size(); i++) {
      List<Term> value =
          switch (leaves.get(i)) {
            case Variable variable -> List.of(requireNonNull(key.get(variable)));
            case Term.Call call -> requireNonNull(computed.get(call)).at(key);
            case Term constant -> List.of(constant);
          };
      if (value.isEmpty()) {
        return OptionalLong.empty();
      }
      registers[i] = ((Term.Numeric) value.getFirst()).bits();
    }
    long least = Time.FOR_EVER;
    for (WaitTime time : times) {
      if (!time.compute(registers, leaves.size())) {
        return OptionalLong.empty();
      }
      least = Math.min(least, registers[leaves.size()]);
    }
    return OptionalLong.of(least);
  }

  private List<String> depots(Map<Variable, Term> key, Cut closes) {
    List<String> everyDepot = closes.awaited(stream, Depots.ALL);
    if (wait.owners() instanceof Wait.Every) {
      return everyDepot;
    }
    if (wait.owners() instanceof Wait.AllBut(var excluded)) {
      return closes.awaited(stream, new Depots.AllBut(excluded));
    }
    List<Term> named =
        wait.owners() instanceof Wait.One(Term depot)
            ? List.of(Substitution.of(key).apply(depot))
            : group.orElseThrow().at(key);
    if (named.isEmpty()) {
      return wait.owners() instanceof Wait.Group(_, var body)
              && Wait.Group.isWholeTable(body, key::containsKey)
          ? everyDepot
          : List.of();
    }
    if (!named.stream().allMatch(Term.Symbol.class::isInstance)) {
      return everyDepot;
    }
    List<String> names = named.stream().map(name -> ((Term.Symbol) name).value()).toList();
    return closes.awaited(stream, Depots.named(names));
  }
}
