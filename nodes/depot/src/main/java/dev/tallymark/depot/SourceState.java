package dev.tallymark.depot;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * What a depot keeps for its sources, or a change to that. In a change, an empty note or topic id
 * removes what has that name.
 *
 * @param offsets by partition, which the Kafka source names {@code GROUP/TOPIC/NUMBER}
 */
public record SourceState(Map<String, String> notes, Map<String, SourceOffset> offsets) {
  public static final SourceState NONE = new SourceState(Map.of(), Map.of());

  private static final int NOTES = 1;
  private static final int OFFSETS = 2;
  private static final int ITEM_BYTES = 32;

  /** They are sorted, so that an entry has one form under the log's digest. */
  public SourceState {
    notes = Collections.unmodifiableSortedMap(new TreeMap<>(notes));
    offsets = Collections.unmodifiableSortedMap(new TreeMap<>(offsets));
  }

  public static SourceState ofNotes(Map<String, String> notes) {
    return new SourceState(notes, Map.of());
  }

  public static SourceState ofOffsets(Map<String, SourceOffset> offsets) {
    return new SourceState(Map.of(), offsets);
  }

  /** About its size in bytes. */
  public long weight() {
    long weight = (long) ITEM_BYTES * (notes.size() + offsets.size());
    for (var note : notes.entrySet()) {
      weight += note.getKey().length() + note.getValue().length();
    }
    for (var offset : offsets.entrySet()) {
      weight += offset.getKey().length() + offset.getValue().topicId().length();
    }
    return weight;
  }

  /** The state after some changes, of which the oldest comes first. */
  SourceState with(Iterable<SourceState> changes) {
    var allNotes = new TreeMap<>(notes);
    var allOffsets = new TreeMap<>(offsets);
    for (SourceState change : changes) {
      allNotes.putAll(change.notes);
      allOffsets.putAll(change.offsets);
    }
    allNotes.values().removeIf(String::isEmpty);
    allOffsets.values().removeIf(offset -> offset.topicId().isEmpty());
    return new SourceState(allNotes, allOffsets);
  }

  public void write(Out out) {
    new TaggedFields()
        .put(NOTES, notes, (all, o) -> write(all, (note, inner) -> inner.text(note), o))
        .put(OFFSETS, offsets, (all, o) -> write(all, SourceOffset::write, o))
        .write(out);
  }

  private static <T> void write(Map<String, T> byName, BiConsumer<T, Out> write, Out out) {
    out.list(byName.entrySet(), (one, o) -> write.accept(one.getValue(), o.text(one.getKey())));
  }

  public static SourceState read(In in) {
    TaggedFields fields = TaggedFields.read(in);
    return new SourceState(
        fields.get(NOTES, field -> read(field, In::text)).orElse(Map.of()),
        fields.get(OFFSETS, field -> read(field, SourceOffset::read)).orElse(Map.of()));
  }

  static <T> Map<String, T> read(In in, Function<In, T> read) {
    var byName = new TreeMap<String, T>();
    in.list(_ -> Map.entry(in.text(), read.apply(in)))
        .forEach(one -> byName.put(one.getKey(), one.getValue()));
    return byName;
  }
}
