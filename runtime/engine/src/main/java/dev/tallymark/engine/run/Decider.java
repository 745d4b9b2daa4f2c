package dev.tallymark.engine.run;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.query.Machine;
import dev.tallymark.seal.Cut;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes turns among the decisions of one stratum. It comes after the stratum's tables on the agenda
 * and steps back after each turn, so all that follows from one order is derived before the next.
 */
final class Decider implements Agenda.Task {
  private final Machine machine;
  private final Agenda agenda;
  private final Cuts cuts;
  private final List<Decision> decisions;
  private final int task;
  private @Nullable Decision deciding;
  private long turn;

  Decider(Machine machine, Agenda agenda, Cuts cuts, List<Decision> decisions) {
    this.machine = machine;
    this.agenda = agenda;
    this.cuts = cuts;
    this.decisions = decisions;
    task = agenda.size();
    decisions.forEach(decision -> decision.onReady(() -> agenda.wake(task)));
  }

  /** There is another cut to decide under. */
  void rewind() {
    for (Decision decision : decisions) {
      decision.waiting().rewind();
    }
    wake();
  }

  void wake() {
    agenda.wake(task);
  }

  @Override
  public boolean work() {

    Cut cut = requireNonNull(cuts.deciding);
    if (deciding == null) {
      for (Decision decision : decisions) {
        if (!decision.wake(cut)) {
          return false;
        }
      }
      deciding = first();
      if (deciding == null) {
        return true;
      }
      turn = deciding.earliest();
      machine.forgetMemos();
    }
    if (!deciding.decideAll(turn, cut, agenda)) {
      return false;
    }
    deciding = null;
    machine.forgetMemos();
    agenda.wake(task);
    return true;
  }

  @Override
  public boolean isWithinRow() {
    return deciding != null && deciding.isWithinRow();
  }

  private @Nullable Decision first() {
    Decision first = null;
    for (Decision decision : decisions) {
      if (decision.hasReady() && (first == null || decision.earliest() < first.earliest())) {
        first = decision;
      }
    }
    return first;
  }
}
