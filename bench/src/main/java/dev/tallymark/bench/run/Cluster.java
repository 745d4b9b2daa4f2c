package dev.tallymark.bench.run;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a benchmark uses of {@code cluster.json}. */
public record Cluster(String token, List<Node> nodes, int shards) {

  /** Only a node on this machine has a {@code pidFile} and a {@code start}. */
  public record Node(
      String name,
      Optional<String> depot,
      boolean spare,
      String url,
      Optional<Path> pidFile,
      List<String> start) {}

  public static Cluster read(Path file) {
    JsonNode json = JsonMapper.shared().readTree(file);
    List<Node> nodes =
        json.get("nodes")
            .valueStream()
            .map(
                node ->
                    new Node(
                        node.get("name").asString(),
                        node.path("depot").stringValueOpt(),
                        node.path("spare").asBoolean(false),
                        node.get("url").asString(),
                        node.path("pid_file").stringValueOpt().map(Path::of),
                        node.path("start").valueStream().map(JsonNode::asString).toList()))
            .toList();
    return new Cluster(json.path("token").asString(""), nodes, json.path("shards").size());
  }

  List<Node> tallies() {
    return nodes.stream().filter(node -> node.depot.isEmpty()).toList();
  }

  /** Each depot's two members. */
  SortedMap<String, List<Node>> sites() {
    return nodes.stream()
        .filter(node -> node.depot.isPresent() && !node.spare)
        .collect(
            Collectors.groupingBy(
                node -> node.depot.orElseThrow(), TreeMap::new, Collectors.toList()));
  }
}
