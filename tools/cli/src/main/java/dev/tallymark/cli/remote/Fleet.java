package dev.tallymark.cli.remote;

import dev.tallymark.client.Calls;
import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Patience;
import dev.tallymark.client.TallyClient;
import dev.tallymark.client.Trust;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A fleet as a command reaches it.
 *
 * @param file its {@code cluster.json}, or an empty object
 * @param urls the nodes that were named outright, if any
 * @param token the one that was given, which then serves for every call
 */
record Fleet(
    JsonNode file,
    List<URI> urls,
    Optional<String> token,
    Trust trust,
    Patience patience,
    BiConsumer<URI, IOException> onFailure) {

  Fleet at(List<URI> nodes) {
    return new Fleet(file, nodes, token, trust, patience, onFailure);
  }

  Calls asAnalyst() {
    return calls(tallies(), analystToken());
  }

  Calls asAdmin() {
    return calls(tallies(), tokenOr(file.path("token"), "the admin's"));
  }

  /** An analyst is not shown other teams' programs. */
  Calls asAdminIfKnown() {
    return file.has("token") ? asAdmin() : asAnalyst();
  }

  TallyClient subscriber() {
    return new TallyClient(tallies(), analystToken(), patience, trust);
  }

  /** To write to a depot. Nodes that were named outright are taken for that depot's. */
  Calls asDepot(String depot) {
    JsonNode own = site(depot).findFirst().orElseGet(Json::object).path("token");
    return calls(urls.isEmpty() ? members(depot) : urls, tokenOr(own, "the depot's"));
  }

  DepotClient writerAt(String site) {
    JsonNode own = site(site).findFirst().orElseGet(Json::object).path("token");
    return new DepotClient(
        urls.isEmpty() ? members(site) : urls, tokenOr(own, "the site's"), patience, trust);
  }

  Calls asAdminAt(String depot) {
    return calls(
        urls.isEmpty() ? members(depot) : urls, tokenOr(file.path("token"), "the admin's"));
  }

  /** For what all depots know. */
  Calls atAnyDepot() {
    List<JsonNode> sites = nodes().filter(node -> node.has("depot")).toList();
    JsonNode first = sites.isEmpty() ? Json.object() : sites.getFirst();
    return calls(
        urls.isEmpty() ? sites.stream().map(Fleet::url).toList() : urls,
        tokenOr(first.path("token"), "the depot's"));
  }

  Calls asAnalystAt(String depot) {
    return calls(members(depot), analystToken());
  }

  Stream<JsonNode> nodes() {
    return file.path("nodes").valueStream();
  }

  List<String> depots() {
    return nodes()
        .flatMap(node -> node.path("depot").stringValueOpt().stream())
        .distinct()
        .toList();
  }

  private List<URI> tallies() {
    return urls.isEmpty()
        ? nodes().filter(node -> !node.has("depot")).map(Fleet::url).toList()
        : urls;
  }

  private Stream<JsonNode> site(String depot) {
    return nodes().filter(node -> node.path("depot").asString("").equals(depot));
  }

  private List<URI> members(String depot) {
    List<URI> members = site(depot).map(Fleet::url).toList();
    if (members.isEmpty()) {
      throw Failure.usage("cluster.json has no depot `" + depot + "`.");
    }
    return members;
  }

  private Calls calls(List<URI> nodes, String bearer) {
    return new Calls(nodes, bearer, patience, trust, onFailure);
  }

  private String analystToken() {
    return tokenOr(file.path("analyst_token"), "an analyst's");
  }

  private String tokenOr(JsonNode inFile, String whose) {
    return token
        .or(inFile::stringValueOpt)
        .orElseThrow(
            () ->
                Failure.usage(
                    "This takes " + whose + " token. Set TALLYMARK_TOKEN, or give --token-file."));
  }

  static URI url(JsonNode node) {
    return URI.create(node.required("url").stringValue());
  }
}
