package dev.tallymark.tally.answers;

import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.Need;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.answers.AnswerLog.Entry;
import dev.tallymark.tally.answers.StateChanges.Change;
import dev.tallymark.tally.replace.Timeline;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Foretells what a log's {@link StateDifferences} will make of some rows that its versions have yet
 * to give, in short steps: which of them it drops, and which deletions and waiting changes it adds.
 */
public final class DifferenceForecast {
  /** {@code isWhole} is false if it may have missed some that the log will add. */
  public record Result(List<Tally.Total> rows, boolean isWhole) {}

  private record TupleId(int output, ByteBuffer values) {}

  private static final int ROWS_A_STEP = 512;

  /** Some seconds, and about as many rows as a reply of the shards can have. */
  private static final int MOST_STEPS = 512;

  private final Clock clock;
  private final AnswerLog log;
  private final long through;
  private final boolean hasAllRows;
  private final Consumer<Result> done;

  /** Each does a little, and says whether there is more. */
  private final ArrayDeque<BooleanSupplier> tasks = new ArrayDeque<>();

  /** The changes that the log would gain, by tuple. */
  private final Map<TupleId, List<Change>> gained = new LinkedHashMap<>();

  /** By version, the changes that the log will judge. */
  private final Map<Integer, List<Entry>> backdated = new HashMap<>();

  private final List<Tally.Total> rows = new ArrayList<>();
  private int steps;

  private DifferenceForecast(
      Clock clock, AnswerLog log, long through, boolean hasAllRows, Consumer<Result> done) {
    this.clock = clock;
    this.log = log;
    this.through = through;
    this.hasAllRows = hasAllRows;
    this.done = done;
  }

  /** See {@link Answers#foretellDifferences}. */
  static void make(Clock clock, AnswerLog log, Result coming, long through, Consumer<Result> done) {
    var forecast = new DifferenceForecast(clock, log, through, coming.isWhole, done);
    List<Timeline.Period> successors = log.differences().successors();
    if (successors.isEmpty() || log.isRemoved()) {
      done.accept(coming);
      return;
    }
    forecast.inSteps(coming.rows, forecast::file);
    forecast.fileWhatWaits();
    successors.forEach(forecast::foretell);
    forecast.step();
  }

  private void step() {
    log.save();
    while (!tasks.isEmpty() && !log.isRemoved() && steps < MOST_STEPS) {
      if (tasks.getFirst().getAsBoolean()) {
        steps++;
        clock.after(1, this::step);
        return;
      }
      tasks.removeFirst();
    }
    done.accept(new Result(List.copyOf(rows), hasAllRows && tasks.isEmpty()));
  }

  /** The list may grow until its turn. */
  private <T> void inSteps(List<T> items, Consumer<List<T>> work) {
    int[] next = {0};
    tasks.add(
        () -> {
          int from = next[0];
          next[0] = Math.min(items.size(), from + ROWS_A_STEP);
          work.accept(items.subList(from, next[0]));
          return next[0] < items.size();
        });
  }

  private void file(List<Tally.Total> coming) {
    List<String> names = log.outputs().stream().map(Relation::name).toList();
    for (Tally.Total row : coming) {
      var tuple = new Tuple(row.values(), through, Need.NOTHING);
      var entry = new Entry(names.indexOf(row.relation()), tuple, row.version(), false);
      if (entry.output() >= 0 && log.differences().backdateOf(entry).isPresent()) {
        backdatedOf(entry.version()).add(entry);
      } else {
        rows.add(row);
        if (entry.output() >= 0 && log.changesOf(entry.output()).isPresent()) {
          gain(entry);
        }
      }
    }
  }

  private void fileWhatWaits() {
    byte[][] last = {new byte[0]};
    tasks.add(
        () -> {
          List<Disk.Item> items = log.differences().backdated().itemsAfter(last[0]);
          for (Disk.Item item : items) {
            Entry entry = ParkedAnswers.entryOf(item);
            if (log.differences().isOwedBy(through, entry)) {
              backdatedOf(entry.version()).add(entry);
            }
            last[0] = item.key();
          }
          return !items.isEmpty();
        });
  }

  private void foretell(Timeline.Period period) {
    List<Entry> own = backdatedOf(period.version().number());
    tasks.add(
        () -> {
          own.sort(Comparator.comparingLong(entry -> changeOf(entry).at()));
          return false;
        });
    inSteps(own, entries -> admit(entries, period));
    // Without all of the version's insertions, nothing says which tuples end.
    if (hasAllRows && log.differences().mayOweDeletions(period, through)) {
      for (int output = 0; output < log.outputs().size(); output++) {
        int position = output;
        log.differences()
            .continued(period, output)
            .ifPresent(changes -> foretellDeletions(period, position, changes));
      }
    }
  }

  private void admit(List<Entry> entries, Timeline.Period period) {
    var step = new DifferenceStep(log, period);
    for (Entry entry : entries) {
      Change change = changeOf(entry);
      List<Change> stored =
          log.changesOf(entry.output()).orElseThrow().ofTuple(change.tuple(), step.lastDate());
      step.admit(entry, change, historyOf(step, entry.output(), change.tuple(), stored));
      take(step);
    }
  }

  private void foretellDeletions(Timeline.Period period, int output, StateChanges changes) {
    long until = Math.min(through, period.tenure().until());
    List<Optional<byte[]>> last = new ArrayList<>(List.of(Optional.empty()));
    tasks.add(
        () -> {
          var step = new DifferenceStep(log, period);
          List<List<Change>> tuples =
              changes.tuplesAfter(last.getFirst(), new byte[0], step.lastDate());
          for (List<Change> stored : tuples) {
            byte[] tuple = stored.getFirst().tuple();
            step.deleteIfDue(output, historyOf(step, output, tuple, stored), until);
            last.set(0, Optional.of(tuple));
          }
          if (tuples.isEmpty()) {
            // An earlier version may have yet to insert the tuple for the first time.
            for (TupleId id : gained.keySet()) {
              if (id.output == output && changes.each(id.values.array()).findAny().isEmpty()) {
                step.deleteIfDue(
                    output, historyOf(step, output, id.values.array(), List.of()), until);
              }
            }
          }
          take(step);
          return !tuples.isEmpty();
        });
  }

  private TupleHistory historyOf(
      DifferenceStep step, int output, byte[] tuple, List<Change> stored) {
    List<Change> more = gained.getOrDefault(new TupleId(output, ByteBuffer.wrap(tuple)), List.of());
    return step.historyOf(tuple, Stream.concat(stored.stream(), more.stream()).toList());
  }

  private void take(DifferenceStep step) {
    step.confirmations.forEach(this::gain);
    step.confirmations.clear();
    for (Entry entry : step.rows) {
      gain(entry);
      String relation = log.outputs().get(entry.output()).name();
      rows.add(new Tally.Total(relation, entry.tuple().values(), entry.version()));
    }
    step.rows.clear();
  }

  private void gain(Entry entry) {
    Change change = changeOf(entry);
    gained
        .computeIfAbsent(
            new TupleId(entry.output(), ByteBuffer.wrap(change.tuple())), _ -> new ArrayList<>())
        .add(change);
  }

  private Change changeOf(Entry entry) {
    return log.changesOf(entry.output()).orElseThrow().of(entry.tuple().values());
  }

  private List<Entry> backdatedOf(int version) {
    return backdated.computeIfAbsent(version, _ -> new ArrayList<>());
  }
}
