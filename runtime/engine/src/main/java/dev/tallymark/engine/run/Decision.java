package dev.tallymark.engine.run;

import static dev.tallymark.engine.store.Rows.NONE;
import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.query.Machine;
import dev.tallymark.engine.query.Outcome;
import dev.tallymark.engine.query.Query;
import dev.tallymark.engine.store.Bits;
import dev.tallymark.engine.store.NeedUnion;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.wait.Covered;
import dev.tallymark.engine.wait.Waiting;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.OptionalInt;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A {@link Step.Decide} at work: its pending candidates, and the verdict on each. */
final class Decision implements Holder {
  private static final int FUEL_FOR_A_SEARCH = 50_000;

  private final Machine machine;
  private final Cuts cuts;
  private final LiveTable head;
  private final Store pending;
  private final Waiting waiting;
  private final Query verdict;
  private final @Nullable TurnOrder order;

  /** Whether it decides its ready candidates in the order of their waits, if it has no other. */
  private final boolean goesByWait;

  private final NeedUnion union = new NeedUnion();
  private Runnable onReady = () -> {};
  private @Nullable Covered open;
  private @Nullable Query survival;

  /** The candidates that had all their possible witnesses to meet when they came. Never saved. */
  private final Bits proven = new Bits();

  private @Nullable Query ofProven;
  private Query running;

  /** For so many of the next ready candidates. */
  private int fetched;

  /** The queries start from a row of {@code pending}. */
  Decision(
      Machine machine,
      Cuts cuts,
      LiveTable head,
      Store pending,
      Waiting waiting,
      Query verdict,
      @Nullable TurnOrder order) {
    this.machine = machine;
    this.cuts = cuts;
    this.head = head;
    this.pending = pending;
    this.waiting = waiting;
    this.verdict = verdict;
    running = verdict;
    this.order = order;
    goesByWait = verdict.movesAWindow();
  }

  void onReady(Runnable listener) {
    onReady = listener;
  }

  /** The query finds a binding for a pending row as long as no witness refutes it. */
  void recheckWith(Query query) {
    survival = query;
  }

  /**
   * For a negation of tables that are kept outside, which each candidate passes as it arrives. The
   * query is the verdict without that negation.
   */
  void searchOnceWith(Query query) {
    ofProven = query;
  }

  /** Cancels the candidates that rows kept outside have refuted since, as far as the fuel goes. */
  void dropRefuted() {
    if (survival == null || open != null) {
      return;
    }
    var refuted = new IntArrayList();
    Rows rows = pending.rows();
    for (int row = rows.after(NONE); row != NONE && !machine.exhausted(); row = rows.after(row)) {
      if (!pending.isGone(row) && !waiting.cancelled().has(row)) {
        survival.start(row);
        if (survival.next() == Outcome.DONE) {
          refuted.add(row);
        }
      }
    }
    refuted.forEach(waiting::cancel);
  }

  /** See {@link dev.tallymark.engine.Engine#showPending}. It shows the rows' numbers. */
  void showUnrefuted(OptionalInt column, long before, ObjLongConsumer<Integer> shown) {
    long[] tuple = new long[pending.types().size()];
    Rows rows = pending.rows();
    for (int row = rows.after(NONE); row != NONE; row = rows.after(row)) {
      if (!pending.isGone(row) && !waiting.cancelled().has(row)) {
        pending.read(row, tuple);
        long time = column.isPresent() ? tuple[column.getAsInt()] : pending.stamp(row);
        if (time < before && survives(row)) {
          shown.accept(row, waiting.latestWait(row));
        }
      }
    }
  }

  private boolean survives(int row) {
    if (survival == null) {
      return true;
    }
    survival.start(row);
    Outcome outcome;
    do {
      machine.refuel(FUEL_FOR_A_SEARCH);
      outcome = survival.next();
    } while (outcome != Outcome.FOUND && outcome != Outcome.DONE);
    return outcome == Outcome.FOUND;
  }

  void arrive(Query candidate) {
    int row = pending.add(candidate.results(), candidate.stamp(), candidate.need());
    if (row != NONE) {
      pending.publish(row);
      noteIfProven(row);
      if (waiting.watch(row, cuts.deciding, Waiting.MET) == Waiting.MET) {
        makeReady(row);
        onReady.run();
      }
    }
  }

  private void noteIfProven(int row) {
    if (ofProven != null && cuts.outside != null && waiting.isMetEverywhere(row, cuts.outside)) {
      proven.set(row);
    } else if (proven.has(row)) {
      proven.clear(row);
    }
  }

  void cancel(Query witness) {
    waiting.cancel(witness.rowOf(pending));
  }

  /** Moves the candidates that the cut covers among the ready ones. False if the fuel ran out. */
  boolean wake(Cut cut) {
    return waiting.wake(cut, this::makeReady);
  }

  boolean hasReady() {
    return waiting.hasReady();
  }

  /** The order of the first ready candidate. A step that has no order goes before all others. */
  long earliest() {
    return order == null ? Time.NEVER : waiting.earliestTurn();
  }

  boolean isWithinRow() {
    return open != null;
  }

  /** Decides the ready candidates of one order. False if the fuel ran out. */
  boolean decideAll(long turn, Cut cut, Agenda agenda) {
    while (open != null || (hasReady() && earliest() == turn)) {
      if (open == null) {
        if (machine.exhausted() || agenda.isInterrupted()) {
          return false;
        }
        fetchAhead();
        open = waiting.takeReady(cut);
        running = proven.has(open.row()) ? requireNonNull(ofProven) : verdict;
        running.start(open.row());
        machine.spend(1);
      }
      if (!decide(open)) {
        return false;
      }
      open = null;
    }
    return true;
  }

  /** What the searches of more than the next few candidates read would not stay in the cache. */
  private void fetchAhead() {
    if (fetched == 0) {
      int[] next = waiting.nextReady();
      fetched = next.length;
      int searching = 0;
      for (int row : next) {
        next[searching] = row;
        searching += proven.has(row) ? 0 : 1;
      }
      verdict.fetch(next, 0, searching > 1 ? searching : 0);
    }
    fetched--;
  }

  private boolean decide(Covered candidate) {
    Outcome outcome;
    while ((outcome = running.next()) == Outcome.FOUND) {
      head.add(
          running.results(),
          Math.max(running.stamp(), candidate.stamp()),
          union.of(running.need(), candidate.need()));
    }
    if (outcome == Outcome.DONE) {
      pending.remove(candidate.row());
    }
    return outcome == Outcome.DONE;
  }

  private void makeReady(int row) {
    if (order != null) {
      waiting.makeReady(order.of(row), row);
    } else {
      waiting.makeReady(goesByWait ? waiting.latestWait(row) : Time.NEVER, row);
    }
  }

  @Override
  public Store store() {
    return pending;
  }

  @Override
  public Waiting waiting() {
    return waiting;
  }

  @Override
  public void restore(long[] tuple, long stamp, Need need) {
    int row = pending.add(tuple, stamp, need);
    Invariant.check(row != NONE, "a candidate is saved once");
    pending.publish(row);
    waiting.watch(row, null, Waiting.MET);
  }
}
