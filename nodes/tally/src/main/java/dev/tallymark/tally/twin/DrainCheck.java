package dev.tallymark.tally.twin;

import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.block.Hashes;
import dev.tallymark.tally.exchange.Inbox;
import dev.tallymark.tally.exchange.Place;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Asks a twin whether one stage of a program has sent all that follows from some inputs. A cut
 * alone could not say so, since it does not cover the facts beyond a close.
 *
 * @param closes the cut that the stage must have finished
 * @param lengths how much of each depot's log the twin must have had for the program
 * @param sent for each shard, how much of an outbox of that shard it must have had. It is empty for
 *     the first stage on the shards.
 */
public record DrainCheck(
    long program, int stage, Cut closes, SortedMap<String, Long> lengths, List<Place> sent) {

  /**
   * The reply of a twin that has met a check.
   *
   * @param ends of its outboxes. That of the answers comes last.
   * @param heldThrough if it holds answers back that have yet to reach an outbox, their latest
   *     stamp
   */
  public record Met(List<Place> ends, OptionalLong heldThrough) {
    public Out write(Out out) {
      out.list(ends, Place::write);
      heldThrough.ifPresent(out::signed);
      return out;
    }

    public static Met read(In in) {
      return new Met(
          in.list(Place::read), in.hasMore() ? OptionalLong.of(in.signed()) : OptionalLong.empty());
    }
  }

  /** The same for the checks of all stages and shards that one drain makes. */
  long identity() {
    byte[] logs = writeLengths(new Out()).toBytes();
    return Hashes.of(program, logs, 0, logs.length);
  }

  private Out writeLengths(Out out) {
    return out.list(lengths.entrySet(), (log, o) -> o.text(log.getKey()).natural(log.getValue()));
  }

  /** Whether the twin has been given those inputs, and the program has worked through them. */
  boolean isMetBy(Frontier frontier, Inbox inbox, Evaluations evaluations) {
    if (evaluations.atRest(program).isEmpty()
        || !(evaluations.finished(program).at(stage) instanceof Cut finished)
        || !finished.includes(closes)
        || !inbox.hasAll(sent)) {
      return false;
    }
    boolean hasLogs =
        lengths.entrySet().stream()
            .allMatch(
                log ->
                    frontier.roster().indexOf(log.getKey()) >= 0
                        && frontier.sealed(log.getKey(), program).position() >= log.getValue());
    if (hasLogs) {
      // A program at rest may not have looked at the newest rows of its arrangements yet.
      evaluations.arrangements().poll();
    }
    return hasLogs && evaluations.isDrained(program);
  }

  public Out write(Out out) {
    closes.write(out.natural(program).natural(stage));
    return writeLengths(out).list(sent, Place::write);
  }

  public static DrainCheck read(In in) {
    long program = in.natural();
    int stage = in.index();
    Cut closes = Cut.read(in);
    var lengths = new TreeMap<String, Long>();
    for (int left = in.index(); left > 0; left--) {
      lengths.put(in.text(), in.natural());
    }
    if (stage < 1) {
      throw new In.Malformed("no twin runs the depots' stage");
    }
    return new DrainCheck(program, stage, closes, lengths, in.list(Place::read));
  }
}
