package dev.tallymark.cli.remote;

import static java.util.Objects.requireNonNull;

import dev.tallymark.input.Field;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/**
 * The streams that can be written, with their columns. A depot's copy of the schema may be behind,
 * so nothing is taken to be lacking until the catalog has confirmed that.
 */
final class Streams {
  static final Duration MOST_AHEAD = Duration.ofDays(1);

  private final Fleet fleet;
  private final JsonNode firstReply;
  private Map<String, JsonNode> columns;
  private boolean confirmed;

  Streams(Fleet fleet) throws IOException, InterruptedException {
    this.fleet = fleet;
    firstReply = fleet.atAnyDepot().get("/v1/schema");
    columns = columnsIn(firstReply);
  }

  /** Those that the command can reach. */
  Set<String> depots() {
    return fleet.urls().isEmpty()
        ? Set.copyOf(fleet.depots())
        : Set.of(firstReply.path("depot").asString());
  }

  /** The columns of each stream, by its name. */
  synchronized Map<String, JsonNode> known() {
    return columns;
  }

  synchronized void confirm() throws InterruptedException {
    if (confirmed) {
      return;
    }
    try {
      JsonNode schema = fleet.atAnyDepot().get("/v1/schema?confirm=true");
      if (!schema.path("confirmed").asBoolean(false)) {
        throw new Failure(
            Exit.NO_REPLY,
            "The schema lacks a name in the files, and the depot's build is too old to say whether it has been added. Upgrade it, or leave that name out.");
      }
      columns = columnsIn(schema);
      confirmed = true;
    } catch (IOException e) {
      throw Failure.ofCall(e);
    }
  }

  /** The stream's true columns, for a file whose header has names that the known ones lack. */
  synchronized List<Field> newestColumns(String stream) throws InterruptedIOException {
    try {
      confirm();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("it was interrupted");
    }
    return Field.listOf(requireNonNull(columns.get(stream)));
  }

  StreamFiles reader(String stream, StreamFiles.Options options) {
    return reader(stream, options, Long.MAX_VALUE);
  }

  /** By stream. A depot would refuse a row that is far ahead only after all others were closed. */
  Function<String, StreamFiles> readersOfHistory(StreamFiles.Options options)
      throws IOException, InterruptedException {
    long latest =
        firstReply.path("live").asBoolean(false)
            ? fleet.atAnyDepot().get("/v1/clock").required("now").longValue()
                + MOST_AHEAD.toMillis()
            : Long.MAX_VALUE;
    return stream -> reader(stream, options, latest);
  }

  private StreamFiles reader(String stream, StreamFiles.Options options, long latestClock) {
    return new StreamFiles(
        stream,
        requireNonNull(known().get(stream)),
        () -> newestColumns(stream),
        options,
        depots(),
        latestClock);
  }

  private static Map<String, JsonNode> columnsIn(JsonNode schema) {
    if (!schema.has("depot")) {
      throw Failure.usage("Facts go to a depot, so --url must name its nodes, and no tally node.");
    }
    var streams = new LinkedHashMap<String, JsonNode>();
    schema
        .path("streams")
        .valueStream()
        .filter(one -> !one.path("late").asBoolean())
        .forEach(one -> streams.put(one.path("name").asString(), one.path("columns")));
    return streams;
  }
}
