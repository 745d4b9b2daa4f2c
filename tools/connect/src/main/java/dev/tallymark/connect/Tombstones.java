package dev.tallymark.connect;

import dev.tallymark.input.BadInput;
import dev.tallymark.input.Field;
import dev.tallymark.input.Fields;
import dev.tallymark.input.JsonRecord;
import dev.tallymark.input.TimeRule;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads the key of a record with no value, which deletes it from a reference. Nearly any text could
 * be a symbol, so the topic's rows have to show that its records' keys are the reference's.
 */
final class Tombstones {
  private static final String OTHER_KEYS = "other-keys";
  private static final Pattern OBJECT = Pattern.compile("\\s*\\{\\s*[\"}]");

  /** As Kafka Connect's string converter writes the key of a table. */
  private static final Pattern STRUCT = Pattern.compile("Struct\\{(\\w+)=([^=]*)}");

  private final List<Field> key;
  private final Fields fields;
  private final TimeRule times;
  private final SourceNotes notes;

  /** {@code columns} are the reference's, as the schema lists them. */
  Tombstones(JsonNode columns, List<String> ignored, TimeRule times, SourceNotes notes) {
    List<Field> all = Field.listOf(columns);
    key =
        IntStream.range(0, all.size())
            .filter(column -> columns.path(column).path("key").asBoolean(false))
            .mapToObj(all::get)
            .toList();
    fields = new Fields(key, ignored, List::of);
    this.times = times;
    this.notes = notes;
  }

  /** Takes note of whether a record's key is that of its row, which is given as a line. */
  void learnFrom(ConsumerRecord<byte[], byte[]> record, String row)
      throws IOException, InterruptedException {
    boolean isSame;
    try {
      JsonNode whole = JsonMapper.shared().readTree(row);
      JsonNode own = JsonMapper.shared().readTree(keyIn(record.key()));
      isSame =
          key.stream()
              .allMatch(column -> own.path(column.name()).equals(whole.path(column.name())));
    } catch (BadInput _) {
      isSame = false;
    }
    notes.set(record.topic(), OTHER_KEYS, isSame ? "" : "true");
  }

  /** A line with just the key's columns. */
  String keyOf(ConsumerRecord<byte[], byte[]> tombstone) throws IOException, InterruptedException {
    String line = keyIn(tombstone.key());
    if (!notes.get(tombstone.topic(), OTHER_KEYS).isEmpty()) {
      throw new BadInput(
          1,
          "may delete the wrong key, since the topic's last row was in a record with another key than its own. Write a record's key as a JSON object of the key's columns, or as the value of its only one");
    }
    return line;
  }

  private String keyIn(byte @Nullable [] recordKey) throws IOException {
    if (recordKey == null) {
      throw new BadInput(1, "is a tombstone with no key");
    }
    String text = JsonRecord.text(recordKey);
    String object = OBJECT.matcher(text).lookingAt() || key.size() > 1 ? text : ofOneValue(text);
    return fields.json(JsonRecord.read(object.getBytes(StandardCharsets.UTF_8), fields, times));
  }

  /** Kafka Connect's JSON converter puts a string in quotes, and its string converter does not. */
  private String ofOneValue(String text) throws BadInput {
    Matcher struct = STRUCT.matcher(text);
    if (struct.matches()) {
      return objectOf(struct.group(1), struct.group(2), false);
    }
    if (text.startsWith("Struct{") || text.chars().anyMatch(Character::isISOControl)) {
      throw new BadInput(1, "has a key that is neither a JSON object nor one value as text");
    }
    return objectOf(
        key.getFirst().name(),
        text,
        text.length() > 1 && text.startsWith("\"") && text.endsWith("\""));
  }

  private String objectOf(String name, String value, boolean isQuoted) {
    boolean isJson =
        isQuoted || (key.getFirst().type() != Field.Type.SYMBOL && value.matches("-?\\d+"));
    return "{\"%s\":%s}"
        .formatted(name, isJson ? value : JsonMapper.shared().writeValueAsString(value));
  }
}
