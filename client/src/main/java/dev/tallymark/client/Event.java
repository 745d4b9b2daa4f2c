package dev.tallymark.client;

import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** What a subscriber is told. */
public sealed interface Event {

  /**
   * A relation and a row identify an answer.
   *
   * @param seal names the evidence, unless the answer needed none
   */
  record Answer(
      String relation, JsonNode row, boolean isFinal, Optional<String> seal, List<Need> needs)
      implements Event {
    /** The row's values as text, in the order of its columns. */
    public List<String> values() {
      return row.valueStream().map(JsonNode::asString).toList();
    }
  }

  /**
   * The subscriber has every answer that follows from facts up to this time and needs no later
   * close.
   */
  record Progress(long through) implements Event {}

  /**
   * Answers that follow from facts up to this time are no longer kept, and the subscriber may have
   * missed some.
   */
  record Expired(long through) implements Event {}

  /** A stream had to be closed through a time: at these depots, or at all if there is no list. */
  record Need(String stream, long through, Optional<List<String>> depots) {}
}
