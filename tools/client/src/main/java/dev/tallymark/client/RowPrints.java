package dev.tallymark.client;

import dev.tallymark.client.ReferenceClient.BadRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a snapshot has for each key, in 16 bytes: a hash of the key, and one of its values. Both are
 * salted anew each time, so no two rows are always taken for each other.
 */
final class RowPrints {
  // The two lowest bits of a row's hash say how it compares with the office's row.
  private static final long NEW = 0;
  private static final long CHANGED = 1;
  private static final long SAME = 2;
  private static final long SEEN_AGAIN = 3;
  private static final long STATE = 3;

  private final List<JsonNode> keyColumns = new ArrayList<>();
  private final List<JsonNode> valueColumns = new ArrayList<>();
  private final Set<String> names = new HashSet<>();
  private final byte[] salt = UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8);
  private final MessageDigest digest;
  private final long[] byState = new long[3];

  /** Open addressing: a key's hash, which is never 0, and then its row's. */
  private long[] slots = new long[1 << 10];

  private int size;

  /** {@code columns} are as the schema lists them. */
  RowPrints(JsonNode columns) {
    for (JsonNode column : columns) {
      if (!column.path("role").asString().equals("clock")) {
        (column.path("key").asBoolean() ? keyColumns : valueColumns).add(column);
        names.add(column.path("name").asString());
      }
    }
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** Takes a row of the snapshot. It may come twice, but its key may not have another. */
  void add(String line) {
    JsonNode row = parse(line);
    for (String name : row.propertyNames()) {
      if (!names.contains(name)) {
        throw new BadRow("has `" + name + "`, which is no key and no value of the reference");
      }
    }
    if (4L * size >= 3L * slots.length / 2) {
      grow();
    }
    long key = keyOf(row);
    int slot = slotOf(key);
    if (slots[slot] == 0) {
      size++;
      slots[slot] = key;
      slots[slot + 1] = valuesOf(row) | NEW;
    } else if (slots[slot + 1] != valuesOf(row)) {
      throw new BadRow("has the key of an earlier row, and other values");
    }
  }

  /** Takes a row of the office. If the snapshot lacks its key, gives the line that deletes it. */
  Optional<String> compare(String line) {
    JsonNode row = parse(line);
    int slot = slotOf(keyOf(row));
    if (slots[slot] != 0) {
      slots[slot + 1] |= slots[slot + 1] == valuesOf(row) ? SAME : CHANGED;
      return Optional.empty();
    }
    ObjectNode deletion = JsonMapper.shared().createObjectNode();
    keyColumns.stream()
        .map(column -> column.path("name").asString())
        .forEach(name -> deletion.set(name, row.path(name)));
    return Optional.of(deletion.put("_deleted", true).toString());
  }

  /** Takes a row of the snapshot again, and says whether it has to be sent. */
  boolean takeIfDifferent(String line) throws IOException {
    JsonNode row = parse(line);
    int slot = slotOf(keyOf(row));
    long state = slots[slot + 1] & STATE;
    if (slots[slot] == 0 || slots[slot + 1] - state != valuesOf(row)) {
      throw changedMeanwhile();
    }
    slots[slot + 1] |= SEEN_AGAIN;
    if (state != SEEN_AGAIN) {
      byState[(int) state]++;
    }
    return state == NEW || state == CHANGED;
  }

  ReferenceClient.Difference finish(long deleted) throws IOException {
    if (Arrays.stream(byState).sum() != size) {
      throw changedMeanwhile();
    }
    return new ReferenceClient.Difference(
        byState[(int) NEW], byState[(int) CHANGED], deleted, byState[(int) SAME]);
  }

  private static IOException changedMeanwhile() {
    return new IOException("the snapshot changed while it was being sent. Send it again");
  }

  private static JsonNode parse(String line) {
    try {
      if (JsonMapper.shared().readTree(line) instanceof ObjectNode row) {
        return row;
      }
    } catch (JacksonException _) {
      // Its message would quote a value.
    }
    throw new BadRow("is not a JSON object");
  }

  private long keyOf(JsonNode row) {
    return hash(row, keyColumns) | 1;
  }

  private long valuesOf(JsonNode row) {
    return hash(row, valueColumns) & ~STATE;
  }

  private long hash(JsonNode row, List<JsonNode> columns) {
    digest.update(salt);
    for (JsonNode column : columns) {
      String name = column.path("name").asString();
      JsonNode value = row.has(name) ? row.path(name) : column.path("default");
      if (value.isMissingNode()) {
        throw new BadRow("lacks the column `" + name + "`");
      }
      byte[] text =
          spelled(value, name, column.path("type").asString()).getBytes(StandardCharsets.UTF_8);
      digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(text.length).array());
      digest.update(text);
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  /** One text for all the ways to write a value. */
  private static String spelled(JsonNode value, String name, String type) {
    try {
      return switch (type) {
        case "symbol" -> value.stringValue();
        case "float" -> Double.toString(value.doubleValue() + 0.0);
        case "time" ->
            value.isString()
                ? Long.toString(
                    OffsetDateTime.parse(value.stringValue()).toInstant().toEpochMilli())
                : value.bigIntegerValue().toString();
        default -> value.bigIntegerValue().toString();
      };
    } catch (JacksonException | DateTimeException _) {
      throw new BadRow("has no " + type + " in `" + name + "`");
    }
  }

  private int slotOf(long key) {
    int slot = (int) (key >>> 8) & (slots.length - 2);
    while (slots[slot] != 0 && slots[slot] != key) {
      slot = (slot + 2) & (slots.length - 1);
    }
    return slot;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (int at = 0; at < old.length; at += 2) {
      if (old[at] != 0) {
        System.arraycopy(old, at, slots, slotOf(old[at]), 2);
      }
    }
  }
}
