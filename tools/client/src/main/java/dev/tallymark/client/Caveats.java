package dev.tallymark.client;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;

/**
 * Why answers that are complete may still say less than their author meant.
 *
 * @param warnings the compiler's, about the rules
 * @param undefinedResults how often an expression had no value, so that a rule skipped something.
 *     Empty if the fleet could not tell.
 */
public record Caveats(List<String> warnings, OptionalLong undefinedResults) {
  static final Caveats UNKNOWN = new Caveats(List.of(), OptionalLong.empty());

  /** From the last line of a question, which leaves out a count of 0. */
  static Caveats ofQuestion(JsonNode done) {
    JsonNode count = done.path("undefined_results");
    return new Caveats(
        texts(done.path("warnings")),
        count.isMissingNode() ? OptionalLong.of(0) : count.longValueOpt());
  }

  static Caveats ofProgram(JsonNode description) {
    return new Caveats(
        texts(description.path("cautions")),
        description.at("/meters/undefined_results").longValueOpt());
  }

  /** A sentence for each. There is none if the answers can be taken as they are. */
  public List<String> sentences() {
    var sentences = new ArrayList<>(warnings);
    if (undefinedResults.isEmpty()) {
      sentences.add("the fleet could not tell whether a rule has skipped undefined results");
    } else if (undefinedResults.getAsLong() > 0) {
      long count = undefinedResults.getAsLong();
      sentences.add(
          ("%d undefined %s skipped: an expression had no value, as in a division by zero or a"
                  + " number that cannot be read, so rows may be missing and sums short")
              .formatted(count, count == 1 ? "result was" : "results were"));
    }
    return sentences;
  }

  private static List<String> texts(JsonNode list) {
    return list.valueStream().map(JsonNode::asString).toList();
  }
}
