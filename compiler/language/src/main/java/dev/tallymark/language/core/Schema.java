package dev.tallymark.language.core;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The fleet's inputs.
 *
 * @param streams in the order in which the fleet gained them, each followed by its {@code _late}
 *     companion. A stream's position here is its number on disk and on the wire.
 * @param types the primitive behind each name that the schema declares with {@code .type}
 * @param layouts by relation. Those with no default and no added column may be left out.
 * @param lateness in milliseconds, for each stream that is declared {@code late}
 * @param revision how often it has been added to since the fleet was founded
 */
public record Schema(
    List<Relation> streams,
    List<Relation> statics,
    Map<String, Type> types,
    Map<String, ColumnLayout> layouts,
    Map<String, Long> lateness,
    int revision) {
  private static final String COMPANION_SUFFIX = "_late";

  public static final Schema EMPTY = new Schema(List.of(), List.of());

  /** A schema with no types of its own. */
  public Schema(List<Relation> streams, List<Relation> statics) {
    this(streams, statics, Map.of(), Map.of(), Map.of(), 0);
  }

  /** The name of the stream that holds this one's late facts. */
  public static String companionOf(String stream) {
    return stream + COMPANION_SUFFIX;
  }

  /** The stream whose late facts this one holds. Empty unless it is a companion. */
  public Optional<Relation> sourceOf(String companion) {
    int number = streamNumber(companion);
    return number % 2 == 1 ? Optional.of(streams.get(number - 1)) : Optional.empty();
  }

  /** The column of a companion that has the clock of its source, or -1 for any other relation. */
  public int ownClockOf(Relation companion) {
    return sourceOf(companion.name())
        .map(source -> source.columns().get(source.indexOf(Column.Role.CLOCK)).name())
        .map(clock -> companion.columnNames().indexOf(clock))
        .orElse(-1);
  }

  /** Empty unless the stream is declared {@code late}. */
  public OptionalLong latenessOf(int stream) {
    return lateness.get(streams.get(stream).name()) instanceof Long millis
        ? OptionalLong.of(millis)
        : OptionalLong.empty();
  }

  /** The number of the stream, or -1. */
  public int streamNumber(String name) {
    for (int i = 0; i < streams.size(); i++) {
      if (streams.get(i).name().equals(name)) {
        return i;
      }
    }
    return -1;
  }

  /** Whether the office closes the stream with this number, and no depot does. */
  public boolean isReference(int stream) {
    return stream < streams.size() && streams.get(stream).isReference();
  }

  /** The numbers of all such streams. */
  public List<Integer> referenceStreams() {
    return IntStream.range(0, streams.size()).filter(this::isReference).boxed().toList();
  }

  /** The references that it declares, without their companions. */
  public List<Relation> references() {
    return referenceStreams().stream().filter(stream -> stream % 2 == 0).map(streams::get).toList();
  }

  public Stream<Relation> relations() {
    return Stream.concat(streams.stream(), statics.stream());
  }

  public Optional<Relation> find(String name) {
    return relations().filter(relation -> relation.name().equals(name)).findFirst();
  }

  /** For a relation of the schema as this revision has it, or for a program's own. */
  public ColumnLayout layout(Relation relation) {
    // A plan names a later table of a static relation as in `region@1f`.
    int table = relation.kind() instanceof Relation.Static ? relation.name().indexOf('@') : -1;
    String name = table < 0 ? relation.name() : relation.name().substring(0, table);
    return layouts.get(name) instanceof ColumnLayout layout
        ? layout
        : ColumnLayout.of(relation.columns().size(), Map.of());
  }
}
