package dev.tallymark.server.http;

import dev.tallymark.node.estimate.Estimate;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.server.Json;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** An estimate as clients see it, and the refusal of a program that cannot fit. */
final class EstimateJson {
  private EstimateJson() {}

  static ObjectNode of(Examiner.Accepted accepted, FleetProfile fleet) {
    Estimate estimate = accepted.estimate();
    ObjectNode json =
        Json.object()
            .put("fits", estimate.refusal().isEmpty())
            .put("local_work", accepted.localWork().word())
            .put("memory_bytes", estimate.memoryBytes())
            .put("shared_bytes", estimate.sharedBytes())
            .put("depot_bytes", estimate.depotBytes())
            .put("growth_bytes_per_day", estimate.growthBytesPerDay())
            .put("backfill_facts", estimate.backfillFacts())
            .put("backfill_ms", estimate.backfillMillis())
            .put("depots_reporting", fleet.depots().size())
            .set("reads_from", StartJson.of(accepted.compiled().lookBack()));
    estimate.refusal().ifPresent(why -> json.put("advice", why));
    return json;
  }

  static void requireFit(Examiner.Accepted accepted, FleetProfile fleet) {
    Estimate estimate = accepted.estimate();
    if (estimate.refusal().isPresent()) {
      String detail = estimate.refusal().get() + " The admin can add it anyway, with `force=true`.";
      ObjectNode diagnostic =
          Json.object().put("severity", "error").put("code", "does-not-fit").put("message", detail);
      throw new Problem(422, detail)
          .with("estimate", of(accepted, fleet))
          .with("diagnostics", List.of(diagnostic));
    }
  }
}
