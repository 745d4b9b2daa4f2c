package dev.tallymark.client;

import dev.tallymark.client.ReferenceClient.BadRow;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Hashes the key and the values of a reference's rows, alike for all the ways to write them. It is
 * salted anew each time, so no two rows are always taken for each other.
 */
final class RowHasher {
  record Hashes(long key, long values) {}

  private record Column(String name, String type, boolean isKey, JsonNode fallback, long salt) {}

  private static final BigDecimal TWO_TO_THE_64 = BigDecimal.TWO.pow(Long.SIZE);

  /** An exponent could otherwise ask for a division by a number with a billion digits. */
  private static final int MOST_DECIMALS = 1_000;

  private final List<Column> columns = new ArrayList<>();
  private final Map<String, Integer> numbers = new HashMap<>();
  private final long[] hashes;
  private final boolean[] isGiven;

  /** {@code listed} are as the schema lists them. */
  RowHasher(JsonNode listed) {
    var random = new SecureRandom();
    for (JsonNode column : listed) {
      if (!column.path("role").asString().equals("clock")) {
        numbers.put(column.path("name").asString(), columns.size());
        columns.add(
            new Column(
                column.path("name").asString(),
                column.path("type").asString(),
                column.path("key").asBoolean(),
                column.path("default"),
                random.nextLong()));
      }
    }
    hashes = new long[columns.size()];
    isGiven = new boolean[columns.size()];
  }

  Hashes ofSnapshot(String line) {
    return of(line, true);
  }

  /** Such a row has its clock too, and perhaps columns that were added meanwhile. */
  Hashes ofOffice(String line) {
    return of(line, false);
  }

  String deletionOf(String line) {
    JsonNode row = JsonMapper.shared().readTree(line);
    ObjectNode deletion = JsonMapper.shared().createObjectNode();
    columns.stream()
        .filter(Column::isKey)
        .forEach(key -> deletion.set(key.name, row.path(key.name)));
    return deletion.put("_deleted", true).toString();
  }

  private Hashes of(String line, boolean hasNoOthers) {
    Arrays.fill(isGiven, false);
    try (JsonParser json = JsonMapper.shared().createParser(line)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw notAnObject();
      }
      for (String name = json.nextName(); name != null; name = json.nextName()) {
        json.nextToken();
        if (numbers.get(name) instanceof Integer number) {
          hashes[number] = hash(json, columns.get(number));
          isGiven[number] = true;
        } else if (hasNoOthers) {
          throw new BadRow("has `" + name + "`, which is no key and no value of the reference");
        }
      }
      if (json.nextToken() != null) {
        throw notAnObject();
      }
    } catch (JacksonException _) {
      // Its message would quote a value.
      throw notAnObject();
    }
    long key = 0;
    long values = 0;
    for (int number = 0; number < hashes.length; number++) {
      Column column = columns.get(number);
      long hash = isGiven[number] ? hashes[number] : hashOfDefault(column);
      key += column.isKey ? hash : 0;
      values += column.isKey ? 0 : hash;
    }
    return new Hashes(key, values);
  }

  private static BadRow notAnObject() {
    return new BadRow("is not a JSON object");
  }

  private static long hashOfDefault(Column column) {
    if (column.fallback.isMissingNode()) {
      throw new BadRow("lacks the column `" + column.name + "`");
    }
    try (JsonParser json = JsonMapper.shared().treeAsTokens(column.fallback)) {
      json.nextToken();
      return hash(json, column);
    }
  }

  private static long hash(JsonParser json, Column column) {
    JsonToken token = json.currentToken();
    if (column.type.equals("symbol") && token == JsonToken.VALUE_STRING) {
      String text = json.getString();
      long hash = mix(column.salt + text.length());
      for (int at = 0; at < text.length(); at++) {
        hash = mix(hash + text.charAt(at));
      }
      return hash;
    }
    try {
      return mix(column.salt + bitsOf(json, column));
    } catch (JacksonException | DateTimeException | ArithmeticException _) {
      throw wrongType(column);
    }
  }

  private static long bitsOf(JsonParser json, Column column) {
    JsonToken token = json.currentToken();
    if (column.type.equals("time") && token == JsonToken.VALUE_STRING) {
      return OffsetDateTime.parse(json.getString()).toInstant().toEpochMilli();
    } else if (column.type.equals("symbol") || !token.isNumeric()) {
      throw wrongType(column);
    } else if (column.type.equals("float")) {
      return Double.doubleToLongBits(json.getDoubleValue() + 0.0);
    }
    return token == JsonToken.VALUE_NUMBER_INT
            && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER
        ? json.getLongValue()
        : wholeNumber(json.getDecimalValue(), column);
  }

  private static long wholeNumber(BigDecimal number, Column column) {
    if (number.abs().compareTo(TWO_TO_THE_64) >= 0 || number.scale() > MOST_DECIMALS) {
      throw wrongType(column);
    }
    BigInteger whole = number.toBigIntegerExact();
    return column.type.equals("unsigned") ? whole.longValue() : whole.longValueExact();
  }

  private static BadRow wrongType(Column column) {
    return new BadRow("has no " + column.type + " in `" + column.name + "`");
  }

  /** The finalizer of SplitMix64, in which each bit changes half of the result's. */
  private static long mix(long bits) {
    long mixed = (bits ^ bits >>> 30) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ mixed >>> 27) * 0x94d049bb133111ebL;
    return mixed ^ mixed >>> 31;
  }
}
