package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ResumeIT {
  private static final long DAY = 86_400_000;
  private static final String MISSING = "/v1/programs/missing";

  @Test
  void aProgramWhoseFirstFactsHaveExpiredGoesOnFromItsProgress(@TempDir Path temp)
      throws Exception {
    try (var cluster =
        Cluster.up(
            temp,
            "--depots",
            1,
            "--tallies",
            2,
            "--clock",
            "manual",
            "--retain",
            "3d",
            "--retain-answers",
            "30d")) {
      Node admin = cluster.node("t0").as(cluster.adminToken());
      String source = Cluster.program("missing");
      admin.insist("PUT", MISSING + "?start=0", source).is(201);
      admin.insist("PUT", "/v1/programs/reached", Cluster.program("reached")).is(201);
      String scans = scan("early", "d000", DAY) + scan("pending", "d000", 10 * DAY - 1);
      cluster.node("d000-a").insist("POST", "/v1/facts/scan", scans).is(200);
      cluster.closeAll(10 * DAY);
      try (Subscriber here = admin.subscribe("missing");
          Subscriber there = cluster.node("t1").subscribe("missing")) {
        here.through(10 * DAY);
        there.through(10 * DAY);
        Shell.eventually(
            "facts to expire",
            () -> admin.get("/v1/retention").json().path("expired_through").asLong(0) > DAY);

        JsonNode resumed = admin.insist("POST", MISSING + "/resume?quotas=2", "").is(200).json();
        assertThat(resumed.get("resumed_from").asLong()).isEqualTo(10 * DAY);
        assertThat(resumed.at("/reads_from/scan").asLong()).isGreaterThan(8 * DAY);
        admin.insist("PUT", MISSING + "/priority", "{\"priority\": \"critical\"}").is(200);
        assertThat(
                admin
                    .insist("PUT", MISSING + "?start=0", source)
                    .is(200)
                    .json()
                    .get("start")
                    .asLong())
            .isZero();
        admin.insist("POST", "/v1/programs/reached/resume?quotas=2", "").is(422);

        cluster.closeAll(11 * DAY);
        assertThat(there.through(11 * DAY).column("parcel")).containsExactly("early", "pending");
      }
    }
  }
}
