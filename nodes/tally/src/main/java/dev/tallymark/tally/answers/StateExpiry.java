package dev.tallymark.tally.answers;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.AnswerLog.Entry;
import dev.tallymark.tally.answers.StateChanges.Change;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lets a log forget all of a tuple that was deleted long ago. No trace of the deletion is needed
 * for a node that has missed it: a log has had every insertion up to its progress, so one that it
 * lacks has been deleted.
 */
final class StateExpiry {
  /**
   * The insertions that a log has, of the tuples after one and up to another, so far as they are
   * dated up to {@code settled}.
   *
   * @param last empty if there are no more
   * @param settled that log has had all that are stamped up to this time
   */
  record Census(
      int output, Optional<byte[]> after, Optional<byte[]> last, long settled, List<byte[]> rows) {
    void write(Out out) {
      out.natural(output)
          .list(after.stream().toList(), (tuple, o) -> o.bytes(tuple))
          .list(last.stream().toList(), (tuple, o) -> o.bytes(tuple))
          .signed(settled)
          .list(rows, (row, o) -> o.bytes(row));
    }

    static Census read(In in) {
      return new Census(
          in.index(),
          in.list(In::bytes).stream().findFirst(),
          in.list(In::bytes).stream().findFirst(),
          in.signed(),
          in.list(In::bytes));
    }

    private boolean covers(byte[] tuple) {
      return last.isEmpty() || Arrays.compareUnsigned(tuple, last.get()) <= 0;
    }
  }

  private static final byte[] ALL = new byte[0];

  private final AnswerLog log;

  StateExpiry(AnswerLog log) {
    this.log = log;
  }

  /** The log has had every change up to this time, and keeps only those that still matter. */
  long settled() {
    return Math.min(log.expiredThrough(), log.progress());
  }

  /**
   * What may go of the tuples of some expired changes, which are in the log's order. A change goes
   * by itself if a settled deletion follows it. The last such deletion takes all that is left
   * before it along, so the tuple never seems to hold again.
   */
  List<Change> forgettable(int output, StateChanges changes, List<Entry> expired) {
    var gone = new ArrayList<Change>();
    var deletedAt = new HashMap<ByteBuffer, Long>();
    for (Entry entry : expired.reversed()) {
      Change change = changes.of(entry);
      if (Math.max(entry.tuple().stamp(), log.lastChanceOf(output, change.row())) > settled()) {
        continue;
      }
      ByteBuffer tuple = ByteBuffer.wrap(change.tuple());
      if (deletedAt.getOrDefault(tuple, Time.NEVER) <= change.at()) {
        changes
            .each(change.tuple())
            .filter(one -> !one.inserts() && one.at() > change.at() && one.at() <= settled())
            .filter(one -> isSettled(output, one))
            .findAny()
            .ifPresent(deletion -> deletedAt.put(tuple, deletion.at()));
      }
      if (deletedAt.getOrDefault(tuple, Time.NEVER) > change.at()) {
        gone.add(change);
      } else if (!change.inserts()) {
        deletedAt.put(tuple, change.at());
        List<Change> left = changes.ofTuple(change.tuple(), change.at());
        if (!StateChanges.mayLackEarlier(left, change.at())) {
          gone.addAll(
              upToTheLastDeletion(
                  output, left.stream().filter(one -> one.at() <= change.at()).toList()));
        }
      }
    }
    return gone;
  }

  private boolean isSettled(int output, Change change) {
    return log.lastChanceOf(output, change.row()) <= settled() && stampOf(change) <= settled();
  }

  /** So far as none of them can come again. */
  private List<Change> upToTheLastDeletion(int output, List<Change> latestFirst) {
    var past = new ArrayList<Change>();
    int count = 0;
    for (Change change : latestFirst.reversed()) {
      if (!isSettled(output, change)) {
        break;
      }
      past.add(change);
      count = change.inserts() ? count : past.size();
    }
    return past.subList(0, count);
  }

  /** Whether another log's change is one that this has had, and may have forgotten. */
  boolean hasHad(Entry copy) {
    long stamp = copy.tuple().stamp();
    return stamp != Time.NEVER && stamp <= settled() && log.changesOf(copy.output()).isPresent();
  }

  /** Whether another log's bare identity is that of a change of a tuple that this has forgotten. */
  boolean isForgotten(int output, byte[] row) {
    return log.changesOf(output).orElse(null) instanceof StateChanges changes
        && log.lastChanceOf(output, row) <= log.expiredThrough()
        && changes.of(row) instanceof Change change
        && !StateChanges.holdsBefore(change.at(), changes.ofTuple(change.tuple(), change.at()));
  }

  /** For a copy of this log. */
  Census census(int output, Optional<byte[]> after) {
    log.save();
    List<List<Change>> tuples = tuplesAfter(output, after, settled());
    return new Census(
        output,
        after,
        tuples.isEmpty() ? Optional.empty() : Optional.of(tuples.getLast().getFirst().tuple()),
        settled(),
        tuples.stream()
            .flatMap(
                some ->
                    StateChanges.mayLackEarlier(some, settled())
                        ? log.changesOf(output).orElseThrow().each(some.getFirst().tuple())
                        : some.stream())
            .filter(change -> change.inserts() && change.at() <= settled())
            .map(Change::row)
            .toList());
  }

  /** Forgets the insertions that the other log has forgotten, and all that came before them. */
  void follow(Census other) {
    log.save();
    Set<ByteBuffer> kept = other.rows.stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
    List<List<Change>> tuples = tuplesAfter(other.output, other.after, other.settled);
    while (!tuples.isEmpty() && other.covers(tuples.getFirst().getFirst().tuple())) {
      var gone = new ArrayList<Change>();
      for (List<Change> changes : tuples) {
        if (other.covers(changes.getFirst().tuple())) {
          gone.addAll(deleted(changes, kept, other.settled));
        }
      }
      log.forget(other.output, gone);
      tuples =
          tuplesAfter(
              other.output, Optional.of(tuples.getLast().getFirst().tuple()), other.settled);
    }
  }

  /**
   * If the list is cut short, its first deletion stays to end the rest, until a sweep takes them.
   */
  private List<Change> deleted(List<Change> latestFirst, Set<ByteBuffer> kept, long settled) {
    var gone = new ArrayList<Change>();
    boolean isGone = false;
    boolean isAfterADeletion = !StateChanges.mayLackEarlier(latestFirst, settled);
    for (Change change : latestFirst.reversed()) {
      isAfterADeletion |= !change.inserts();
      if (isAfterADeletion && change.inserts() && change.position().isPresent()) {
        isGone =
            Math.max(change.at(), stampOf(change)) <= settled
                && !kept.contains(ByteBuffer.wrap(change.row()));
      }
      if (isGone) {
        gone.add(change);
      }
    }
    return gone;
  }

  private List<List<Change>> tuplesAfter(int output, Optional<byte[]> after, long date) {
    return log.changesOf(output).map(it -> it.tuplesAfter(after, ALL, date)).orElse(List.of());
  }

  private long stampOf(Change change) {
    return change.position().isEmpty()
        ? Time.NEVER
        : log.at(change.position().getAsLong()).map(it -> it.tuple().stamp()).orElse(Time.NEVER);
  }
}
