package dev.tallymark.input;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Reads the value of a broker's record, which holds one fact as JSON. */
public final class JsonRecord {
  /** A schema registry's serializer writes a zero and the four bytes of the schema's id first. */
  private static final int REGISTRY_PREFIX_BYTES = 5;

  private JsonRecord() {}

  /** The text, without a schema registry's framing or a byte order mark. It is not parsed. */
  public static String text(byte[] value) throws BadInput {
    int from = value.length > REGISTRY_PREFIX_BYTES && value[0] == 0 ? REGISTRY_PREFIX_BYTES : 0;
    String text;
    try {
      var bytes = ByteBuffer.wrap(value, from, value.length - from);
      text = StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException _) {
      throw from > 0 ? framedButNotJson() : new BadInput(1, "is not valid UTF-8");
    }
    text = text.startsWith("\uFEFF") ? text.substring(1) : text;
    if (from > 0 && !text.stripLeading().startsWith("{")) {
      throw framedButNotJson();
    }
    return text;
  }

  /**
   * The fact, checked as {@code ingest} checks one. {@link Fields#json} makes a line of it.
   *
   * @throws BadInput if it is not one fact of that stream
   */
  public static Row read(byte[] value, Fields fields, TimeRule times) throws IOException {
    var rows =
        new JsonRows(
            new RowText(new BufferedReader(new StringReader(text(value)), 1)),
            fields,
            new ValueParser(ValueParser.Target.FACT, times));
    Row row = rows.next();
    if (row == null || rows.next() != null) {
      throw new BadInput(1, "is not one JSON object");
    }
    return row;
  }

  private static BadInput framedButNotJson() {
    return new BadInput(
        1, "has a schema registry's framing, but no JSON in it. Avro and Protobuf are not read");
  }
}
