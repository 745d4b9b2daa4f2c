package dev.tallymark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.StringJoiner;
import tools.jackson.databind.JsonNode;

/**
 * Asks for one page of a program's answers.
 *
 * @param where conditions such as {@code depot=d007} and {@code last_seen>=1000}, which must all
 *     hold
 * @param after the {@code next} of the page before
 */
public record AnswerQuery(
    Optional<String> relation, List<String> where, int limit, Optional<String> after) {
  /**
   * @param more whether the node has further answers now. A page may be short even so.
   * @param json the whole reply, which has the columns of the {@code outputs}
   */
  public record Page(List<Event.Answer> answers, boolean more, String next, JsonNode json) {
    static Page of(JsonNode json) {
      return new Page(
          json.required("answers").valueStream().map(Connection::answer).toList(),
          json.required("more").asBoolean(),
          json.required("next").stringValue(),
          json);
    }

    /** If a replacement has added the output: the time after which it has all rows. */
    public OptionalLong completeFrom(String relation) {
      return json.path("complete_from").path(relation).longValueOpt();
    }

    /** The reason, if the program is suspended. */
    public Optional<String> suspended() {
      return json.path("suspended").stringValueOpt();
    }
  }

  public AnswerQuery following(Page page) {
    return new AnswerQuery(relation, where, limit, Optional.of(page.next));
  }

  String query() {
    StringJoiner query = filter(relation, where).add("limit=" + limit);
    after.ifPresent(cursor -> query.add("after=" + URLEncoder.encode(cursor, UTF_8)));
    return query.toString();
  }

  static StringJoiner filter(Optional<String> relation, List<String> where) {
    var query = new StringJoiner("&", "?", "").setEmptyValue("");
    relation.ifPresent(name -> query.add("relation=" + URLEncoder.encode(name, UTF_8)));
    where.forEach(
        condition -> query.add("where=" + URLEncoder.encode(Nodes.requireWhole(condition), UTF_8)));
    return query;
  }
}
