package dev.tallymark.tally.why;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.question.DepotLogs;
import dev.tallymark.tally.question.QuestionFailed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Runs probes until a {@link ProofTree} has no task left, about one round for each level. */
final class TreeGrowth {
  private static final int MAX_ROUNDS = 40;

  /** A recursion may have any depth, where other rules end by themselves. */
  private static final int MAX_ROUNDS_IN_RECURSIONS = 16;

  private static final int TASKS_A_PROBE = 32;

  /** In a recursion the first bindings may well be circular ones. */
  private static final int TRIES_IN_A_RECURSION = 64;

  private final Subject subject;
  private final Probes probes;
  private final ProofTree tree;
  private final long expiredThrough;
  private final SortedSet<String> unreachable = new TreeSet<>();
  private final Set<ProofTree.Task> withoutWaits =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private int tasksAProbe = TASKS_A_PROBE;

  TreeGrowth(Subject subject, Probes probes, ProofTree tree, long expiredThrough) {
    this.subject = subject;
    this.probes = probes;
    this.tree = tree;
    this.expiredThrough = expiredThrough;
  }

  /** Returns the depots that did not reply. */
  SortedSet<String> run() {
    int recursions = 0;
    for (int round = 0;
        round < MAX_ROUNDS && recursions < MAX_ROUNDS_IN_RECURSIONS && !tree.tasks().isEmpty();
        round++) {
      var tasks = new ArrayList<ProofTree.Task>();
      while (tasks.size() < tasksAProbe && !tree.tasks().isEmpty()) {
        tasks.add(tree.tasks().remove());
      }
      recursions += tasks.stream().anyMatch(this::isRecursive) ? 1 : 0;
      try {
        runRound(tasks);
      } catch (QuestionFailed failed) {
        if (failed.kind() == QuestionFailed.Kind.UNAVAILABLE) {
          throw failed;
        }
        giveUpOrSplit(tasks);
      }
    }
    tree.tasks().forEach(task -> task.node().markIncomplete());
    return unreachable;
  }

  /** The verdict stands even if the facts behind it cannot be had. */
  private void giveUpOrSplit(List<ProofTree.Task> tasks) {
    if (tasks.size() == 1) {
      tasks.getFirst().node().markIncomplete();
    } else {
      tasksAProbe = Math.ceilDiv(tasks.size(), 4);
      tasks.reversed().forEach(tree.tasks()::addFirst);
    }
  }

  private boolean isRecursive(ProofTree.Task task) {
    return task.searches().stream().anyMatch(search -> search.isRecursive(subject));
  }

  private Sampler.Wanted wantedBy(ProofTree.Task task) {
    boolean anyWillDo = task.sample() == 1 && !withoutWaits.contains(task);
    int enough = isRecursive(task) ? TRIES_IN_A_RECURSION : task.sample() + (anyWillDo ? 0 : 1);
    return new Sampler.Wanted(
        task.searches(),
        task.sample(),
        enough,
        (search, values) -> tree.isUsable(task, search, values));
  }

  private void runRound(List<ProofTree.Task> tasks) {
    Sampler.Outcome outcome =
        Sampler.find(subject, probes, expiredThrough, tasks.stream().map(this::wantedBy).toList());
    outcome.keys().logs().map(DepotLogs::silent).ifPresent(unreachable::addAll);
    // Disclosing may fail, and then no task must have been taken.
    var bindings = new ArrayList<List<List<List<Term>>>>();
    int room = tree.room();
    for (ProofTree.Task task : tasks) {
      List<List<List<Term>>> found = outcome.samples().get(bindings.size()).rows();
      bindings.add(toShow(task, found, Math.clamp(room, 1, task.sample())));
      room -= bindings.getLast().stream().mapToInt(List::size).sum();
    }
    probes.compute(
        () -> {
          for (int i = 0; i < tasks.size(); i++) {
            take(tasks.get(i), bindings.get(i), outcome.samples().get(i).found(), outcome.keys());
          }
          return tasks;
        });
  }

  /** For each search, the bindings that the task will show, with their blinded values disclosed. */
  private List<List<List<Term>>> toShow(
      ProofTree.Task task, List<List<List<Term>>> found, int most) {
    var chosen = new ArrayList<List<List<Term>>>();
    for (List<List<Term>> rows : found) {
      Search search = task.searches().get(chosen.size());
      chosen.add(
          chosen.stream().allMatch(List::isEmpty)
              ? probes
                  .hidden()
                  .discloseFirst(
                      rows,
                      most,
                      row -> tree.isUsable(task, search, ProbeRows.binding(search.columns(), row)))
              : List.of());
    }
    return chosen;
  }

  private void take(
      ProofTree.Task task, List<List<List<Term>>> bindings, int found, Probes.Outcome outcome) {
    Reason node = task.node();
    if (withoutWaits.contains(task)) {
      // Of several candidates, it is not known which passed the negations.
      var _ = found == 1 && tree.complete(task, bindings);
      node.markIncomplete();
    } else if (tree.complete(task, bindings)) {
      int shown = bindings.stream().mapToInt(List::size).sum();
      if (task.sample() > 1 && (outcome.logs().isEmpty() || found > shown)) {
        node.markSampled();
      } else if (task.sample() > 1 && outcome.mayWaitLonger()) {
        node.markIncomplete();
      }
    } else if (outcome.logs().isEmpty() && found == 0) {
      // Other tasks used up the rows.
      tree.tasks().add(task);
    } else if (node.kind() == Reason.Kind.RULE && !unreachable.isEmpty()) {
      ProofTree.Task positive = tree.withoutWaits(task);
      withoutWaits.add(positive);
      tree.tasks().add(positive);
    } else if (!mayBeEmpty(task) || !unreachable.isEmpty() || isPartial(node, outcome)) {
      node.markIncomplete();
    }
  }

  /**
   * An aggregate may have had no input, and then a minimum has no value either. A fact may be
   * punctual.
   */
  private static boolean mayBeEmpty(ProofTree.Task task) {
    Reason.Kind kind = task.node().kind();
    return kind == Reason.Kind.AGGREGATE
        || kind == Reason.Kind.FACT
        || (kind == Reason.Kind.REFUTATION && task.sample() == 1);
  }

  private boolean isPartial(Reason node, Probes.Outcome outcome) {
    StartPoint covered = outcome.covered();
    return outcome.mayWaitLonger()
        || !(covered.equals(probes.facts())
            || clockOf(node) > Math.max(covered.start(), covered.firstFact()));
  }

  /** A fact is recorded as late only after this. */
  private long clockOf(Reason node) {
    if (node.kind() != Reason.Kind.FACT) {
      return Time.NEVER;
    }
    Relation stream = subject.relation(node.relation().orElseThrow());
    String clock = stream.columnNames().get(stream.indexOf(Column.Role.CLOCK));
    return node.row().get(clock) instanceof Term.Numeric time ? time.bits() : Time.NEVER;
  }
}
