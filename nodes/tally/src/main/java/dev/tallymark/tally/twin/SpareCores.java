package dev.tallymark.tally.twin;

import dev.tallymark.storage.Workers;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A twin's workers, as its arrangements see them. Most of a large append only reads what is there,
 * so the programs work on further threads meanwhile. Each has few cores at most, and could not make
 * up later for the minutes that a backfill's rows take.
 */
final class SpareCores implements Workers {
  private final Workers workers;

  /** Runs some work while the programs go on. Null unless they are {@link #lend lent}. */
  private @Nullable Consumer<Runnable> besidePrograms;

  SpareCores(Workers workers) {
    this.workers = workers;
  }

  /** While {@code appending} runs, all its work {@link #besideReaders} goes to the borrower. */
  void lend(Consumer<Runnable> borrower, Runnable appending) {
    besidePrograms = borrower;
    try {
      appending.run();
    } finally {
      besidePrograms = null;
    }
  }

  @Override
  public void besideReaders(Runnable work) {
    if (besidePrograms == null) {
      work.run();
    } else {
      besidePrograms.accept(work);
    }
  }

  @Override
  public int count() {
    return workers.count();
  }

  @Override
  public void run(int tasks, Task task) {
    workers.run(tasks, task);
  }

  @Override
  public void runBeside(int tasks, Task task, Runnable own, Runnable endTasks) {
    workers.runBeside(tasks, task, own, endTasks);
  }

  @Override
  public void fork(int tasks, Task task) {
    workers.fork(tasks, task);
  }

  @Override
  public boolean offer(Runnable task) {
    return workers.offer(task);
  }

  @Override
  public int tasksFor(int jobs, int perTask) {
    return workers.tasksFor(jobs, perTask);
  }
}
