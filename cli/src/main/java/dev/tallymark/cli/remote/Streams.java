package dev.tallymark.cli.remote;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * The streams that can be written, with their columns. A depot's copy of the schema may be behind,
 * so nothing is taken to be lacking until the catalog has confirmed that.
 */
final class Streams {
  private final Fleet fleet;
  private final Consumer<String> note;
  private final Set<String> noted = new HashSet<>();
  private Map<String, JsonNode> columns;
  private boolean confirmed;

  Streams(Fleet fleet, Consumer<String> note) throws IOException, InterruptedException {
    this.fleet = fleet;
    this.note = note;
    columns = columnsIn(fleet.atAnyDepot().get("/v1/schema"));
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
  synchronized JsonNode columnsFor(String stream, List<String> header) throws InterruptedException {
    confirm();
    JsonNode own = requireNonNull(columns.get(stream));
    List<String> names = own.valueStream().map(column -> column.path("name").asString()).toList();
    for (String name : header) {
      if (!names.contains(name) && noted.add(stream + " " + name)) {
        note.accept(
            "warning: %s has no column `%s`, so that is left out. If it is added later, do not send these rows again with it: they would be new facts."
                .formatted(stream, name));
      }
    }
    return own;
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
