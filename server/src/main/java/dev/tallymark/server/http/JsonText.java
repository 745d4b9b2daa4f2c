package dev.tallymark.server.http;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import java.io.StringWriter;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Gathers many JSON values, and the text between them, for one write. */
final class JsonText {
  private static final JsonFactory JSON = JsonFactory.builder().rootValueSeparator("").build();

  private final StringWriter text = new StringWriter();
  private final JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), text);

  JsonGenerator json() {
    return json;
  }

  JsonText raw(String between) {
    json.writeRaw(between);
    return this;
  }

  /** A tuple as an object, by column name. */
  JsonText row(Relation relation, byte[] values) {
    List<Object> decoded = Values.decode(values);
    json.writeStartObject();
    for (int i = 0; i < decoded.size(); i++) {
      Column column = relation.columns().get(i);
      json.writeName(column.name());
      if (decoded.get(i) instanceof Long bits) {
        number(column.type(), bits);
      } else {
        json.writeString((String) decoded.get(i));
      }
    }
    json.writeEndObject();
    return this;
  }

  private void number(Type type, long bits) {
    switch (type) {
      // JSON has no NaN or infinity, so those come as strings.
      case FLOAT -> json.writeNumber(Double.longBitsToDouble(bits));
      case UNSIGNED -> json.writeNumber(Long.toUnsignedString(bits));
      case NUMBER, TIME, SYMBOL -> json.writeNumber(bits);
    }
  }

  String finish() {
    json.close();
    return text.toString();
  }
}
