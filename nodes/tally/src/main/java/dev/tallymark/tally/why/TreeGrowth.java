package dev.tallymark.tally.why;

import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Term;
import dev.tallymark.tally.question.DepotLogs;
import dev.tallymark.tally.question.QuestionFailed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Runs probes until a {@link ProofTree} has no task left, about one probe for each level. */
final class TreeGrowth {
  private static final int MAX_PROBES = 16;
  private static final int TASKS_A_PROBE = 32;

  /** A probe is ended once it has given this many rows, since only a sample is wanted. */
  private static final int MAX_ROWS = 2_000;

  /** {@code outputs} has, for each task, the output of each of its searches. */
  private record Round(List<ProofTree.Task> tasks, List<List<String>> outputs, Program program) {}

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
    for (int probe = 0; probe < MAX_PROBES && !tree.tasks().isEmpty(); probe++) {
      var tasks = new ArrayList<ProofTree.Task>();
      while (tasks.size() < tasksAProbe && !tree.tasks().isEmpty()) {
        tasks.add(tree.tasks().remove());
      }
      try {
        run(probes.compute(() -> roundOf(tasks)));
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

  private Round roundOf(List<ProofTree.Task> tasks) {
    var probe = new ProbeProgram(subject);
    List<List<String>> outputs =
        tasks.stream()
            .map(
                task ->
                    task.searches().stream()
                        .map(search -> probe.output(search.columns(), search.body()))
                        .toList())
            .toList();
    return new Round(tasks, outputs, probe.build());
  }

  private void run(Round round) {
    Probes.Outcome outcome =
        probes.run(
            round.program, expiredThrough, rows -> rows.size() > MAX_ROWS || hasAll(round, rows));
    outcome.logs().map(DepotLogs::silent).ifPresent(unreachable::addAll);
    // Disclosing may fail, and then no task must have been taken.
    var bindings = new ArrayList<List<List<List<Term>>>>();
    int room = tree.room();
    for (int i = 0; i < round.tasks.size(); i++) {
      ProofTree.Task task = round.tasks.get(i);
      List<List<List<Term>>> found = round.outputs.get(i).stream().map(outcome.rows()::of).toList();
      bindings.add(toShow(task, found, Math.clamp(room, 1, task.sample())));
      room -= bindings.getLast().stream().mapToInt(List::size).sum();
    }
    probes.compute(
        () -> {
          for (int i = 0; i < round.tasks.size(); i++) {
            int found = round.outputs.get(i).stream().mapToInt(outcome.rows()::count).sum();
            take(round.tasks.get(i), bindings.get(i), found, outcome);
          }
          return round;
        });
  }

  /** For each search, the bindings that the task will show, with their blinded values disclosed. */
  private List<List<List<Term>>> toShow(
      ProofTree.Task task, List<List<List<Term>>> found, int most) {
    var chosen = new ArrayList<List<List<Term>>>();
    for (List<List<Term>> rows : found) {
      Search search = task.searches().get(chosen.size());
      boolean wanted = chosen.stream().allMatch(List::isEmpty);
      var usable = new ArrayList<List<Term>>();
      // Only its values tell whether a binding is circular, and then the next are tried.
      for (int from = 0; wanted && usable.isEmpty() && from < rows.size(); ) {
        int to = Math.min(rows.size(), from + Math.max(most, from));
        probes.hidden().disclose(rows.subList(from, to)).stream()
            .filter(row -> tree.isUsable(task, search, row))
            .sorted(ProbeRows.ORDER)
            .forEach(usable::add);
        from = to;
      }
      chosen.add(usable);
    }
    return chosen;
  }

  private boolean hasAll(Round round, ProbeRows rows) {
    for (int i = 0; i < round.tasks.size(); i++) {
      ProofTree.Task task = round.tasks.get(i);
      // In a recursion the first binding may well be a circular one.
      boolean anyWillDo =
          task.sample() == 1
              && !withoutWaits.contains(task)
              && task.searches().getFirst().rule().stream()
                  .allMatch(rule -> subject.recursiveAtoms(rule) == 0);
      if (!anyWillDo || rows.count(round.outputs.get(i).getFirst()) == 0) {
        return false;
      }
    }
    return true;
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
    } else if (!mayBeEmpty(task) || !unreachable.isEmpty() || isPartial(outcome)) {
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

  private boolean isPartial(Probes.Outcome outcome) {
    return outcome.mayWaitLonger() || !outcome.covered().equals(probes.facts());
  }
}
