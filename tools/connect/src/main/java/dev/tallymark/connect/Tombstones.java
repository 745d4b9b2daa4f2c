package dev.tallymark.connect;

import dev.tallymark.input.BadInput;
import dev.tallymark.input.Field;
import dev.tallymark.input.Fields;
import dev.tallymark.input.JsonRecord;
import dev.tallymark.input.TimeRule;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Turns the key of a record with no value into the line that deletes it from a reference. */
final class Tombstones {
  private final List<Field> key;
  private final Fields fields;
  private final TimeRule times;

  /** {@code columns} are the reference's, as the schema lists them. */
  Tombstones(JsonNode columns, List<String> ignored, TimeRule times) {
    List<Field> all = Field.listOf(columns);
    key =
        IntStream.range(0, all.size())
            .filter(column -> columns.path(column).path("key").asBoolean(false))
            .mapToObj(all::get)
            .toList();
    fields = new Fields(key, ignored, List::of);
    this.times = times;
  }

  /** The record's key is a JSON object of the key's columns, or the value of its only one. */
  String deletionOf(byte @Nullable [] recordKey) throws IOException {
    if (recordKey == null) {
      throw new BadInput(1, "is a tombstone with no key");
    }
    String text = JsonRecord.text(recordKey);
    String object = text.stripLeading().startsWith("{") || key.size() > 1 ? text : ofOneValue(text);
    String line =
        fields.json(JsonRecord.read(object.getBytes(StandardCharsets.UTF_8), fields, times));
    return line.substring(0, line.length() - 1) + ",\"_deleted\":true}";
  }

  /** Kafka Connect's JSON converter puts a string in quotes, and its string converter does not. */
  private String ofOneValue(String text) {
    boolean isQuoted = text.length() > 1 && text.startsWith("\"") && text.endsWith("\"");
    boolean isJson =
        isQuoted || (key.getFirst().type() != Field.Type.SYMBOL && text.matches("-?\\d+"));
    return "{\"%s\":%s}"
        .formatted(
            key.getFirst().name(), isJson ? text : JsonMapper.shared().writeValueAsString(text));
  }
}
