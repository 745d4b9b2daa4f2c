package dev.tallymark.depot;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * What a depot keeps for its sources, or a change to that. In a change, an empty note, topic id or
 * stream removes what has that name.
 *
 * @param offsets by partition, which the Kafka source names {@code GROUP/TOPIC/NUMBER}
 * @param claims by log, which the Kafka source names {@code GROUP/TOPIC}
 * @param revision how often a caller has set some of them. A change that has one is made only if
 *     that is the next, so a delayed copy cannot undo a later change.
 */
public record SourceState(
    Map<String, String> notes,
    Map<String, SourceOffset> offsets,
    Map<String, SourceClaim> claims,
    long revision) {
  public static final SourceState NONE = new SourceState(Map.of(), Map.of());

  private static final int NOTES = 1;
  private static final int OFFSETS = 2;
  private static final int REVISION = 3;
  private static final int CLAIMS = 4;
  private static final int TRAILS = 5;
  private static final int ITEM_BYTES = 32;

  /** They are sorted, so that an entry has one form under the log's digest. */
  public SourceState {
    notes = Collections.unmodifiableSortedMap(new TreeMap<>(notes));
    offsets = Collections.unmodifiableSortedMap(new TreeMap<>(offsets));
    claims = Collections.unmodifiableSortedMap(new TreeMap<>(claims));
  }

  public SourceState(Map<String, String> notes, Map<String, SourceOffset> offsets) {
    this(notes, offsets, Map.of(), 0);
  }

  public SourceState atRevision(long other) {
    return new SourceState(notes, offsets, claims, other);
  }

  /** Whether the change would leave all notes, offsets and claims as they are. */
  public boolean has(SourceState change) {
    return with(List.of(change.atRevision(revision))).equals(this);
  }

  public static SourceState ofNotes(Map<String, String> notes) {
    return new SourceState(notes, Map.of());
  }

  public static SourceState ofOffsets(Map<String, SourceOffset> offsets) {
    return new SourceState(Map.of(), offsets);
  }

  static SourceState claimingHistory() {
    var claim = new SourceClaim(SourceClaim.EVERY_STREAM, Time.NEVER);
    return new SourceState(Map.of(), Map.of(), Map.of(SourceClaim.HISTORY, claim), 0);
  }

  /** Whether, as a change, it would take the history's claim off any stream. */
  public boolean releasesHistory() {
    return claims.get(SourceClaim.HISTORY) instanceof SourceClaim claim
        && !claim.stream().equals(SourceClaim.EVERY_STREAM);
  }

  /** About its size in bytes. */
  public long weight() {
    long weight = (long) ITEM_BYTES * (notes.size() + offsets.size() + claims.size());
    for (var claim : claims.entrySet()) {
      weight += claim.getKey().length() + claim.getValue().stream().length();
    }
    for (var note : notes.entrySet()) {
      weight += note.getKey().length() + note.getValue().length();
    }
    for (var offset : offsets.entrySet()) {
      weight += offset.getKey().length() + offset.getValue().topicId().length();
      weight += offset.getValue().trail().length();
    }
    return weight;
  }

  /** The state after some changes, of which the oldest comes first. */
  SourceState with(Iterable<SourceState> changes) {
    var allNotes = new TreeMap<>(notes);
    var allOffsets = new TreeMap<>(offsets);
    var allClaims = new TreeMap<>(claims);
    long last = revision;
    for (SourceState change : changes) {
      last = Math.max(last, change.revision);
      allNotes.putAll(change.notes);
      allOffsets.putAll(change.offsets);
      allClaims.putAll(change.claims);
    }
    allNotes.values().removeIf(String::isEmpty);
    allOffsets.values().removeIf(offset -> offset.topicId().isEmpty());
    allClaims.values().removeIf(claim -> claim.stream().isEmpty());
    return new SourceState(allNotes, allOffsets, allClaims, last);
  }

  public void write(Out out) {
    TaggedFields fields =
        new TaggedFields()
            .put(NOTES, notes, SourceState::writeTexts)
            .put(OFFSETS, offsets, (all, o) -> write(all, SourceOffset::write, o));
    // An entry of an earlier format keeps its bytes, and so its digest.
    if (!claims.isEmpty()) {
      fields = fields.put(CLAIMS, claims, (all, o) -> write(all, SourceClaim::write, o));
    }
    var trails = new TreeMap<String, String>();
    offsets.forEach((name, offset) -> trails.put(name, offset.trail()));
    trails.values().removeIf(String::isEmpty);
    if (!trails.isEmpty()) {
      fields = fields.put(TRAILS, trails, SourceState::writeTexts);
    }
    (revision == 0 ? fields : fields.put(REVISION, revision, (it, o) -> o.natural(it))).write(out);
  }

  private static void writeTexts(Map<String, String> byName, Out out) {
    write(byName, (text, inner) -> inner.text(text), out);
  }

  private static <T> void write(Map<String, T> byName, BiConsumer<T, Out> write, Out out) {
    out.list(byName.entrySet(), (one, o) -> write.accept(one.getValue(), o.text(one.getKey())));
  }

  public static SourceState read(In in) {
    TaggedFields fields = TaggedFields.read(in);
    var offsets = new TreeMap<String, SourceOffset>();
    fields.get(OFFSETS, field -> read(field, SourceOffset::read)).ifPresent(offsets::putAll);
    Map<String, String> trails =
        fields.get(TRAILS, field -> read(field, In::text)).orElse(Map.of());
    offsets.replaceAll((name, offset) -> offset.withTrail(trails.getOrDefault(name, "")));
    return new SourceState(
        fields.get(NOTES, field -> read(field, In::text)).orElse(Map.of()),
        offsets,
        fields.get(CLAIMS, field -> read(field, SourceClaim::read)).orElse(Map.of()),
        fields.get(REVISION, In::natural).orElse(0L));
  }

  static <T> Map<String, T> read(In in, Function<In, T> read) {
    var byName = new TreeMap<String, T>();
    in.list(_ -> Map.entry(in.text(), read.apply(in)))
        .forEach(one -> byName.put(one.getKey(), one.getValue()));
    return byName;
  }
}
