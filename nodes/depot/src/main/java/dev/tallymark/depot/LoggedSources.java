package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The sources' offsets and notes as the whole log has them, committed or not. Nothing is ever
 * evicted: a change that would not fit is refused.
 *
 * <p>Each {@link Entry.Sources} points to the one before, back to one that has the whole state. An
 * instance serves one owner, whose log only grows.
 */
final class LoggedSources {
  /** The whole state must fit one entry. This is room for about 8,000 partitions. */
  static final long MAX_WEIGHT = 2 << 20;

  /** A new owner reads at most so many entries. */
  private static final int MAX_CHANGES = 256;

  private final Log log;
  private SourceState state;

  /** The position of the last entry with the whole state, if there is one. */
  private long wholeAt;

  private int changesSinceWhole;

  /** The state is that of the entries before this position. */
  private long readThrough;

  LoggedSources(Log log) {
    this.log = log;
    Optional<Entry.State> notes =
        log.sourcesEnd() > log.start() ? Optional.empty() : Format3SourceNotes.lastIn(log);
    state = notes.map(Format3SourceNotes::read).orElse(SourceState.NONE);
    wholeAt = notes.map(Entry.State::position).orElse(Long.MAX_VALUE);
    changesSinceWhole = MAX_CHANGES;
  }

  SourceState state() {
    var changes = new ArrayDeque<SourceState>();
    for (long end = log.sourcesEnd(); end > Math.max(readThrough, log.start()); ) {
      var entry = (Entry.Sources) log.read(end - 1);
      changes.addFirst(entry.state());
      if (entry.whole()) {
        state = SourceState.NONE;
        wholeAt = end - 1;
        changesSinceWhole = 0;
        break;
      }
      end = entry.previousEnd();
    }
    readThrough = log.sourcesEnd();
    if (!changes.isEmpty()) {
      changesSinceWhole += changes.size();
      state = state.with(changes);
    }
    return state;
  }

  /**
   * Whether the log has all that a call relies on, none that it brings, and is of the topics that
   * it has read.
   */
  boolean allows(SourceStep step) {
    Map<String, SourceOffset> held = state().offsets();
    return step.after().entrySet().stream()
            .allMatch(
                one ->
                    held.get(one.getKey()) instanceof SourceOffset own
                        && own.covers(one.getValue()))
        && step.before().entrySet().stream()
            .noneMatch(
                one ->
                    held.get(one.getKey()) instanceof SourceOffset own
                        && own.hasPassed(one.getValue()))
        && step.reached().entrySet().stream()
            .allMatch(
                one ->
                    held.getOrDefault(one.getKey(), one.getValue())
                        .topicId()
                        .equals(one.getValue().topicId()));
  }

  /** The offsets that a step takes further. A standby may have been there first. */
  SourceState advancesOf(SourceStep step) {
    Map<String, SourceOffset> held = state().offsets();
    var further = new TreeMap<>(step.reached());
    further
        .entrySet()
        .removeIf(
            one ->
                held.get(one.getKey()) instanceof SourceOffset had && !one.getValue().addsTo(had));
    return SourceState.ofOffsets(further);
  }

  /** How far the claims of other sources let a step close a stream. */
  long latestClose(SourceStep step, int stream) {
    return step.claims().isEmpty()
        ? Time.FOR_EVER
        : claimsOn(stream)
            .filter(claim -> !step.claims().contains(claim.getKey()))
            .mapToLong(claim -> claim.getValue().through())
            .min()
            .orElse(Time.FOR_EVER);
  }

  /** How far every claim on a stream has asked to close it, if there is one. */
  long askedByAll(int stream) {
    return claimsOn(stream).mapToLong(claim -> claim.getValue().through()).min().orElse(Time.NEVER);
  }

  /** The step's own claims, where others hold its close back. Their closes can then go so far. */
  SourceState heldBack(SourceStep step, long through, List<Integer> streams) {
    var further = new TreeMap<String, SourceClaim>();
    for (int stream : streams) {
      if (through > Math.max(latestClose(step, stream), Mark.of(log.marks(), stream).through())) {
        claimsOn(stream)
            .filter(it -> step.claims().contains(it.getKey()) && it.getValue().through() < through)
            .forEach(
                it -> further.put(it.getKey(), new SourceClaim(it.getValue().stream(), through)));
      }
    }
    return new SourceState(Map.of(), Map.of(), further, 0);
  }

  /** A claim on a stream is one on its companion too. */
  private Stream<Map.Entry<String, SourceClaim>> claimsOn(int stream) {
    Schema schema = log.streams().known().newest();
    return state().claims().entrySet().stream()
        .filter(
            claim -> {
              int fed = schema.streamNumber(claim.getValue().stream());
              return fed == stream
                  || claim.getValue().stream().equals(SourceClaim.EVERY_STREAM)
                  || (fed >= 0 && Streams.companionOf(fed) == stream);
            });
  }

  /** The entries that make a change: none if it changes nothing. Empty if there is no room. */
  Optional<List<Entry>> entriesFor(SourceState change) {
    SourceState next = change.equals(SourceState.NONE) ? state() : state().with(List.of(change));
    if (next.equals(state)) {
      return Optional.of(List.of());
    }
    if (next.weight() > MAX_WEIGHT) {
      return Optional.empty();
    }
    boolean whole = changesSinceWhole >= MAX_CHANGES;
    return Optional.of(List.of(new Entry.Sources(log.sourcesEnd(), whole, whole ? next : change)));
  }

  /** The whole state once more, if it would expire with the entries before this position. */
  Optional<Entry> carriedPast(long position) {
    SourceState all = state();
    return wholeAt < position
        ? Optional.of(new Entry.Sources(log.sourcesEnd(), true, all))
        : Optional.empty();
  }
}
