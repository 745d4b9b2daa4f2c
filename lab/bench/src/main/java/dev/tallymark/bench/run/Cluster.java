package dev.tallymark.bench.run;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What clients use of {@code cluster.json}. */
public record Cluster(
    String token,
    String analystToken,
    Optional<String> proxy,
    List<Node> nodes,
    int shards,
    Optional<String> authority) {

  /** Only a node on this machine has {@code data}, a {@code pidFile} and a {@code start}. */
  public record Node(
      String name,
      Optional<String> depot,
      boolean spare,
      String url,
      String token,
      Optional<Path> data,
      Optional<Path> pidFile,
      List<String> start) {
    boolean isAtDepot() {
      return depot.isPresent();
    }

    boolean isTally() {
      return depot.isEmpty();
    }
  }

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
                        node.path("token").asString(""),
                        node.path("data").stringValueOpt().map(Path::of),
                        node.path("pid_file").stringValueOpt().map(Path::of),
                        node.path("start").valueStream().map(JsonNode::asString).toList()))
            .toList();
    return new Cluster(
        json.path("token").asString(""),
        json.path("analyst_token").asString(""),
        json.path("proxy").stringValueOpt(),
        nodes,
        json.path("shards").size(),
        json.path("authority").stringValueOpt());
  }

  /** The same, with nodes that start again with these variables. */
  Cluster startingWith(Map<String, String> environment) {
    var prefix = new ArrayList<>(List.of("env"));
    environment.forEach((name, value) -> prefix.add(name + "=" + value));
    List<Node> changed =
        nodes.stream()
            .map(
                node ->
                    new Node(
                        node.name,
                        node.depot,
                        node.spare,
                        node.url,
                        node.token,
                        node.data,
                        node.pidFile,
                        Stream.concat(prefix.stream(), node.start.stream()).toList()))
            .toList();
    return new Cluster(token, analystToken, proxy, changed, shards, authority);
  }

  public List<Node> tallies() {
    return nodes.stream().filter(node -> node.depot.isEmpty()).toList();
  }

  public List<String> depots() {
    return List.copyOf(sites().keySet());
  }

  /** A depot's members and its spares. */
  public List<Node> site(String depot) {
    return nodes.stream().filter(node -> node.depot.equals(Optional.of(depot))).toList();
  }

  /** Each depot's two members. The office is no depot: it takes no scans, and has no line. */
  public SortedMap<String, List<Node>> sites() {
    return nodes.stream()
        .filter(node -> node.depot.isPresent() && !node.depot.get().equals("office") && !node.spare)
        .collect(
            Collectors.groupingBy(
                node -> node.depot.orElseThrow(), TreeMap::new, Collectors.toList()));
  }
}
