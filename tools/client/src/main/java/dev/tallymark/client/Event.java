package dev.tallymark.client;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What a subscriber is told. */
public sealed interface Event {

  /**
   * A relation and a row identify an answer.
   *
   * @param seal names the evidence, unless the answer needed none
   * @param since if present, the answer is true only of the facts from that time on
   * @param writtenOff the lost depots without whose facts it was decided. It may be untrue of
   *     those.
   * @param version of the program that gave it. It is no part of the answer's identity.
   * @param catchUp whether it was final before its version began, and is given because the version
   *     before could still have been waiting on it
   * @param asOf if present, the answer is true only of the facts up to that time
   */
  record Answer(
      String relation,
      JsonNode row,
      boolean isFinal,
      Optional<String> seal,
      List<Need> needs,
      OptionalLong since,
      List<String> writtenOff,
      int version,
      boolean catchUp,
      OptionalLong asOf)
      implements Event {
    /** An answer that rests on all facts. */
    public Answer(
        String relation, JsonNode row, boolean isFinal, Optional<String> seal, List<Need> needs) {
      this(
          relation,
          row,
          isFinal,
          seal,
          needs,
          OptionalLong.empty(),
          List.of(),
          1,
          false,
          OptionalLong.empty());
    }

    /** The event's data, as the HTTP interface has it. */
    public ObjectNode json() {
      ObjectNode json =
          JsonMapper.shared()
              .createObjectNode()
              .put("relation", relation)
              .set("row", row)
              .put("version", version);
      if (catchUp) {
        json.put("catch_up", true);
      }
      json.put("final", isFinal);
      ArrayNode list = json.putObject("seal").put("id", seal.orElse(null)).putArray("needs");
      for (Need need : needs) {
        ObjectNode one =
            list.addObject().put("stream", need.stream()).put("through", need.through());
        need.depots()
            .ifPresentOrElse(
                names -> names.forEach(one.putArray("depots")::add),
                () -> one.put("depots", "all"));
      }
      since.ifPresent(time -> json.withObjectProperty("seal").put("since", time));
      asOf.ifPresent(time -> json.withObjectProperty("seal").put("as_of", time));
      writtenOff.forEach(
          depot -> json.withObjectProperty("seal").withArrayProperty("written_off").add(depot));
      return json;
    }

    /**
     * 128 bits of the SHA-256 of a scope, such as the program's name, and the answer's identity.
     */
    public UUID digest(String scope) {
      try {
        var hash =
            ByteBuffer.wrap(
                MessageDigest.getInstance("SHA-256")
                    .digest((scope + " " + relation + row).getBytes(StandardCharsets.UTF_8)));
        return new UUID(hash.getLong(), hash.getLong());
      } catch (NoSuchAlgorithmException e) {
        throw new IllegalStateException(e);
      }
    }

    /** The row's values as text, in the order of its columns. */
    public List<String> values() {
      return row.valueStream().map(JsonNode::asString).toList();
    }
  }

  /**
   * The subscriber has every answer that follows from facts up to this time and needs no later
   * close.
   *
   * @param writtenOff the lost depots without whose facts that is said
   */
  record Progress(long through, List<String> writtenOff) implements Event {
    public Progress(long through) {
      this(through, List.of());
    }
  }

  /**
   * Answers that follow from facts up to this time are no longer kept, and the subscriber may have
   * missed some.
   */
  record Expired(long through) implements Event {}

  /** A stream had to be closed through a time: at these depots, or at all if there is no list. */
  record Need(String stream, long through, Optional<List<String>> depots) {}
}
