package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.random.RandomGenerator;

/**
 * The id of the topic that each of the depot's sources reads. By it, a source can tell a broker
 * that has lost everything from a new one.
 *
 * <p>The ids are in the log as the state of a program that does not exist, which a member of an
 * earlier build stores like any other.
 */
record SourceTopics(Log log, Lead lead, RandomGenerator random) {
  /** Enough for about a hundred. Every call copies them all, so beyond it the oldest go. */
  private static final int MAX_BYTES = 8 << 10;

  private static final long NO_PROGRAM = Long.MAX_VALUE;

  static boolean wrote(Entry.State state) {
    return state.program() == NO_PROGRAM;
  }

  /** Adds these to the log unless they are there. Returns all, whether committed or not. */
  Map<String, String> note(Map<String, String> news) {
    SequencedMap<String, String> ids =
        log.lastState(NO_PROGRAM)
            .map(state -> read(new In(state.piece())))
            .orElseGet(LinkedHashMap::new);
    if (!ids.entrySet().containsAll(news.entrySet())) {
      news.forEach(ids::putLast);
      while (write(ids, new Out()).toBytes().length > MAX_BYTES) {
        ids.pollFirstEntry();
      }
      append(write(ids, new Out()).toBytes());
    }
    return ids;
  }

  /** Writes them again if they would expire with the entries before this position. */
  void carryPast(long position) {
    log.lastState(NO_PROGRAM)
        .filter(state -> state.position() < position)
        .ifPresent(state -> append(state.piece()));
  }

  private void append(byte[] ids) {
    lead.append(
        List.of(
            new Entry.State(NO_PROGRAM, log.length(), true, List.of(), ids, random.nextLong())));
  }

  static Out write(Map<String, String> ids, Out out) {
    return out.list(ids.entrySet(), (id, o) -> o.text(id.getKey()).text(id.getValue()));
  }

  static SequencedMap<String, String> read(In in) {
    var ids = new LinkedHashMap<String, String>();
    in.list(_ -> Map.entry(in.text(), in.text()))
        .forEach(id -> ids.put(id.getKey(), id.getValue()));
    return ids;
  }
}
