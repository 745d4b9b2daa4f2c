package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the sources' state from a store of format 3 or before. There it is text, in the state of a
 * program that does not exist.
 */
final class Format3SourceNotes {
  private static final long NO_PROGRAM = Long.MAX_VALUE;

  /** {@code GROUP/TOPIC=TOPIC_ID}. */
  private static final Pattern TOPIC = Pattern.compile(".*[^/]/[^/]+=[\\w-]{22}");

  /** {@code GROUP/TOPIC/FIRST_PARTITION=TOPIC_ID OFFSET:EPOCH OFFSET:EPOCH ...}. */
  private static final Pattern OFFSETS =
      Pattern.compile("(.+/)(\\d{1,9})=([\\w-]{22})((?: \\d{1,18}:-?\\d{1,10}){1,32})");

  private Format3SourceNotes() {}

  static boolean areIn(Entry.State state) {
    return state.program() == NO_PROGRAM;
  }

  static Optional<Entry.State> lastIn(Log log) {
    return log.lastState(NO_PROGRAM);
  }

  static SourceState read(Entry.State state) {
    Map<String, String> notes = SourceState.read(new In(state.piece()), In::text);
    var offsets = new TreeMap<String, SourceOffset>();
    notes.forEach(
        (name, text) -> {
          Matcher note = OFFSETS.matcher(name + "=" + text);
          if (note.matches()) {
            int partition = Integer.parseInt(note.group(2));
            for (String place : note.group(4).strip().split(" ", -1)) {
              String[] numbers = place.split(":", 2);
              long offset = Long.parseLong(numbers[0]);
              long epoch = Long.parseLong(numbers[1]);
              offsets.put(
                  note.group(1) + partition++,
                  new SourceOffset(note.group(3), epoch, offset, Time.NEVER));
            }
          } else if (TOPIC.matcher(name + "=" + text).matches()) {
            offsets.putIfAbsent(name + "/0", new SourceOffset(text, -1, 0, Time.NEVER));
          }
        });
    return new SourceState(notes, offsets);
  }
}
