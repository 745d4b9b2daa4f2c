package dev.tallymark.input;

import java.io.IOException;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.json.JsonFactory;

/** Rows as JSON objects, one after another or in an array. */
final class JsonRows implements RowReader {
  private static final JsonFactory JSON = new JsonFactory();
  private static final Pattern OBJECT =
      Pattern.compile("\\s*+(?:\\[?\\s*+\\{\\s*+\"[^\"]*+\"\\s*+:|\\[\\s*+]\\s*+\\z)");

  private final RowText text;
  private final Fields fields;
  private final ValueParser values;
  private final JsonParser json;

  JsonRows(RowText text, Fields fields, ValueParser values) {
    this.text = text;
    this.fields = fields;
    this.values = values;
    json = JSON.createParser(ObjectReadContext.empty(), text);
  }

  /** Or is an empty array. A bracket alone does not tell, since a symbol may begin with one. */
  static boolean beginsWithAnObject(String opening) {
    return OBJECT.matcher(opening).lookingAt();
  }

  @Override
  public @Nullable Row next() throws IOException {
    long line = 0;
    try {
      JsonToken token = json.nextToken();
      while (token == JsonToken.END_ARRAY
          || (token == JsonToken.START_ARRAY && json.streamReadContext().getParent().inRoot())) {
        token = json.nextToken();
      }
      if (token == null) {
        return null;
      }
      line = json.currentTokenLocation().getLineNr();
      text.beginRow(line);
      if (token != JsonToken.START_OBJECT) {
        throw new BadInput(line, "is not a JSON object");
      }
      return members(line);
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (JacksonException _) {
      // Jackson's own message quotes the text.
      throw new BadInput(line > 0 ? line : json.currentLocation().getLineNr(), "is not valid JSON");
    }
  }

  private Row members(long line) throws IOException {
    @Nullable Object[] row = new Object[fields.size()];
    for (String name = json.nextName(); name != null; name = json.nextName()) {
      int position = fields.require(name, line);
      JsonToken token = json.nextToken();
      if (position == Fields.IGNORED) {
        json.skipChildren();
        continue;
      }
      row = position < row.length ? row : Arrays.copyOf(row, fields.size());
      if (row[position] != null) {
        throw new BadInput(line, "has the column `" + fields.get(position).name() + "` twice");
      }
      row[position] = value(token, fields.get(position), line);
    }
    var read = new Row(line, row);
    for (int i = 0; i < fields.size(); i++) {
      if (read.value(i) == null && !fields.get(i).hasDefault()) {
        throw new BadInput(line, "lacks the column `" + fields.get(i).name() + "`");
      }
    }
    return read;
  }

  private Object value(JsonToken token, Field field, long line) throws BadInput {
    if (token == JsonToken.VALUE_STRING) {
      return values.ofText(json.getString(), field, line);
    }
    if (token.isNumeric() && field.type() != Field.Type.SYMBOL) {
      return values.ofJsonNumber(json.getString(), field, line);
    }
    throw ValueParser.wrongKind(
        token == JsonToken.VALUE_NULL ? "null" : "the wrong kind of value", field, line);
  }
}
