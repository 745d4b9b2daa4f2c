package dev.tallymark.client;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What an analyst does, at whichever tally node answers. Threads may share it. */
public final class TallyClient {
  /** A depot that holds answers back, and how far it has closed the stream. */
  public record Holdup(String depot, String stream, long through) {}

  /** A depot's close, and how many facts it ever committed with a clock up to that. */
  public record Mark(String depot, String stream, long through, long count) {}

  private final Nodes nodes;

  /** What follows the number of a time. */
  private final String unit;

  public TallyClient(List<URI> tallies, String token, Patience patience) {
    this(tallies, token, patience, Trust.SYSTEM);
  }

  public TallyClient(List<URI> tallies, String token, Patience patience, Trust trust) {
    this(new Nodes(tallies, token, patience, trust), "");
  }

  private TallyClient(Nodes nodes, String unit) {
    this.nodes = nodes;
    this.unit = unit;
  }

  /**
   * The same client, but it vouches that each {@code start}, {@code since}, {@code through} and
   * {@code from}, and each time in a row for {@link #why}, is in milliseconds. On a wall clock the
   * fleet otherwise refuses those outside the years 2000 to 2099.
   */
  public TallyClient inMilliseconds() {
    return new TallyClient(nodes, "ms");
  }

  /**
   * Starts a program for the answers from now on, or for all answers under a manual clock, and
   * returns its analysis. It reads as far back as those answers need. A refusal has its
   * diagnostics.
   */
  public JsonNode add(String program, String source) throws IOException, InterruptedException {
    return nodes.call("PUT", path(program), source);
  }

  /** Starts a program for the answers that become final after a time. They rest on all facts. */
  public JsonNode addStartingAt(String program, String source, long start)
      throws IOException, InterruptedException {
    return nodes.call("PUT", path(program) + "?start=" + start + unit, source);
  }

  /** Starts a program that sees no fact before a time, which may change what its answers say. */
  public JsonNode addSince(String program, String source, long since)
      throws IOException, InterruptedException {
    return nodes.call("PUT", path(program) + "?since=" + since + unit, source);
  }

  /**
   * Gives a program a new version, with the same outputs and perhaps more. Its subscribers stay
   * connected.
   *
   * @param start the old version gives the answers that a progress through this time covers. If it
   *     is empty, the fleet takes the earliest that it can, and the reply's {@code start} says
   *     which.
   */
  public JsonNode replace(String program, String source, OptionalLong start)
      throws IOException, InterruptedException {
    return nodes.call("PUT", path(program) + "?replace=true" + query("&start=", start), source);
  }

  /** Oldest first, each with its author, its times, its source and a diff from the one before. */
  public List<JsonNode> versions(String program) throws IOException, InterruptedException {
    return list(path(program) + "/versions", "versions").toList();
  }

  /** Replaces a program with the source of one of its earlier versions. */
  public JsonNode restore(String program, int version, OptionalLong start)
      throws IOException, InterruptedException {
    return nodes.call(
        "POST", path(program) + "/versions/" + version + "/restore" + query("?start=", start), "");
  }

  /**
   * Gives a static relation a new table, as a replacement of every program that reads it. For the
   * admin.
   *
   * @param table a row on each line, with tabs between its values
   */
  public JsonNode putStatic(String relation, String table, OptionalLong from)
      throws IOException, InterruptedException {
    return nodes.call("PUT", "/v1/statics/" + relation + query("?from=", from), table);
  }

  /**
   * Stores a module, or its next version. Programs keep the one they have until they are replaced.
   */
  public JsonNode putModule(String name, String source) throws IOException, InterruptedException {
    return nodes.call("PUT", "/v1/modules/" + name, source);
  }

  /**
   * A program that is not there is no error: an attempt whose reply was lost may have removed it.
   */
  public void remove(String program) throws IOException, InterruptedException {
    try {
      nodes.call("DELETE", path(program), "");
    } catch (Refused e) {
      if (e.status() != 404) {
        throw e;
      }
    }
  }

  /** Whether the program's answers have stopped until it is resumed. */
  public boolean isSuspended(String program) throws IOException, InterruptedException {
    return nodes.call("GET", path(program), "").has("suspended");
  }

  /** Evaluates a program afresh, with so many times the usual quotas. For the admin. */
  public void resume(String program, int quotas) throws IOException, InterruptedException {
    nodes.call("POST", path(program) + "/resume?quotas=" + quotas, "");
  }

  /**
   * Moves a program to another lane. It is evaluated afresh there, and no answer comes twice.
   *
   * @param priority {@code critical} (for the admin), {@code normal} or {@code background}
   */
  public void setPriority(String program, String priority)
      throws IOException, InterruptedException {
    nodes.call("PUT", path(program) + "/priority", "{\"priority\": \"" + priority + "\"}");
  }

  /** Lets only these groups, its author and admins read a program. Empty opens it to all. */
  public void setReaders(String program, Optional<List<String>> groups)
      throws IOException, InterruptedException {
    putGroups(path(program) + "/readers", groups);
  }

  /** The same for a stream or a static relation, and for all that reads it. For the admin. */
  public void grant(String relation, Optional<List<String>> groups)
      throws IOException, InterruptedException {
    putGroups("/v1/grants/" + relation, groups);
  }

  private void putGroups(String path, Optional<List<String>> groups)
      throws IOException, InterruptedException {
    nodes.call("PUT", path, JsonMapper.shared().writeValueAsString(Map.of("groups", groups)));
  }

  /** Has two tally nodes run a shard, and returns once the move has begun. For the admin. */
  public void place(int shard, String twin, String otherTwin)
      throws IOException, InterruptedException {
    nodes.call(
        "PUT", "/v1/shards/" + shard, "{\"twins\": [\"%s\", \"%s\"]}".formatted(twin, otherTwin));
  }

  /** Changes the number of shards, and returns once that has begun. For the admin. */
  public Resharding reshard(int shards) throws IOException, InterruptedException {
    return Resharding.of(nodes.call("PUT", "/v1/resharding", "{\"shards\": " + shards + "}"));
  }

  /** Goes back to the shards that the fleet had, unless the resharding has ended. For the admin. */
  public Resharding cancelResharding() throws IOException, InterruptedException {
    return Resharding.of(nodes.call("DELETE", "/v1/resharding", ""));
  }

  /** For the admin. */
  public Resharding resharding() throws IOException, InterruptedException {
    return Resharding.of(nodes.call("GET", "/v1/resharding", ""));
  }

  /** Removes a tally node that runs no shard and does not vote. For the admin. */
  public void removeTally(String node) throws IOException, InterruptedException {
    nodes.call("DELETE", "/v1/tallies/" + node, "");
  }

  /** The catalog's part of adding a spare, which also needs a configuration. For the admin. */
  public void addSpare(String depot, String node) throws IOException, InterruptedException {
    nodes.call("PUT", "/v1/depots/" + depot + "/spares/" + node, "");
  }

  /** For the admin. */
  public void removeSpare(String depot, String node) throws IOException, InterruptedException {
    nodes.call("DELETE", "/v1/depots/" + depot + "/spares/" + node, "");
  }

  /** Revokes the node's certificates that were issued before a time of day. For the admin. */
  public void revokeCertificates(String node, long issuedBefore)
      throws IOException, InterruptedException {
    nodes.call("PUT", "/v1/revocations/" + node, "{\"issued_before\": " + issuedBefore + "}");
  }

  /** The nodes that still run a shard only because it is being moved. */
  public List<String> leaving(int shard) throws IOException, InterruptedException {
    JsonNode placement = nodes.call("GET", "/v1/tallies", "").required("shards").required(shard);
    return placement.required("leaving").valueStream().map(JsonNode::stringValue).toList();
  }

  /** How long facts and answers are kept, in event time. Empty is for ever. For the admin. */
  public void retain(Optional<Duration> facts, Optional<Duration> answers)
      throws IOException, InterruptedException {
    nodes.call(
        "PUT",
        "/v1/retention",
        "{\"facts_ms\": %s, \"answers_ms\": %s}"
            .formatted(
                facts.map(Duration::toMillis).orElse(null),
                answers.map(Duration::toMillis).orElse(null)));
  }

  /**
   * Adds streams, static relations and columns with defaults. For the admin.
   *
   * @param source the whole schema. A refusal has its diagnostics, and changes nothing.
   */
  public JsonNode extendSchema(String source) throws IOException, InterruptedException {
    return nodes.call("PUT", "/v1/schema", source);
  }

  /**
   * Caps the blinded values that are disclosed for a program. Empty lifts the cap. For the admin.
   */
  public void capProgram(String program, OptionalLong values)
      throws IOException, InterruptedException {
    cap("program", program, values);
  }

  /** The same for all that one person asks for. */
  public void capAuthor(String author, OptionalLong values)
      throws IOException, InterruptedException {
    cap("author", author, values);
  }

  private void cap(String kind, String name, OptionalLong values)
      throws IOException, InterruptedException {
    var body = JsonMapper.shared().createObjectNode().put(kind, name).putNull("values");
    values.ifPresent(most -> body.put("values", most));
    nodes.call("PUT", "/v1/blinding/caps", body.toString());
  }

  public List<String> programs() throws IOException, InterruptedException {
    return list("/v1/programs", "programs")
        .map(json -> json.required("name").stringValue())
        .toList();
  }

  /** Who holds the program's pending answers back, furthest behind first. */
  public List<Holdup> waiting(String program) throws IOException, InterruptedException {
    return list(path(program) + "/waiting", "depots")
        .map(
            json ->
                new Holdup(
                    json.required("depot").stringValue(),
                    json.required("stream").stringValue(),
                    json.required("through").longValue()))
        .toList();
  }

  /** The rows that depots which are behind hold back, under {@code held}. They are not final. */
  public JsonNode held(String program) throws IOException, InterruptedException {
    return listing(path(program) + "/held");
  }

  /**
   * Runs a program once over history, and returns when the listener has had all of its answers.
   * Interrupting the thread cancels it. Nothing stays deployed.
   */
  public void ask(Question question, Question.Listener listener)
      throws IOException, InterruptedException {
    question.run(nodes, unit, listener);
  }

  /**
   * Why a row is an answer, or is not: its {@code verdict}, {@code facts}, {@code awaits} and
   * {@code tree}. The row may leave columns out. For an answer's own row, which may show a length
   * of time, use {@link #inMilliseconds}.
   */
  public JsonNode why(String program, String relation, Map<String, ?> row)
      throws IOException, InterruptedException {
    String body = JsonMapper.shared().writeValueAsString(Map.of("relation", relation, "row", row));
    return nodes.postSlow(
        path(program) + "/why" + (unit.isEmpty() ? "" : "?time_unit=" + unit), body);
  }

  /**
   * Hands over all the answers so far, page by page, while {@code reader} returns true. If it goes
   * on at another node, some may come again.
   *
   * @return false if some may be missing, since each node that replied is cut off or behind
   */
  public boolean pages(String program, AnswerQuery first, Predicate<AnswerQuery.Page> reader)
      throws IOException, InterruptedException {
    return new AnswerPages(nodes, path(program) + "/rows", first, reader).read();
  }

  /**
   * Hands over the tuples of a state that hold at the first page's {@code through}, page by page,
   * while {@code reader} returns true. Each comes once, even if it goes on at another node.
   *
   * @return false if that time may be stale, since each node that replied is cut off
   */
  public boolean current(String program, AnswerQuery first, Predicate<AnswerQuery.Page> reader)
      throws IOException, InterruptedException {
    String rows = path(program) + "/rows";
    var page = AnswerQuery.Page.of(listing(rows + first.query() + "&current=true"));
    boolean isFresh = !isCutOff(page.json());
    for (AnswerQuery query = first; reader.test(page) && page.more(); ) {
      query = query.following(page);
      page = AnswerQuery.Page.of(nodes.call("GET", rows + query.query() + "&current=true", ""));
    }
    return isFresh;
  }

  /** The reply of a node that is not cut off, if there is one. */
  private JsonNode listing(String target) throws IOException, InterruptedException {
    JsonNode reply = nodes.call("GET", target, "");
    for (Iterator<URI> others = nodes.urls().iterator(); isCutOff(reply) && others.hasNext(); ) {
      try {
        JsonNode other = nodes.once(others.next(), "GET", target, "");
        reply = isCutOff(other) ? reply : other;
      } catch (IOException _) {
        // The first reply stands, and says that it is of a node which is cut off.
      }
    }
    return reply;
  }

  private static boolean isCutOff(JsonNode reply) {
    return reply.path("cut_off").asBoolean(false);
  }

  /**
   * What the program's answers so far should be read with. Call it after {@link #pages}, so that it
   * covers all of them. It does not wait for a fleet that cannot tell.
   */
  public Caveats caveats(String program) throws InterruptedException {
    try {
      return nodes.getIfServed(path(program)).map(Caveats::ofProgram).orElse(Caveats.UNKNOWN);
    } catch (Refused _) {
      return Caveats.UNKNOWN;
    }
  }

  /**
   * Some of the answers so far. If a node is lost between two pages, some may come again, and the
   * next node may be behind. To get them all, use {@link #pages}.
   */
  public AnswerQuery.Page page(String program, AnswerQuery query)
      throws IOException, InterruptedException {
    return AnswerQuery.Page.of(nodes.call("GET", path(program) + "/rows" + query.query(), ""));
  }

  public List<Mark> evidence(String seal) throws IOException, InterruptedException {
    return list("/v1/seals/" + seal, "marks")
        .map(
            json ->
                new Mark(
                    json.required("depot").stringValue(),
                    json.required("stream").stringValue(),
                    json.required("through").longValue(),
                    json.required("count").longValue()))
        .toList();
  }

  /**
   * Hands over all answers so far, and then each new one. Attached to two nodes at once, it loses
   * no time when one of them stalls.
   */
  public Subscription subscribe(String program, int attachments, Consumer<Event> listener) {
    return subscribe(
        program,
        new Subscription.Options(attachments, Optional.empty(), Integer.MAX_VALUE),
        listener);
  }

  /** The same, from a cursor or in bounded memory. */
  public Subscription subscribe(
      String program, Subscription.Options options, Consumer<Event> listener) {
    return subscribe(program, Optional.empty(), List.of(), options, listener);
  }

  /** The same for the answers that pass a filter, which is written as in {@link AnswerQuery}. */
  public Subscription subscribe(
      String program,
      Optional<String> relation,
      List<String> where,
      Subscription.Options options,
      Consumer<Event> listener) {
    String path = path(program) + "/answers" + AnswerQuery.filter(relation, where);
    return new Subscription(nodes, path, options, listener);
  }

  /** One connection, from the first answer or from another's {@link Connection#cursor}. */
  public Connection connect(String program, Optional<String> cursor)
      throws IOException, InterruptedException {
    return new Connection(
        nodes.insist(node -> nodes.open(node, path(program) + "/answers", cursor)), cursor);
  }

  private Stream<JsonNode> list(String path, String field)
      throws IOException, InterruptedException {
    return nodes.call("GET", path, "").required(field).valueStream();
  }

  private String query(String prefix, OptionalLong time) {
    return time.isPresent() ? prefix + time.getAsLong() + unit : "";
  }

  private static String path(String program) {
    return "/v1/programs/" + program;
  }
}
