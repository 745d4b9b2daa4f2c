package dev.tallymark.input;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Matches the names in a file to the columns of a relation. A name is dropped only if the user has
 * said so, and then always. So one file gives the same facts before and after a column is added.
 */
public final class Fields {
  /** Asked when a name is unknown, since the schema may have gained it a moment ago. */
  @FunctionalInterface
  public interface Newest {
    List<Field> get() throws IOException;
  }

  static final int IGNORED = -1;
  static final int UNKNOWN = -2;

  private static final Pattern FIT_TO_SHOW = Pattern.compile("[^\\p{C}`]{1,64}");

  private final List<Field> fields = new ArrayList<>();
  private final Map<String, Integer> positions = new HashMap<>();
  private final Set<String> ignored = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, Field> onlyIfNamed = new HashMap<>();
  private final Newest newest;
  private final String adviceOnUnknown;

  /** Of a stream. {@code ignored} has the names that {@code --ignore-column} gave. */
  public Fields(List<Field> known, Collection<String> ignored, Newest newest) {
    this(known, ignored, newest, "Add it to the schema, or leave it out with --ignore-column");
  }

  /** Where no column can be ignored. */
  public Fields(List<Field> known) {
    this(known, List.of(), () -> known, "Add it to the schema, or take it out");
  }

  private Fields(List<Field> known, Collection<String> ignored, Newest newest, String advice) {
    ignored.forEach(name -> this.ignored.add(name.strip()));
    this.newest = newest;
    adviceOnUnknown = advice;
    learn(known);
  }

  /** Also takes a field that is no column, once a row names it. */
  public Fields alsoTaking(Field field) {
    onlyIfNamed.put(field.name(), field);
    return this;
  }

  /** The row as one line for {@code POST /v1/facts}. */
  public String json(Row row) {
    var json = new StringBuilder(160).append('{');
    for (int i = 0; i < fields.size(); i++) {
      Object value = row.value(i);
      if (value == null) {
        continue;
      }
      json.append(json.length() == 1 ? "\"" : ",\"").append(get(i).name()).append("\":");
      if (value instanceof String symbol) {
        JsonStringEncoder.getInstance().quoteAsString(symbol, json.append('"'));
        json.append('"');
      } else if (!(value instanceof Long whole)) {
        json.append(value);
      } else if (get(i).type() == Field.Type.UNSIGNED) {
        json.append(Long.toUnsignedString(whole));
      } else {
        json.append(whole.longValue());
      }
    }
    return json.append('}').toString();
  }

  int size() {
    return fields.size();
  }

  Field get(int position) {
    return fields.get(position);
  }

  /** A column's position, {@link #IGNORED} or {@link #UNKNOWN}. Case counts only if it must. */
  int find(String name) {
    Integer exact = positions.get(name);
    if (exact != null) {
      return exact;
    }
    String bare = name.strip();
    if (ignored.contains(bare)) {
      return IGNORED;
    }
    int[] alike =
        IntStream.range(0, size()).filter(i -> get(i).name().equalsIgnoreCase(bare)).toArray();
    return alike.length == 1 ? alike[0] : UNKNOWN;
  }

  /** As {@link #find}, but refuses a name that even the newest schema lacks. */
  int require(String name, long line) throws IOException {
    int position = find(name);
    if (position == UNKNOWN) {
      TextInput.requireUnicode(name, line);
      learn(onlyIfNamed.get(name) instanceof Field extra ? List.of(extra) : newest.get());
      position = find(name);
    }
    if (position == UNKNOWN) {
      String shown = FIT_TO_SHOW.matcher(name).matches() ? " `" + name + "`" : "";
      throw new BadInput(
          line,
          "has an unknown column%s; the columns are %s. %s"
              .formatted(shown, names(_ -> true), adviceOnUnknown));
    }
    return position;
  }

  String names(IntPredicate which) {
    return IntStream.range(0, size())
        .filter(which)
        .mapToObj(i -> get(i).name())
        .collect(joining(", "));
  }

  private void learn(List<Field> known) {
    for (Field field : known) {
      if (!positions.containsKey(field.name())) {
        positions.put(field.name(), ignored.contains(field.name()) ? IGNORED : fields.size());
        fields.add(field);
      }
    }
  }
}
