package dev.tallymark.server.http;

import dev.tallymark.node.link.Lateness;
import dev.tallymark.node.link.SiteReport;
import dev.tallymark.server.Json;
import java.util.Collection;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** How late facts reach each depot, and what allowance would keep a share of them. */
final class LatenessJson {
  static final double USUAL_SHARE = 0.999;

  private LatenessJson() {}

  static double share(Exchange exchange) {
    String text = exchange.query("keep").orElse(String.valueOf(USUAL_SHARE));
    double share =
        text.matches("[01]?(\\.[0-9]{1,12})?") && !text.isEmpty() ? Double.parseDouble(text) : 0;
    if (share <= 0 || share > 1) {
      throw new Problem(
          400, "`keep` is the share of facts to keep: above 0 and at most 1, such as 0.999.");
    }
    return share;
  }

  /** Of the depots that close by the clock. */
  static ObjectNode of(Collection<SiteReport> reports, double share) {
    ObjectNode json = Json.object().put("keep", share);
    ArrayNode depots = json.putArray("depots");
    for (SiteReport report : reports) {
      report
          .allowanceMillis()
          .ifPresent(
              allowance -> {
                Lateness lateness = report.lateness();
                ObjectNode depot =
                    depots
                        .addObject()
                        .put("depot", report.depot())
                        .put("allowance_ms", allowance)
                        .put("facts", lateness.facts())
                        .put("within_allowance", lateness.keptBy(allowance));
                lateness
                    .allowanceToKeep(share)
                    .ifPresent(millis -> depot.put("allowance_needed_ms", millis));
              });
    }
    return json;
  }
}
