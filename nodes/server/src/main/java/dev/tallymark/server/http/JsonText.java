package dev.tallymark.server.http;

import dev.tallymark.engine.Values;
import dev.tallymark.input.Field;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import dev.tallymark.server.Json;
import io.vertx.core.buffer.Buffer;
import java.io.StringWriter;
import java.io.Writer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;

/** Gathers many JSON values, and the text between them, for one write. */
final class JsonText {
  private static final int BYTES_A_MEMBER = 4;
  private static final JsonFactory JSON = JsonFactory.builder().rootValueSeparator("").build();

  private final Writer text;
  private final JsonGenerator json;

  JsonText() {
    this(new StringWriter());
  }

  JsonText(Writer text) {
    this.text = text;
    json = JSON.createGenerator(ObjectWriteContext.empty(), text);
  }

  static Buffer bytesOf(Consumer<JsonText> content) {
    var text = new JsonText();
    content.accept(text);
    return Buffer.buffer(text.finish());
  }

  /** What the names of a relation and its columns add to each of its rows. */
  static long nameBytes(Relation relation) {
    long bytes = relation.name().length();
    for (Column column : relation.columns()) {
      bytes += column.name().length() + BYTES_A_MEMBER;
    }
    return bytes;
  }

  JsonGenerator json() {
    return json;
  }

  JsonText raw(String between) {
    json.writeRaw(between);
    return this;
  }

  /** A tuple as an object, by column name. */
  JsonText row(Relation relation, byte[] values) {
    return row(relation, values, _ -> true, false);
  }

  /** The same as a line that a site takes, so a time that it would doubt names its unit. */
  JsonText line(Relation relation, byte[] values, Predicate<Column> isShown) {
    return row(relation, values, isShown, true).raw("\n");
  }

  /** The same, for a fact that another depot had. */
  JsonText salvagedLine(Relation relation, byte[] values, String from) {
    json.writeStartObject();
    columns(relation, values, _ -> true, true);
    json.writeStringProperty(Field.SALVAGED_FROM.name(), from).writeEndObject();
    return raw("\n");
  }

  private JsonText row(
      Relation relation, byte[] values, Predicate<Column> isShown, boolean namesUnits) {
    json.writeStartObject();
    columns(relation, values, isShown, namesUnits);
    json.writeEndObject();
    return this;
  }

  private void columns(
      Relation relation, byte[] values, Predicate<Column> isShown, boolean namesUnits) {
    List<Object> decoded = Values.decode(values);
    for (int i = 0; i < decoded.size(); i++) {
      Column column = relation.columns().get(i);
      if (!isShown.test(column)
          || (relation.isReference() && !showsColumn(Reference.of(relation), decoded, i))) {
        continue;
      }
      json.writeName(column.name());
      if (!(decoded.get(i) instanceof Long bits)) {
        json.writeString((String) decoded.get(i));
      } else if (namesUnits
          && column.type() == Type.TIME
          && !TimeRule.UNKNOWN.keeps(bits, column.role() == Column.Role.CLOCK)) {
        json.writeString(bits + TimeRule.MILLISECONDS.unit());
      } else {
        number(column.type(), bits);
      }
    }
    if (relation.isReference() && isDeletion(Reference.of(relation), decoded)) {
      json.writeBooleanProperty(Reference.DELETED, true);
    }
  }

  /** A reference's row is shown as the line that would store it. */
  private static boolean showsColumn(Reference reference, List<Object> row, int column) {
    return Reference.isDeclared(reference.relation(), column)
        && !(reference.isValue(column) && isDeletion(reference, row));
  }

  private static boolean isDeletion(Reference reference, List<Object> row) {
    return !row.get(reference.deleted()).equals(0L);
  }

  private void number(Type type, long bits) {
    switch (type) {
      // JSON has no NaN or infinity, so those come as strings.
      case FLOAT -> json.writeNumber(Double.longBitsToDouble(bits));
      case UNSIGNED -> json.writeNumber(Long.toUnsignedString(bits));
      case NUMBER, TIME, SYMBOL -> json.writeNumber(bits);
    }
  }

  /** Writes a tree without making one string of it. */
  JsonText tree(JsonNode tree) {
    Json.MAPPER.writer().without(StreamWriteFeature.AUTO_CLOSE_TARGET).writeValue(flushed(), tree);
    return this;
  }

  private Writer flushed() {
    json.flush();
    return text;
  }

  void close() {
    json.close();
  }

  /** Only if it was made with no writer. */
  String finish() {
    json.close();
    return text.toString();
  }
}
