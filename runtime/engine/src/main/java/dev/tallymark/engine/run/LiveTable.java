package dev.tallymark.engine.run;

import static dev.tallymark.engine.store.Rows.NONE;
import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.engine.query.Machine;
import dev.tallymark.engine.query.Query;
import dev.tallymark.engine.store.Bits;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.wait.Waiting;
import dev.tallymark.language.core.Column;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Need;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A table at work. New tuples queue here; one at a time, each is published, sent, and joined with
 * what was published before it. A table that nothing looks at again lets the tuple go then.
 */
final class LiveTable implements Agenda.Task, Holder {
  private static final int BATCH = 128;

  /** A queue that has grown beyond this is given back once it is empty. */
  private static final int IDLE_QUEUE_ROWS = 4_096;

  private final Table table;
  private final Machine machine;
  private final Agenda agenda;
  private final Store store;
  // Rows of a large set, which wait to be told from repeats a batch at a time.
  private final IntArrayList staged = new IntArrayList();

  // A queue: those before the first position are done, those before the second are fetched for.
  private final IntArrayList fresh = new IntArrayList();
  private int taken;
  private int fetched;
  private final List<Store> copies = new ArrayList<>();
  private Trigger[] triggers = {};
  private @Nullable IntConsumer sender;
  private @Nullable Expiry expiry;
  private @Nullable Predicate<long[]> ignored;
  private boolean kept;
  private boolean takesNoMore;
  private final IntArrayFIFOQueue recent = new IntArrayFIFOQueue();
  private int mostRecent;
  private int task;
  private int row = NONE;
  private int nextTrigger;

  LiveTable(Table table, Machine machine, Agenda agenda) {
    this.table = table;
    this.machine = machine;
    this.agenda = agenda;
    store =
        new Store(
            table.relation().columns().stream().map(Column::type).toList(), false, machine.pages());
  }

  Table table() {
    return table;
  }

  void schedule() {
    task = agenda.add(this);
  }

  void onNew(Trigger trigger) {
    triggers = Arrays.copyOf(triggers, triggers.length + 1);
    triggers[triggers.length - 1] = trigger;
  }

  /** Says that new tuples are likely to be added to another store too. Only a hint. */
  void copiedTo(Store other) {
    copies.add(other);
  }

  void sendWith(IntConsumer sender) {
    this.sender = sender;
  }

  /** Makes this a set, which holds its tuples until they expire, if they ever do. */
  void keep(@Nullable Expiry until) {
    kept = true;
    expiry = until;
    store.makeSet();
  }

  /** It lets new tuples go, and holds only those of a saved state, until they expire. */
  void keepNoMore() {
    takesNoMore = true;
  }

  /** Makes this a set of its latest rows alone. An older tuple that comes again passes for new. */
  void keepLatest(int rows) {
    if (rows > 0) {
      keep(null);
    }
    mostRecent = rows;
  }

  /** Removes a row unless it would pass for new if it came again, and says whether it did. */
  boolean removeIfComplete(int superseded) {
    boolean complete = requireNonNull(expiry).isComplete(superseded);
    if (complete) {
      store.remove(superseded);
    }
    return complete;
  }

  /** Lets go of a row that can derive nothing more, even if it comes again. */
  void retire(int useless) {
    if (!store.holdsPublished(useless)) {
      return;
    }
    if (expiry == null) {
      store.remove(useless);
    } else {
      expiry.forgetEarly(useless);
    }
  }

  private void noteRecent(int done) {
    if (mostRecent > 0) {
      recent.enqueue(done);
      if (recent.size() > mostRecent) {
        store.remove(recent.dequeueInt());
      }
    }
  }

  /** Turns away the tuples that can no longer change anything, so that they are not kept. */
  void ignoreIf(Predicate<long[]> useless) {
    ignored = useless;
  }

  void add(long[] tuple, long stamp, Need need) {
    if (ignored != null && ignored.test(tuple)) {
      return;
    }
    if (isIdle()) {
      agenda.wake(task);
    }
    // A batch cannot pause, so it is not for rows that each search for their depots.
    if (kept
        && store.rows().areMany()
        && (expiry == null || !expiry.waiting().searchesForDepots())) {
      staged.add(store.append(tuple, stamp, need));
      if (staged.size() == BATCH) {
        enterStaged();
      }
      return;
    }
    int added = store.add(tuple, stamp, need);
    if (added != NONE) {
      enqueue(added);
    }
  }

  private void enterStaged() {
    store.fetch(staged);
    for (int i = 0; i < staged.size(); i++) {
      if (store.enter(staged.getInt(i))) {
        enqueue(staged.getInt(i));
      }
    }
    staged.clear();
  }

  private void enqueue(int added) {
    if (expiry == null || takesNoMore || expiry.admit(added)) {
      fresh.add(added);
    }
  }

  private boolean isIdle() {
    return taken == fresh.size() && staged.isEmpty();
  }

  void derive(Query query) {
    add(query.results(), query.stamp(), query.need());
  }

  @Override
  public boolean work() {
    while (row != NONE || !isIdle()) {
      if (row == NONE) {
        if (machine.exhausted() || agenda.isInterrupted()) {
          return false;
        }
        if (taken == fresh.size()) {
          enterStaged();
          continue;
        }
        takeNext();
      }
      for (; nextTrigger < triggers.length; nextTrigger++) {
        if (!triggers[nextTrigger].fire(row)) {
          return false;
        }
      }
      if (kept && !takesNoMore) {
        noteRecent(row);
      } else {
        store.remove(row);
      }
      row = NONE;
    }
    if (fresh.elements().length > IDLE_QUEUE_ROWS) {
      fresh.clear();
      fresh.trim();
      taken = 0;
      fetched = 0;
    }
    return true;
  }

  @Override
  public boolean isWithinRow() {
    return row != NONE;
  }

  private void takeNext() {
    if (taken == fetched) {
      if (taken >= fresh.size() - taken) {
        fresh.removeElements(0, taken);
        taken = 0;
      }
      fetched = Math.min(fresh.size(), taken + BATCH);
      for (Trigger trigger : triggers) {
        trigger.fetch(fresh.elements(), taken, fetched);
      }
      for (Store copy : copies) {
        if (copy.rows().areMany()) {
          copy.fetchCopies(store, fresh.elements(), taken, fetched);
        }
      }
    }
    row = fresh.getInt(taken++);
    nextTrigger = 0;
    store.publish(row);
    if (sender != null) {
      sender.accept(row);
    }
    // A row may go into many indexes, and be offered to many rules that all turn it down.
    machine.spend(1 + (triggers.length + store.indexedWords() / 4) / Machine.WORDS_PER_FUEL);
  }

  @Override
  public Store store() {
    return store;
  }

  @Override
  public @Nullable Waiting waiting() {
    return expiry == null ? null : expiry.waiting();
  }

  @Override
  public void restore(long[] tuple, long stamp, Need need) {
    int added = store.add(tuple, stamp, need);
    Invariant.check(added != NONE && kept, "a saved table is a set");
    store.publish(added);
    if (expiry != null) {
      expiry.restore(added);
    }
    noteRecent(added);
  }

  @Override
  public Bits unjoined() {
    var rows = new Bits();
    staged.forEach(rows::set);
    fresh.subList(taken, fresh.size()).forEach(rows::set);
    return rows;
  }

  @Override
  public void restoreUnjoined(long[] tuple, long stamp, Need need) {
    int added = store.append(tuple, stamp, need);
    store.noteChange(added);
    (store.isSet() ? staged : fresh).add(added);
  }

  /** Goes on with the unjoined rows, once all others and the cuts have been restored. */
  void resume() {
    if (!isIdle()) {
      enterStaged();
      agenda.wake(task);
    }
  }
}
