package dev.tallymark.depot;

import dev.tallymark.depot.SnapshotOutcome.Stored;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;

/**
 * Which snapshot of a reference has begun last, and what it did if it is stored. It is among the
 * sources' notes, so a new owner refuses an earlier snapshot, and stores none twice.
 */
record SnapshotNote(String id, Optional<Stored> stored) {
  static SnapshotNote in(SourceState sources, String reference) {
    String text = sources.notes().getOrDefault(nameOf(reference), "");
    if (!text.matches("\\S+( \\d{1,18}){5}")) {
      return new SnapshotNote(text, Optional.empty());
    }
    String[] words = text.split(" ", -1);
    long[] n = Arrays.stream(words).skip(1).mapToLong(Long::parseLong).toArray();
    return new SnapshotNote(words[0], Optional.of(new Stored(n[0], n[1], n[2], n[3], n[4])));
  }

  Map<String, String> asNoteOf(String reference) {
    String counts =
        stored
            .map(
                it ->
                    " "
                        + it.added()
                        + " "
                        + it.changed()
                        + " "
                        + it.deleted()
                        + " "
                        + it.unchanged()
                        + " "
                        + it.superseded())
            .orElse("");
    return Map.of(nameOf(reference), id + counts);
  }

  private static String nameOf(String reference) {
    return ReferenceIntake.SNAPSHOT_CLAIM + reference;
  }
}
