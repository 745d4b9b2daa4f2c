package dev.tallymark.server.http;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Type;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.server.Json;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What programs may read. */
final class SchemaJson {
  private SchemaJson() {}

  static ObjectNode of(
      Genesis genesis, Revisions revisions, OptionalLong allowance, Predicate<String> mayRead) {
    Schema schema = genesis.schema();
    ObjectNode json = Json.object().put("clock", allowance.isPresent() ? "wall" : "manual");
    allowance.ifPresent(millis -> json.put("close_allowance_ms", millis));
    json.put("revision", schema.revision());
    ArrayNode streams = json.putArray("streams");
    for (int stream = 0; stream < schema.streams().size(); stream++) {
      if (!schema.isReference(stream)) {
        streams.add(relation(schema.streams().get(stream), schema).put("late", isLate(stream)));
      }
    }
    ArrayNode references = json.putArray("references");
    schema.references().forEach(one -> references.add(relation(one, schema)));
    ArrayNode statics = json.putArray("statics");
    for (Relation one : schema.statics()) {
      ObjectNode table = relation(one, schema);
      if (mayRead.test(one.name())) {
        List<StaticTable> later = revisions.tablesOf(one.name());
        int founding = genesis.statics().getOrDefault(one.name(), List.of()).size();
        table.put("rows", later.isEmpty() ? founding : later.getLast().rows().count());
      }
      statics.add(table);
    }
    ObjectNode types = json.putObject("types");
    new TreeMap<>(schema.types()).forEach((name, type) -> types.put(name, word(type)));
    return json;
  }

  /** Each stream of a schema is followed by its companion. */
  static boolean isLate(int stream) {
    return stream % 2 == 1;
  }

  static ObjectNode relation(Relation relation) {
    return relation(relation, Schema.EMPTY);
  }

  /** With its columns in the order of the schema's text. */
  static ObjectNode relation(Relation relation, Schema schema) {
    ColumnLayout layout = schema.layout(relation);
    ObjectNode json = Json.object().put("name", relation.name());
    if (relation.kind() instanceof Relation.Stream stream) {
      stream.offsite().ifPresent(millis -> json.put("offsite_ms", millis));
    }
    if (schema.lateness().get(relation.name()) instanceof Long millis) {
      json.put("late_ms", millis);
    }
    ArrayNode columns = json.putArray("columns");
    for (int number : layout.written()) {
      if (!Reference.isDeclared(relation, number)) {
        continue;
      }
      Column column = relation.columns().get(number);
      ObjectNode one =
          columns
              .addObject()
              .put("name", column.name())
              .put("type", word(column.type()))
              .put("role", word(column.role()));
      if (relation.isReference()) {
        one.put("key", Reference.of(relation).key().contains(number));
      }
      layout.defaultOf(number).ifPresent(value -> one.set("default", value(column.type(), value)));
    }
    return json;
  }

  private static JsonNode value(Type type, Object value) {
    return Json.tree(
        switch (value) {
          case Long bits when type == Type.FLOAT -> Double.longBitsToDouble(bits);
          case Long bits when type == Type.UNSIGNED -> new BigInteger(Long.toUnsignedString(bits));
          default -> value;
        });
  }

  private static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
