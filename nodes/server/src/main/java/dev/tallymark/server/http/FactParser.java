package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.engine.Values;
import dev.tallymark.input.Field;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Out;
import java.math.BigInteger;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Turns one JSON object into one fact of a stream, or says what is wrong with it. It names columns
 * but never a value, nor Jackson's messages, which quote values: any of them may be private.
 */
final class FactParser {
  /** In UTF-8. A value is copied into every tuple, key and answer that it takes part in. */
  static final int MAX_SYMBOL_BYTES = 64 << 10;

  private static final String COUNTING = " (counting from 0) ";
  private static final String NOTHING_STORED = " Nothing was stored.";

  /** In a source's line for a reference: when its record was written, in milliseconds. */
  private static final String WRITTEN = "_written";

  private static final String MARK = Field.SALVAGED_FROM.name();
  private static final int MAX_NAME_CHARS = 64;

  private static final JsonFactory JSON = new JsonFactory();
  private static final Pattern NAME = Pattern.compile("\\w{1,64}");

  private final Relation stream;
  private final ColumnLayout layout;
  private final String depot;
  private final TimeRule times;
  private final @Nullable Reference reference;
  private final List<Column> columns;
  private final Map<String, Integer> positions = new HashMap<>();
  private final boolean[] seen;
  private final long[] numbers;
  private final String[] symbols;
  private final Out row = new Out();
  private int lineWithUnknownColumn = -1;
  private @Nullable String salvagedFrom;

  /** For a stream with no defaults, under a manual clock. */
  FactParser(Relation stream, String depot) {
    this(stream, Schema.EMPTY.layout(stream), depot, TimeRule.MILLISECONDS);
  }

  FactParser(Relation stream, ColumnLayout layout, String depot, TimeRule times) {
    this.times = times;
    this.layout = layout;
    this.stream = stream;
    this.depot = depot;
    columns = stream.columns();
    reference = stream.isReference() ? Reference.of(stream) : null;
    for (int column = 0; column < columns.size(); column++) {
      if (Reference.isDeclared(stream, column)
          || (reference != null && column == reference.deleted())) {
        positions.put(columns.get(column).name(), column);
      }
    }
    if (reference != null) {
      positions.putIfAbsent(WRITTEN, reference.request());
    }
    seen = new boolean[columns.size()];
    numbers = new long[columns.size()];
    symbols = new String[columns.size()];
  }

  /** The fact in the form of {@link Values}. {@code line} is only for the {@link Problem}. */
  byte[] parse(CharBuffer text, int line) {
    Arrays.fill(seen, false);
    salvagedFrom = null;
    try (JsonParser json =
        JSON.createParser(ObjectReadContext.empty(), text.array(), 0, text.limit())) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw malformed(line, "is not a JSON object");
      }
      for (String name = json.nextName(); name != null; name = json.nextName()) {
        if (reference == null && name.equals(MARK) && !positions.containsKey(MARK)) {
          salvagedFrom = depotName(json, line);
        } else {
          read(json, position(name, line), line);
        }
      }
      if (json.nextToken() != null) {
        throw malformed(line, "has more than one JSON value");
      }
    } catch (JacksonException _) {
      throw malformed(line, "is not valid JSON");
    }
    return encode(line);
  }

  /** The depot in whose backup the last fact was found, if its line says so. */
  @Nullable String salvagedFrom() {
    return salvagedFrom;
  }

  private static String depotName(JsonParser json, int line) {
    if (json.nextToken() != JsonToken.VALUE_STRING || json.getStringLength() > MAX_NAME_CHARS) {
      throw malformed(
          line, "has the wrong kind of value for `" + MARK + "`, which takes a depot's name");
    }
    return json.getString();
  }

  /** Whether it has just refused this line, which a later revision of the schema might allow. */
  boolean metUnknownColumnIn(int line) {
    return lineWithUnknownColumn == line;
  }

  static Problem malformed(int line, String what) {
    return refused(400, line, what);
  }

  private static Problem refused(int status, int line, String what) {
    return new Problem(status, "Line " + line + COUNTING + what + "." + NOTHING_STORED)
        .with("line", line);
  }

  /** What a refusal says of its line, as a sentence with no number. */
  static String reasonOf(Problem refusal) {
    String detail = refusal.body().path("detail").asString();
    return "It "
        + detail.substring(
            detail.indexOf(COUNTING) + COUNTING.length(),
            detail.length() - NOTHING_STORED.length());
  }

  private int position(String name, int line) {
    Integer position = positions.get(name);
    if (position == null) {
      String known =
          columns.stream()
              .map(Column::name)
              .filter(positions::containsKey)
              .collect(Collectors.joining(", "));
      String which = NAME.matcher(name).matches() ? " `" + name + "`" : "";
      lineWithUnknownColumn = line;
      throw malformed(
          line, "has an unknown column" + which + "; `" + stream.name() + "` has " + known);
    }
    if (seen[position]) {
      throw malformed(line, "has the column `" + name + "` twice");
    }
    seen[position] = true;
    return position;
  }

  private void read(JsonParser json, int position, int line) {
    Column column = columns.get(position);
    JsonToken token = json.nextToken();
    if (reference != null && position == reference.deleted()) {
      if (!token.isBoolean()) {
        throw malformed(
            line, "has the wrong kind of value for `_deleted`, which takes true or false");
      }
      numbers[position] = token == JsonToken.VALUE_TRUE ? 1 : 0;
      return;
    }
    if (column.type() == Type.SYMBOL) {
      if (token != JsonToken.VALUE_STRING || hasLoneSurrogate(json.getString())) {
        throw illTyped(column, line);
      }
      symbols[position] = json.getString();
      return;
    }
    OptionalLong number =
        column.type() == Type.TIME
            ? time(json, token, column, line)
            : number(json, token, column.type());
    if (number.isEmpty()) {
      throw illTyped(column, line);
    }
    if (column.role() == Column.Role.CLOCK && !Times.isClock(number.getAsLong())) {
      throw malformed(line, "has its clock `" + column.name() + "` more than 2^53 ms from 1970");
    }
    numbers[position] = number.getAsLong();
  }

  private OptionalLong time(JsonParser json, JsonToken token, Column column, int line) {
    if (token != JsonToken.VALUE_STRING && !token.isNumeric()) {
      return OptionalLong.empty();
    }
    try {
      return times.read(json.getString(), column.role() == Column.Role.CLOCK);
    } catch (TimeRule.Doubtful e) {
      throw malformed(line, "has %s. %s".formatted(e.in(column.name()), Times.ADVICE));
    }
  }

  private static OptionalLong number(JsonParser json, JsonToken token, Type type) {
    if (type == Type.FLOAT && token.isNumeric() && Double.isFinite(json.getDoubleValue())) {
      return OptionalLong.of(Values.bits(json.getDoubleValue()));
    }
    if (type == Type.FLOAT || token != JsonToken.VALUE_NUMBER_INT) {
      return OptionalLong.empty();
    }
    if (type == Type.UNSIGNED) {
      BigInteger value = json.getBigIntegerValue();
      boolean fits = value.signum() >= 0 && value.bitLength() <= Long.SIZE;
      return fits ? OptionalLong.of(value.longValue()) : OptionalLong.empty();
    }
    return json.getNumberType() == JsonParser.NumberType.BIG_INTEGER
        ? OptionalLong.empty()
        : OptionalLong.of(json.getLongValue());
  }

  // An escape can spell half a character, which UTF-8 would turn into "?" and so merge two facts.
  private static boolean hasLoneSurrogate(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
        return true;
      }
    }
    return false;
  }

  private static Problem illTyped(Column column, int line) {
    String wanted =
        switch (column.type()) {
          case SYMBOL -> "a string of whole Unicode characters";
          case NUMBER -> "an integer of at most 64 bits";
          case UNSIGNED -> "an integer from 0 to 2^64 - 1";
          case FLOAT -> "a finite number";
          case TIME -> Times.FORMS;
        };
    return malformed(
        line, "has the wrong kind of value for `" + column.name() + "`, which takes " + wanted);
  }

  private byte[] utf8(int position, int line) {
    byte[] symbol = symbols[position].getBytes(UTF_8);
    if (symbol.length > MAX_SYMBOL_BYTES) {
      throw malformed(
          line,
          "has more than %d bytes in `%s`"
              .formatted(MAX_SYMBOL_BYTES, columns.get(position).name()));
    }
    return symbol;
  }

  /**
   * The office stamps a line with no clock, and a deletion keeps none of the values that it has.
   */
  private Optional<Object> impliedIn(Reference of, int column) {
    if (column == of.clock() && !seen[column]) {
      return Optional.of(ReferenceRow.UNSTAMPED);
    }
    boolean isDeletion = seen[of.deleted()] && numbers[of.deleted()] != 0;
    return isDeletion && of.isValue(column) ? Optional.of(of.blank(column)) : Optional.empty();
  }

  private byte[] encode(int line) {
    row.clear();
    for (int i = 0; i < columns.size(); i++) {
      if (reference != null && impliedIn(reference, i).orElse(null) instanceof Object implied) {
        row.raw(Values.encode(List.of(implied)));
      } else if (!seen[i]) {
        String name = columns.get(i).name();
        Object value =
            layout
                .defaultOf(i)
                .orElseThrow(() -> malformed(line, "lacks the column `" + name + "`"));
        row.raw(Values.encode(List.of(value)));
      } else if (columns.get(i).type() == Type.SYMBOL) {
        Values.writeSymbol(row, utf8(i, line));
      } else {
        Values.writeNumber(row, numbers[i]);
      }
    }
    if (reference == null && !depot.equals(symbols[stream.indexOf(Column.Role.OWNER)])) {
      throw refused(403, line, "is another depot's fact, and this is " + depot);
    }
    return row.toBytes();
  }
}
