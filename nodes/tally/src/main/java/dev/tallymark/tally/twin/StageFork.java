package dev.tallymark.tally.twin;

import dev.tallymark.engine.arrange.RowBatch;
import dev.tallymark.storage.Workers;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the stages of one program at once, on the workers that are idle. Stages share no state,
 * since all that passes between them goes through the outboxes. For any thread.
 */
final class StageFork {
  private final Workers workers;
  private final Supplier<RowBatch> newBatch;

  /** Each has the working memory of one fork, by worker. The caller brings its own. */
  private final Deque<@Nullable RowBatch[]> spareBatches = new ArrayDeque<>();

  StageFork(Workers workers, Supplier<RowBatch> newBatch) {
    this.workers = workers;
    this.newBatch = newBatch;
  }

  /** Runs each stage once. Unless several have much to do, the caller runs them all, in order. */
  void run(Collection<TallyStage> stages, RowBatch own, BiConsumer<TallyStage, RowBatch> slice) {
    boolean areBusy = stages.size() > 1 && stages.stream().filter(TallyStage::isBusy).count() > 1;
    if (workers.tasksFor(stages.size(), areBusy ? 1 : Integer.MAX_VALUE) < 2) {
      stages.forEach(stage -> slice.accept(stage, own));
      return;
    }
    List<TallyStage> tasks = List.copyOf(stages);
    @Nullable RowBatch[] batches = borrowBatches();
    workers.fork(
        stages.size(),
        (task, worker) -> {
          RowBatch batch = worker == 0 ? own : batches[worker];
          if (batch == null) {
            batch = newBatch.get();
            batches[worker] = batch;
          }
          slice.accept(tasks.get(task), batch);
        });
    synchronized (this) {
      spareBatches.push(batches);
    }
  }

  private synchronized @Nullable RowBatch[] borrowBatches() {
    return spareBatches.isEmpty() ? new RowBatch[workers.count()] : spareBatches.pop();
  }
}
