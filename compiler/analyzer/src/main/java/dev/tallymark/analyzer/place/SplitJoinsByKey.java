package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Narrowness;
import dev.tallymark.analyzer.rewrite.Schedule;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Turns a join of three or more changing atoms into a chain, in which each step has one key to
 * search by. Without a common key, every fact of the join would be gathered on one shard.
 *
 * <p>The chain starts at a narrow atom if there is one, and then takes one atom a step, so that
 * only the keys of the few tuples so far are ever searched.
 */
final class SplitJoinsByKey {
  private static final int MAX_ATOMS = 6;

  private final Namespace names;
  private final Feeds feeds;
  private final Narrowness narrowness;
  private final SubjectColumns subjects;
  private final ImpliedLimits limits;
  private final List<Step> result = new ArrayList<>();

  private SplitJoinsByKey(List<Step> steps, Feeds feeds, Namespace names) {
    this.names = names;
    this.feeds = feeds;
    narrowness = new Narrowness(feeds, names);
    subjects = new SubjectColumns(feeds, names);
    limits = new ImpliedLimits(steps, names);
  }

  static List<Step> apply(Division division, Namespace names) {
    var pass = new SplitJoinsByKey(division.steps(), division.feeds(), names);
    pass.result.addAll(division.ambient());
    pass.result.addAll(division.atDepots());
    for (Step step : division.onShards()) {
      List<List<Atom>> chain = step instanceof Step.Join join ? pass.chainOf(join) : List.of();
      if (chain.size() > 1) {
        pass.split((Step.Join) step, chain);
      } else {
        pass.result.add(step);
      }
    }
    return List.copyOf(pass.result);
  }

  /** The atoms that each step adds. Empty if some atom has no subject in common with the others. */
  private List<List<Atom>> chainOf(Step.Join join) {
    List<Atom> atoms =
        Literals.atoms(join.body()).stream().filter(atom -> !feeds.fixed(atom)).distinct().toList();
    if (atoms.size() < 3
        || atoms.size() > MAX_ATOMS
        || atoms.stream()
            .anyMatch(
                atom ->
                    feeds.feed(atom.relation()) != Feeds.Feed.STREAMS
                        || feeds.recurses(join.head().relation(), atom))) {
      return List.of();
    }
    List<Atom> narrow =
        atoms.stream().filter(atom -> narrowness.isNarrow(atom.relation())).toList();
    boolean singly = !narrow.isEmpty() && atoms.size() - narrow.size() > 1;
    List<Variable> keys =
        Variables.of(atoms).stream()
            .filter(key -> atoms.stream().anyMatch(atom -> subjects.isSubject(key, atom)))
            .toList();
    var left = new ArrayList<>(Stream.concat(narrow.stream(), atoms.stream()).distinct().toList());
    var taken = new ArrayList<>(List.of(left.removeFirst()));
    var chain = new ArrayList<List<Atom>>();
    while (!left.isEmpty()) {
      Set<Variable> known = Variables.of(taken);
      List<Atom> next =
          keys.stream()
              .filter(known::contains)
              .map(
                  key ->
                      left.stream()
                          .filter(atom -> atom.arguments().contains(key))
                          .limit(singly ? 1 : MAX_ATOMS)
                          .toList())
              .filter(sharing -> !sharing.isEmpty())
              .findFirst()
              .orElse(List.of());
      if (next.isEmpty()) {
        return List.of();
      }
      left.removeAll(next);
      taken.addAll(next);
      chain.add(chain.isEmpty() ? List.copyOf(taken) : next);
    }
    return chain;
  }

  /** A step keeps all its variables, so that a tuple has one derivation, and so one stamp. */
  private void split(Step.Join join, List<List<Atom>> chain) {
    var schedule = new Schedule(join.body().stream().distinct().toList());
    var body = new ArrayList<Literal>();
    for (List<Atom> added : chain.subList(0, chain.size() - 1)) {
      added.forEach(schedule::take);
      body.addAll(added);
      List<Atom> joined = Literals.atoms(body);
      body.addAll(
          schedule.takeAll(
              test -> feeds.fixed(test) && schedule.bound().containsAll(Variables.of(test))));
      for (Atom limited : joined) {
        joined.stream()
            .filter(known -> !known.equals(limited))
            .forEach(known -> body.addAll(limits.of(join.body(), limited, known)));
      }
      Atom partial =
          names.declare(
              join.head().relation() + "/joined", schedule.bound(), body, join.head().span());
      result.add(new Step.Join(partial, List.copyOf(body)));
      body.clear();
      body.add(partial);
    }
    body.addAll(schedule.rest());
    result.add(new Step.Join(join.head(), List.copyOf(body)));
  }
}
