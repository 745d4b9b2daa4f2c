package dev.tallymark.client;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes one depot's facts, through whichever of its nodes answers. Threads may share it.
 *
 * <p>After an {@code IOException} other than {@link Refused} the outcome is unknown, and it is safe
 * to make the same call again.
 */
public final class DepotClient {
  // Even at three bytes for each character, this is far below the 16 MiB that a depot takes.
  static final int BATCH_CHARS = 1 << 20;

  /** What becomes of a fact whose time is closed. */
  public enum Late {
    /** It is not stored, even if the schema declares its stream {@code late}. */
    DROP,
    /** It goes to the stream's {@code _late} companion, where programs with a lateness count it. */
    KEEP;

    String asQuery() {
      return this == KEEP ? "late=keep" : "late=refuse";
    }
  }

  /** What became of one fact. */
  public sealed interface Fate {
    /** It is durable on both members. */
    record Stored() implements Fate {}

    /** It is durable in the stream's {@code _late} companion. */
    record KeptLate() implements Fate {}

    /** It is durable there too, but came later than the schema's {@code late} allows. */
    record TooLate() implements Fate {}

    /**
     * It is malformed, another depot's, or late and not kept. The reason has none of its values.
     */
    record Rejected(String why) implements Fate {}
  }

  private static final String IN_MILLISECONDS = "time_unit=ms";

  private final Nodes nodes;
  private final boolean inMilliseconds;

  public DepotClient(List<URI> members, String token, Patience patience) {
    this(members, token, patience, Trust.SYSTEM);
  }

  public DepotClient(List<URI> members, String token, Patience patience, Trust trust) {
    this(new Nodes(members, token, patience, trust), false);
  }

  private DepotClient(Nodes nodes, boolean inMilliseconds) {
    this.nodes = nodes;
    this.inMilliseconds = inMilliseconds;
  }

  /**
   * The same client, but it vouches that its times are milliseconds. On a wall clock a depot
   * otherwise refuses those outside the years 2000 to 2099.
   */
  public DepotClient inMilliseconds() {
    return new DepotClient(nodes, true);
  }

  /** The path, with the unit in its query if that is known. */
  private String withUnit(String path) {
    return inMilliseconds ? path + (path.contains("?") ? "&" : "?") + IN_MILLISECONDS : path;
  }

  /**
   * Sends any number of facts, each a JSON object on one line, in batches. When it returns, all
   * that were not late are durable on both members. Each batch is all or nothing; the call is not.
   *
   * @return the positions of the late facts, rising
   * @throws Refused also with {@link Late#KEEP}, for a fact that is older than the retention and so
   *     cannot be kept. {@link #offer} sets such facts aside.
   */
  public List<Integer> append(String stream, List<String> facts, Late policy)
      throws IOException, InterruptedException {
    if (facts.stream().anyMatch(fact -> fact.isBlank() || fact.contains("\n"))) {
      throw new IllegalArgumentException("each fact must be one line");
    }
    facts.forEach(Nodes::requireWhole);
    String path = factsPath(stream, policy);
    var late = new TreeSet<Integer>();
    for (int next = 0; next < facts.size(); ) {
      var batch = new ArrayList<Integer>();
      for (int chars = 0; next < facts.size() && chars < BATCH_CHARS; next++) {
        batch.add(next);
        chars += facts.get(next).length() + 1;
      }
      send(path, policy, facts, batch, late);
    }
    return List.copyOf(late);
  }

  /**
   * As {@link #append}, but a bad fact does not keep the others out, and a fact may span lines.
   *
   * @return the fate of each, in order
   */
  public List<Fate> offer(String stream, List<String> facts, Late policy)
      throws IOException, InterruptedException {
    return new Offer(nodes, factsPath(stream, policy), facts).settle();
  }

  /** For facts that come one at a time. */
  public FactWriter writer(String stream, Late policy) {
    return new FactWriter(facts -> new Offer(nodes, factsPath(stream, policy), facts));
  }

  /** The streams, and whether the depot closes by itself: {@code GET /v1/schema}. */
  public JsonNode schema() throws IOException, InterruptedException {
    return nodes.call("GET", "/v1/schema", "");
  }

  /** Its {@code mode}, and the site's time of day as {@code now}: {@code GET /v1/clock}. */
  public JsonNode clock() throws IOException, InterruptedException {
    return nodes.call("GET", "/v1/clock", "");
  }

  /** For facts that come from a log with offsets. */
  public SourceClient source() {
    return new SourceClient(nodes, this::withUnit);
  }

  /** The schema as each node has it, after one try at each. One that does not reply is left out. */
  public Map<URI, JsonNode> schemaAtEachNode() throws Refused, InterruptedException {
    var schemas = new LinkedHashMap<URI, JsonNode>();
    for (URI node : nodes.urls()) {
      try {
        schemas.put(node, nodes.once(node, "GET", "/v1/schema", ""));
      } catch (Refused e) {
        throw e;
      } catch (IOException _) {
        // It is left out.
      }
    }
    return schemas;
  }

  private String factsPath(String stream, Late policy) {
    return withUnit("/v1/facts/" + stream + "?" + policy.asQuery());
  }

  // One late fact gets its whole batch refused, so the others go again without it.
  private void send(
      String path, Late policy, List<String> facts, List<Integer> batch, Set<Integer> late)
      throws IOException, InterruptedException {
    var keys = new IdempotencyKeys();
    while (!batch.isEmpty()) {
      try {
        Posted posted =
            nodes.postLines(path, batch.stream().map(facts::get).toList(), keys, (_, _) -> {});
        posted.reply().path("late").forEach(line -> late.add(batch.get(line.intValue())));
        batch.subList(0, posted.lines()).clear();
      } catch (Refused e) {
        // A fact that is refused although late ones are kept is stored nowhere.
        if (policy == Late.KEEP || e.status() != 409 || e.problem().path("late").isEmpty()) {
          throw e;
        }
        e.problem().get("late").forEach(line -> late.add(batch.get(line.intValue())));
        batch.removeIf(late::contains);
      }
    }
  }

  /** The depot's ledger of what has left it, by program and by author. For the admin. */
  public JsonNode disclosures() throws IOException, InterruptedException {
    return nodes.call("GET", "/v1/disclosures", "");
  }

  /**
   * Promises that no new fact of these streams, or of any if none is named, has so early a clock.
   */
  public void closeThrough(long time, String... streams) throws IOException, InterruptedException {
    var body = JsonMapper.shared().createObjectNode().put("through", time);
    if (streams.length > 0) {
      Stream.of(streams).forEach(body.putArray("streams")::add);
    }
    nodes.call("POST", withUnit("/v1/close"), body.toString());
  }

  /** Hands over the depot's facts of one stream. If it throws, some may have been left out. */
  public void audit(String stream, Consumer<JsonNode> each)
      throws IOException, InterruptedException {
    forEachLine("/v1/facts/" + stream, line -> each.accept(JsonMapper.shared().readTree(line)));
  }

  /** For the office's client: one of its references. */
  public ReferenceClient reference(String name) {
    return new ReferenceClient(this, name);
  }

  SnapshotSender snapshotOf(String reference) {
    return new SnapshotSender(nodes, reference, this::withUnit);
  }

  void forEachLine(String path, ReferenceClient.Sink each)
      throws IOException, InterruptedException {
    try (Lines lines = nodes.insist(node -> nodes.open(node, path, Optional.empty()))) {
      for (String line = lines.next(); line != null; line = lines.next()) {
        each.take(line);
      }
    }
  }
}
