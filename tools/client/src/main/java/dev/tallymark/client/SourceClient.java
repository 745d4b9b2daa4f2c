package dev.tallymark.client;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The calls of a program that feeds a depot from partitioned logs, such as Kafka's. The depot keeps
 * the offsets, by the partitions' names, and stores them together with the facts.
 */
public final class SourceClient {
  /**
   * The status of a {@link Refused} call that relied on offsets which the depot lacks, or brought
   * records that it has.
   */
  public static final int DEPOT_IS_BEHIND = 412;

  /**
   * @param epoch of the leader that wrote the record before the offset, or -1
   * @param mark the latest that those records have declared complete, or {@code Long.MIN_VALUE}
   * @param trail any text by which the source can recognize those records, or an empty one
   */
  public record Offset(String topicId, int epoch, long offset, long mark, String trail) {
    public Offset(String topicId, int epoch, long offset, long mark) {
      this(topicId, epoch, offset, mark, "");
    }

    public Offset withTrail(String other) {
      return new Offset(topicId, epoch, offset, mark, other);
    }

    /** Whether the record just before another offset is among those before this one. */
    public boolean hasPassed(Offset other) {
      return topicId.equals(other.topicId) && offset >= other.offset && epoch >= other.epoch;
    }
  }

  /** What came of an append. Positions are those in its list of facts. */
  public sealed interface Outcome {
    /** {@code tooLate} are those of the late ones that the schema's {@code late} does not cover. */
    record Stored(List<Integer> keptLate, List<Integer> tooLate) implements Outcome {}

    /** Nothing was stored, because of these facts. Others may be refused at the next try. */
    record Rejected(SortedMap<Integer, String> reasons) implements Outcome {}
  }

  private static final int MAX_TRIES = 20;

  private final Nodes nodes;
  private final UnaryOperator<String> withUnit;

  SourceClient(Nodes nodes, UnaryOperator<String> withUnit) {
    this.withUnit = withUnit;
    this.nodes = nodes;
  }

  /** The schema, with every column that was added before this call. */
  public JsonNode confirmedSchema() throws IOException, InterruptedException {
    return nodes.call("GET", "/v1/schema?confirm=true", "");
  }

  /** Those of all the depot's sources. */
  public Map<String, Offset> offsets() throws IOException, InterruptedException {
    var offsets = new TreeMap<String, Offset>();
    nodes
        .call("GET", "/v1/sources", "")
        .path("offsets")
        .forEachEntry(
            (partition, json) ->
                offsets.put(
                    partition,
                    new Offset(
                        json.required("topic_id").stringValue(),
                        json.required("epoch").intValue(),
                        json.required("offset").longValue(),
                        json.path("mark").asLong(Long.MIN_VALUE),
                        json.path("trail").asString(""))));
    return offsets;
  }

  /** Sets them whatever they were, which may skip records. */
  public void reset(Map<String, Offset> offsets) throws IOException, InterruptedException {
    put(nodes, object().set("offsets", json(offsets)));
  }

  public Optional<String> note(String name) throws IOException, InterruptedException {
    return Optional.ofNullable(notes().get(name));
  }

  /** Those of all the depot's sources, by name. */
  public Map<String, String> notes() throws IOException, InterruptedException {
    return texts("ids");
  }

  /** An empty text removes the note. */
  public void setNote(String name, String text) throws IOException, InterruptedException {
    put(nodes, object().put("source", name).put("id", text));
  }

  /** The stream that each log feeds, by the log's name. Those of all the depot's sources. */
  public Map<String, String> claims() throws IOException, InterruptedException {
    return texts("claims");
  }

  private Map<String, String> texts(String member) throws IOException, InterruptedException {
    var texts = new TreeMap<String, String>();
    nodes
        .call("GET", "/v1/sources", "")
        .path(member)
        .forEachEntry((name, text) -> texts.put(name, text.stringValue()));
    return texts;
  }

  /** An empty stream withdraws its claim. */
  public void setClaims(Map<String, String> streams) throws IOException, InterruptedException {
    ObjectNode change = object();
    streams.forEach(change.putObject("claims")::put);
    put(nodes, change);
  }

  /** All sources of a depot share one tag, so another's change is no reason to give up. */
  static JsonNode put(Nodes nodes, JsonNode change) throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        return nodes.call("PUT", "/v1/sources", change.toString());
      } catch (IOException e) {
        boolean isStale =
            e instanceof Superseded || (e instanceof Refused refused && refused.status() == 412);
        if (!isStale || tries == MAX_TRIES) {
          throw e;
        }
      }
    }
  }

  /**
   * Stores the facts, each a JSON object on one line, and the offsets {@code reached}, or neither.
   * The depot must have at least the offsets {@code after}.
   */
  public Outcome append(
      String stream,
      List<String> facts,
      DepotClient.Late policy,
      Map<String, Offset> after,
      Map<String, Offset> reached)
      throws IOException, InterruptedException {
    return append(stream, facts, policy, after, Map.of(), reached);
  }

  /** The same, but only if the depot has none of the offsets {@code before}. */
  public Outcome append(
      String stream,
      List<String> facts,
      DepotClient.Late policy,
      Map<String, Offset> after,
      Map<String, Offset> before,
      Map<String, Offset> reached)
      throws IOException, InterruptedException {
    String path = "/v1/facts/%s?offsets=true&%s".formatted(stream, policy.asQuery());
    ObjectNode step =
        object()
            .set("after", json(after))
            .set("before", json(before))
            .set("reached", json(reached));
    try {
      JsonNode reply =
          nodes.postWhole(withUnit.apply(path), step + "\n" + String.join("\n", facts));
      return new Outcome.Stored(
          reply.path("late").valueStream().map(JsonNode::intValue).toList(),
          reply.path("too_late").valueStream().map(JsonNode::intValue).toList());
    } catch (Refused e) {
      return new Outcome.Rejected(Offer.reasonsByLine(e));
    }
  }

  /** Closes the streams, if the depot has at least the offsets {@code after}. */
  public void closeThrough(long time, List<String> streams, Map<String, Offset> after)
      throws IOException, InterruptedException {
    var _ = closeThrough(time, streams, after, List.of());
  }

  /**
   * The same for the logs with these claims. Other claims may hold a stream back.
   *
   * @return how far all the streams are closed, up to {@code time}
   */
  public long closeThrough(
      long time, List<String> streams, Map<String, Offset> after, Collection<String> claims)
      throws IOException, InterruptedException {
    ObjectNode body = object().put("through", time).set("after", json(after));
    streams.forEach(body.putArray("streams")::add);
    claims.forEach(body.putArray("claims")::add);
    return nodes
        .call("POST", withUnit.apply("/v1/close"), body.toString())
        .path("through")
        .asLong(time);
  }

  private static ObjectNode json(Map<String, Offset> offsets) {
    ObjectNode all = object();
    offsets.forEach(
        (partition, offset) -> {
          ObjectNode one =
              all.putObject(partition)
                  .put("topic_id", offset.topicId)
                  .put("epoch", offset.epoch)
                  .put("offset", offset.offset);
          if (offset.mark != Long.MIN_VALUE) {
            one.put("mark", offset.mark);
          }
          if (!offset.trail.isEmpty()) {
            one.put("trail", offset.trail);
          }
        });
    return all;
  }

  private static ObjectNode object() {
    return JsonMapper.shared().createObjectNode();
  }
}
