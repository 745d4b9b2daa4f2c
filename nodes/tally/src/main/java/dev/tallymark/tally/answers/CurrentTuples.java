package dev.tallymark.tally.answers;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.answers.StateChanges.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads the tuples of a state that hold at one progress, a few at a time. Every node with that
 * progress has the same, in the same order, so a reading can go on at any.
 */
final class CurrentTuples {
  /** The first step of a reading fixes its progress. */
  private record Place(long program, String relation, long through, Optional<byte[]> lastTuple) {
    String encode() {
      var out =
          new Out().natural(program).text(relation).signed(through).flag(lastTuple.isPresent());
      lastTuple.ifPresent(out::bytes);
      return Token.of(out);
    }

    static Place read(In in) {
      return new Place(
          in.natural(),
          in.text(),
          in.signed(),
          in.flag() ? Optional.of(in.bytes()) : Optional.empty());
    }
  }

  private CurrentTuples() {}

  /** See {@link Tally#current}. */
  static Optional<Tally.Current> read(
      AnswerLog log, Tally.CurrentQuery query, Function<AnswerLog.Stored, Optional<String>> seals) {
    Place place = placeOf(query, log);
    if (log.progress() < Math.max(place.through, log.expiredThrough())) {
      return Optional.empty();
    }
    if (place.through < log.expiredThrough()) {
      throw new IllegalArgumentException("the changes since this reading began have expired");
    }
    log.save();
    int output = log.outputs().stream().map(Relation::name).toList().indexOf(query.relation());
    Relation shown = StateOutput.tuplesOf(log.outputs().get(output));
    StateChanges changes = log.changesOf(output).orElseThrow();
    List<List<Change>> tuples =
        changes.tuplesAfter(place.lastTuple, Values.encode(query.firstValues()), place.through);
    var holding = new ArrayList<Tally.Answer>();
    Optional<byte[]> last = place.lastTuple;
    for (int i = 0; i < tuples.size() && holding.size() < query.most(); i++) {
      byte[] tuple = tuples.get(i).getFirst().tuple();
      last = Optional.of(tuple);
      if (insertionAt(place.through, tuples.get(i), changes, log).orElse(null)
          instanceof AnswerLog.Stored row) {
        holding.add(
            new Tally.Answer(
                shown,
                tuple,
                row.tuple().stamp(),
                row.tuple().need(),
                seals.apply(row),
                "",
                row.version(),
                false));
      }
    }
    return Optional.of(
        new Tally.Current(
            holding,
            place.through,
            log.writtenOff(place.through),
            log.suspended(),
            !tuples.isEmpty(),
            new Place(place.program, place.relation, place.through, last).encode()));
  }

  private static Place placeOf(Tally.CurrentQuery query, AnswerLog log) {
    if (query.after().isEmpty()) {
      return new Place(log.program(), query.relation(), log.progress(), Optional.empty());
    }
    return Token.parse(query.after().get(), Place::read)
        .filter(place -> place.program == log.program() && place.relation.equals(query.relation()))
        .orElseThrow(
            () -> new IllegalArgumentException("no reading of this state made this cursor"));
  }

  /** Empty unless the last change that was final by then is an insertion. */
  private static Optional<AnswerLog.Stored> insertionAt(
      long through, List<Change> latest, StateChanges changes, AnswerLog log) {
    List<Change> some = latest;
    for (long date = through; ; some = changes.ofTuple(some.getFirst().tuple(), date)) {
      for (Change change : some) {
        if (change.at() > date) {
          continue;
        }
        Optional<AnswerLog.Stored> row =
            change.position().isEmpty() ? Optional.empty() : log.at(change.position().getAsLong());
        if (row.isEmpty() ? !change.inserts() : row.get().tuple().stamp() <= through) {
          return row.filter(_ -> change.inserts());
        }
      }
      if (!StateChanges.mayLackEarlier(some, date)) {
        return Optional.empty();
      }
      date = some.getLast().at() - 1;
    }
  }
}
