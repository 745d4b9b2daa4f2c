package dev.tallymark.proxy;

import dev.tallymark.server.Json;
import dev.tallymark.server.http.Problem;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;

/**
 * What {@code PUT /faults} asks for. The shares are chances, for each message.
 *
 * @param lines if there are any, only what crosses the edge of these is delayed or damaged
 * @param siteLines by depot. Messages cross these after any other fault.
 * @param cut nodes, and depots whose whole site is cut off
 */
record Faults(
    long seed,
    int minDelayMillis,
    int maxDelayMillis,
    double reorder,
    double duplicate,
    double drop,
    double corrupt,
    Set<String> lines,
    Set<String> cut,
    Optional<Path> tap,
    Map<String, SiteLine.Shape> siteLines) {
  static final Faults NONE = parse(Json.object(), _ -> false);

  private static final int MAX_DELAY_MILLIS = 3_600_000;

  /** A mistake is refused, since a fault that silently fails to happen makes a test pass. */
  static Faults parse(JsonNode json, Predicate<String> isNodeOrDepot) {
    var known =
        List.of(
            "seed",
            "delay_ms",
            "reorder",
            "duplicate",
            "drop",
            "corrupt",
            "lines",
            "cut",
            "tap",
            "site_lines");
    require(known.containsAll(json.propertyNames()), "The faults are " + String.join(", ", known));
    require(
        !json.hasNonNull("seed") || json.get("seed").isIntegralNumber(), "`seed` is an integer");
    require(!json.hasNonNull("tap") || json.get("tap").isString(), "`tap` is the path of a file");
    int[] delay = json.hasNonNull("delay_ms") ? delay(json.get("delay_ms")) : new int[2];
    return new Faults(
        json.hasNonNull("seed") ? json.get("seed").bigIntegerValue().longValue() : 0,
        delay[0],
        delay[1],
        share(json, "reorder"),
        share(json, "duplicate"),
        share(json, "drop"),
        share(json, "corrupt"),
        names(json, "lines", isNodeOrDepot),
        names(json, "cut", isNodeOrDepot),
        json.hasNonNull("tap")
            ? Optional.of(Path.of(json.get("tap").stringValue()))
            : Optional.empty(),
        siteLines(json.path("site_lines"), isNodeOrDepot));
  }

  private static Map<String, SiteLine.Shape> siteLines(JsonNode json, Predicate<String> isKnown) {
    String form = "`site_lines` is like {\"d001\": {\"delay_ms\": 30, \"kbit_s\": 2000}}";
    require(json.isMissingNode() || json.isNull() || json.isObject(), form);
    var lines = new HashMap<String, SiteLine.Shape>();
    json.forEachEntry(
        (depot, line) -> {
          require(isKnown.test(depot), "There is no depot " + depot + " for `site_lines`");
          require(
              line.isObject()
                  && List.of("delay_ms", "kbit_s").containsAll(line.propertyNames())
                  && line.valueStream().allMatch(value -> value.isInt() && value.intValue() >= 0),
              form);
          lines.put(
              depot,
              new SiteLine.Shape(line.path("delay_ms").asInt(0), line.path("kbit_s").asInt(0)));
        });
    return lines;
  }

  private static int[] delay(JsonNode json) {
    String form = "`delay_ms` is [least, most], from 0 to " + MAX_DELAY_MILLIS;
    require(
        json.isArray() && json.size() == 2 && json.valueStream().allMatch(JsonNode::isNumber),
        form);
    double least = json.get(0).doubleValue();
    double most = json.get(1).doubleValue();
    require(0 <= least && least <= most && most <= MAX_DELAY_MILLIS, form);
    return new int[] {(int) least, (int) most};
  }

  private static double share(JsonNode json, String name) {
    if (!json.hasNonNull(name)) {
      return 0;
    }
    JsonNode share = json.get(name);
    require(
        share.isNumber() && share.doubleValue() >= 0 && share.doubleValue() <= 1,
        "`" + name + "` is a chance, from 0 to 1");
    return share.doubleValue();
  }

  private static Set<String> names(
      JsonNode faults, String member, Predicate<String> isNodeOrDepot) {
    require(
        !faults.hasNonNull(member) || faults.get(member).isArray(),
        "`" + member + "` lists nodes and depots");
    var names = new HashSet<String>();
    for (JsonNode name : faults.path(member)) {
      require(
          name.isString() && isNodeOrDepot.test(name.stringValue()),
          "There is no node or depot " + name + " for `" + member + "`");
      names.add(name.stringValue());
    }
    return names;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Problem(400, otherwise + ".");
    }
  }

  /** {@code siteOf} gives a depot node's depot, and any other node itself. */
  boolean separates(String from, String to, UnaryOperator<String> siteOf) {
    return crosses(cut, from, to, siteOf);
  }

  boolean spares(String from, String to, UnaryOperator<String> siteOf) {
    return !lines.isEmpty() && !crosses(lines, from, to, siteOf);
  }

  private static boolean crosses(
      Set<String> edges, String from, String to, UnaryOperator<String> siteOf) {
    if (edges.isEmpty()) {
      return false;
    }
    String here = siteOf.apply(from);
    String there = siteOf.apply(to);
    return edges.contains(from)
        || edges.contains(to)
        || (!here.equals(there) && (edges.contains(here) || edges.contains(there)));
  }
}
