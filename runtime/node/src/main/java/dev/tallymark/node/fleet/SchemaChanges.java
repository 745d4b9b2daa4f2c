package dev.tallymark.node.fleet;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.SchemaAddition;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.declare.SchemaComparison;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * All that has been added to the schema since the fleet was founded. With the founding schema it
 * gives every revision.
 *
 * @param source the text of the newest revision, or empty if there has been none
 * @param additions one for each revision after the founding one
 */
public record SchemaChanges(String source, List<SchemaAddition> additions) {
  public static final SchemaChanges NONE = new SchemaChanges("", List.of());

  /** Stored among an addition's types where tagged fields follow it. No type has this name. */
  private static final String HAS_TAGGED_FIELDS = "";

  private static final int LATE_STREAMS_TAG = 1;

  public int revision() {
    return additions.size();
  }

  /**
   * The changes after a new text, which are these if it adds nothing. Refused unless it only adds.
   *
   * @param current the schema that these changes give
   */
  public Result<SchemaChanges> followedBy(Source text, Schema current) {
    return Language.schema(text)
        .then(wanted -> SchemaComparison.addition(current, wanted, text))
        .then(added -> Result.of(added.isEmpty() ? this : with(text, added), List.of()));
  }

  private SchemaChanges with(Source text, SchemaAddition added) {
    return new SchemaChanges(
        text.text(), Stream.concat(additions.stream(), Stream.of(added)).toList());
  }

  /** Every revision, by its number. */
  List<Schema> revisions(Schema founding) {
    Schema declared = Language.schema(new Source("schema.dl", source)).orElseThrow();
    var revisions = new ArrayList<>(List.of(founding));
    additions.forEach(added -> revisions.add(added.applyTo(revisions.getLast(), declared)));
    return List.copyOf(revisions);
  }

  /** One for each addition. Equal additions have equal digests, whatever text declares them. */
  public List<Long> digests() {
    if (additions.isEmpty()) {
      return List.of();
    }
    Schema declared = Language.schema(new Source("schema.dl", source)).orElseThrow();
    return additions.stream().map(added -> digestOf(added, declared)).toList();
  }

  private static long digestOf(SchemaAddition added, Schema declared) {
    var out = new Out();
    for (SchemaAddition.Columns columns : added.relations()) {
      Relation relation = declared.find(columns.relation()).orElseThrow();
      out.text(relation.name()).flag(relation.kind() instanceof Relation.Stream);
      for (String name : columns.names()) {
        int at = relation.columnNames().indexOf(name);
        Column column = relation.columns().get(at);
        out.text(name).text(column.type().name()).text(column.role().name());
        out.list(
            declared.layout(relation).defaultOf(at).stream().toList(),
            (value, o) -> o.text(value.toString()));
      }
    }
    added
        .lateStreams()
        .forEach(name -> out.text(name).signed(declared.lateness().getOrDefault(name, 0L)));
    return UUID.nameUUIDFromBytes(out.toBytes()).getLeastSignificantBits();
  }

  public void write(Out out) {
    out.text(source).list(additions, SchemaChanges::write);
  }

  public static SchemaChanges read(In in) {
    return new SchemaChanges(in.text(), in.list(SchemaChanges::readAddition));
  }

  private static void write(SchemaAddition added, Out out) {
    boolean tagged = !added.lateStreams().isEmpty();
    var types = new ArrayList<>(added.types());
    if (tagged) {
      types.add(HAS_TAGGED_FIELDS);
    }
    out.list(types, (name, o) -> o.text(name));
    out.list(
        added.relations(),
        (one, o) -> o.text(one.relation()).list(one.names(), (name, p) -> p.text(name)));
    if (tagged) {
      new TaggedFields()
          .put(
              LATE_STREAMS_TAG,
              added.lateStreams(),
              (all, o) -> o.list(all, (name, p) -> p.text(name)))
          .write(out);
    }
  }

  private static SchemaAddition readAddition(In in) {
    var types = new ArrayList<>(in.list(In::text));
    List<SchemaAddition.Columns> relations =
        in.list(_ -> new SchemaAddition.Columns(in.text(), in.list(In::text)));
    TaggedFields fields =
        types.remove(HAS_TAGGED_FIELDS) ? TaggedFields.read(in) : new TaggedFields();
    return new SchemaAddition(
        List.copyOf(types),
        relations,
        fields.get(LATE_STREAMS_TAG, field -> field.list(In::text)).orElse(List.of()));
  }
}
