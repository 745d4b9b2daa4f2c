package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Groups;
import dev.tallymark.server.Json;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Groups as callers write and read them. Null stands for everybody. */
final class GroupsJson {
  /** Every node holds each list. */
  private static final int MAX_CHARACTERS = 512;

  private static final Pattern NAME = Pattern.compile("(?! )\\P{Cntrl}+(?<! )");

  private GroupsJson() {}

  /** A slip must not pass for null, which would open what was to be restricted. */
  static Optional<Groups> ofBody(JsonNode body) {
    if (!body.has("groups") || body.size() != 1) {
      throw new Problem(
          400, "Send {\"groups\": [NAME, ...]}, or {\"groups\": null} to open it to everybody.");
    }
    return Optional.of(body.get("groups")).filter(it -> !it.isNull()).map(GroupsJson::of);
  }

  static Groups of(JsonNode list) {
    if (!list.isArray() || !list.valueStream().allMatch(JsonNode::isString)) {
      throw new Problem(400, "`groups` is a list of names, such as [\"finance\"].");
    }
    return checked(list.valueStream().map(JsonNode::stringValue).toList());
  }

  /** The parameter may be repeated, and have commas. With no name it leaves only the author. */
  static Optional<Groups> readersInQuery(Exchange exchange) {
    List<String> given = exchange.queries("readers");
    List<String> names =
        given.stream()
            .flatMap(list -> Stream.of(list.split(",", -1)))
            .map(String::strip)
            .filter(name -> !name.isEmpty())
            .toList();
    return given.isEmpty() ? Optional.empty() : Optional.of(checked(names));
  }

  static JsonNode json(Optional<Groups> groups) {
    return groups.map(it -> Json.tree(it.names())).orElseGet(Json.MAPPER::nullNode);
  }

  private static Groups checked(List<String> names) {
    if (!names.stream().allMatch(NAME.asMatchPredicate())
        || String.join(",", names).length() > MAX_CHARACTERS) {
      throw new Problem(
          400,
          "A group's name is not empty, and has no space at either end. All together have up to %d characters."
              .formatted(MAX_CHARACTERS));
    }
    return Groups.of(names);
  }
}
