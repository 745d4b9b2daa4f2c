package dev.tallymark.cli.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A long default makes many short rows far larger than the request that they came in. */
class LongDefaultsIT {
  private static final String SCHEMA =
      """
      .stream w(k: number, depot: symbol owner, at: time clock, e: symbol = "%1$s")
      .static a(k: number, note: symbol = "%1$s")
      .static b(k: number)
      """
          .formatted("x".repeat(20_000));

  @Test
  void aTrialATableAndAnAddedColumnAreMeasuredWithTheirDefaults(@TempDir Path temp)
      throws Exception {
    Path schema = Files.writeString(temp.resolve("schema.dl"), SCHEMA);
    try (Cluster cluster =
        Cluster.up(
            temp,
            "--depots",
            1,
            "--tallies",
            1,
            "--clock",
            "manual",
            "--tally-heap",
            "256m",
            "--schema",
            schema)) {
      Node admin = cluster.node("t0").as(cluster.adminToken());
      String facts =
          IntStream.range(0, 25_000)
              .mapToObj("{\"k\":%d,\"depot\":\"d000\",\"at\":1}"::formatted)
              .collect(joining(","));
      String trial = "{\"source\": \"\", \"facts\": {\"w\": [%s]}}".formatted(facts);
      assertThat(admin.insist("POST", "/v1/drafts/trial", trial).is(413).text())
          .contains("defaults");

      String rows = IntStream.range(0, 25_000).mapToObj("%d\n"::formatted).collect(joining());
      admin.insist("PUT", "/v1/statics/a", rows).is(413);
      admin.insist("PUT", "/v1/statics/a", rows.replace("\n", "\tshort\n")).is(200);

      admin.insist("PUT", "/v1/statics/b", rows).is(200);
      admin.insist("PUT", "/v1/schema", withColumnOfB(15_000)).is(422);
      admin.insist("PUT", "/v1/schema", withColumnOfB(100)).is(200);
    }
  }

  private static String withColumnOfB(int defaultLength) {
    return SCHEMA.replace(
        "b(k: number)", "b(k: number, n: symbol = \"%s\")".formatted("y".repeat(defaultLength)));
  }
}
