package dev.tallymark.cli.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.InProcess;
import dev.tallymark.cli.cluster.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A compacted topic as a reference, at an office that the fleet was founded with. */
class KafkaReferenceIT {
  private static final long BEGUN = System.currentTimeMillis() - 60_000;
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock)
      .reference account(customer: symbol key, at: time clock, tier: symbol)
      """;

  @Test
  void recordsAndTombstonesTakeEffectInTheirOrderAndTheClockThenCloses(@TempDir Path temp)
      throws Exception {
    Path schema = Files.writeString(temp.resolve("schema.dl"), SCHEMA);
    try (var site =
        new Site(
            temp,
            "--depots",
            1,
            "--tallies",
            1,
            "--office",
            "--allowance",
            "1s",
            "--schema",
            schema)) {
      site.topic("accounts", 1);
      send(site, "ann", "{\"customer\": \"ann\", \"tier\": \"gold\"}");
      send(
          site,
          "bob",
          "{\"customer\": \"bob\", \"tier\": \"gold\", \"at\": \"2026-01-01T00:00:00Z\"}");
      send(site, "cy", "{\"customer\": \"cy\", \"tier\": \"gold\"}");
      send(site, "ann", "{\"customer\": \"ann\", \"tier\": \"basic\"}");
      long march = Instant.parse("2026-03-01T00:00:00Z").toEpochMilli();
      site.producer
          .send(
              new ProducerRecord<byte[], byte[]>(
                  "accounts", 0, march, "bob".getBytes(UTF_8), (byte[]) null))
          .get();
      send(site, "{\"customer\": \"cy\"}", null);
      try (Connector source =
          site.start(
              "kafka-source --depot office --topic accounts=account --closes none --group g")) {
        Site.eventually(source, "the commit", () -> site.broker.committed("g") == 6);
        Path question =
            Files.writeString(
                temp.resolve("q.dl"),
                ".decl o(c: symbol, k: symbol) .output o o(c, k) :- account{customer: c, tier: k} @ \"2026-06-01\".");
        assertThat(
                InProcess.run("ask", question, "--through", "now", "--cluster", site.cluster.dir())
                    .exits(0))
            .contains("c=ann  k=basic", "1 answer");
        Files.writeString(question, Files.readString(question).replace("06-01", "02-01"));
        assertThat(
                InProcess.run("ask", question, "--through", "now", "--cluster", site.cluster.dir())
                    .exits(0))
            .contains("c=ann  k=basic", "c=bob  k=gold", "2 answers");
      }
      site.broker
          .admin
          .createPartitions(Map.of("accounts", NewPartitions.increaseTo(2)))
          .all()
          .get();
      aSourceWhoseOffsetsAreGoneDoesNotUndoASnapshot(site, temp);
    }
  }

  /** Each pause only gives a faulty source the time to go wrong. */
  @Test
  void aFeedOutlastsAnOpenTransactionAndASourceThatIsGivenUp(@TempDir Path temp) throws Exception {
    Path schema = Files.writeString(temp.resolve("schema.dl"), SCHEMA);
    try (var site = new Site(temp, "--depots", 1, "--tallies", 1, "--office", "--schema", schema);
        var slow = site.broker.producer(Map.of("transactional.id", "slow"))) {
      site.topic("accounts", 2);
      Node office = site.cluster.node("office-a").as(site.cluster.adminToken());
      String claim = "{\"claims\": {\"first-load/old/more\": %s}}";
      office.insist("PUT", "/v1/sources", claim.formatted("\"account\"")).is(200);
      Connector source =
          site.start(
              "kafka-source --depot office --topic accounts=account --closes none --group g");
      site.producer.send(account(0, 1, "bob", "gold")).get();
      Site.eventually(source, "the first row", () -> rowsAt(office).contains("bob"));

      slow.initTransactions();
      slow.beginTransaction();
      slow.send(account(0, 2, "ann", "older")).get();
      site.producer.send(account(1, 3, "ann", "newer")).get();
      Thread.sleep(3_000);
      slow.commitTransaction();
      site.producer.send(account(0, 4, "cy", "gold")).get();
      Site.eventually(source, "the last row", () -> rowsAt(office).contains("\"cy\""));
      assertThat(rowsAt(office)).contains("newer").doesNotContain("older");

      office.insist("PUT", "/v1/sources", claim.formatted("null")).is(200);
      Path question =
          Files.writeString(
              temp.resolve("q.dl"),
              ".decl o(c: symbol) .output o o(c) :- account{customer: c} @ \"2026-06-01\".");
      assertThat(
              InProcess.run("ask", question, "--through", "now", "--cluster", site.cluster.dir())
                  .exits(0))
          .contains("3 answers");
    }
  }

  private static ProducerRecord<byte[], byte[]> account(
      int partition, long second, String customer, String tier) {
    String row = "{\"customer\": \"%s\", \"tier\": \"%s\"}".formatted(customer, tier);
    return new ProducerRecord<>(
        "accounts",
        partition,
        BEGUN + second * 1_000,
        customer.getBytes(UTF_8),
        row.getBytes(UTF_8));
  }

  private static String rowsAt(Node office) throws Exception {
    return office.insist("GET", "/v1/facts/account?current=true", "").is(200).text();
  }

  private static void aSourceWhoseOffsetsAreGoneDoesNotUndoASnapshot(Site site, Path temp)
      throws Exception {
    Path file = Files.writeString(temp.resolve("account.csv"), "customer,tier\nann,silver\n");
    InProcess.run("reference", "account", file, "--cluster", site.cluster.dir()).exits(0);
    Node office = site.cluster.node("office-a").as(site.cluster.adminToken());
    office.insist("PUT", "/v1/sources", "{\"offsets\": {\"g/accounts/0\": null}}").is(200);
    String command = "kafka-source --depot office --topic accounts=account --closes none --group g";
    try (Connector source = site.start(command)) {
      assertThat(source.lastWords()).contains("would undo the reference");
    }
    var another = Map.of(new TopicPartition("accounts", 1), new OffsetAndMetadata(0));
    site.broker.admin.alterConsumerGroupOffsets("g", another).all().get();
    try (Connector source = site.start(command)) {
      assertThat(source.lastWords()).contains("[accounts-0]", "would undo the reference");
    }
    assertThat(office.insist("GET", "/v1/facts/account?current=true", "").text())
        .contains("silver");
  }

  private static void send(Site site, String key, @Nullable String value) throws Exception {
    site.producer
        .send(
            new ProducerRecord<>(
                "accounts", key.getBytes(UTF_8), value == null ? null : value.getBytes(UTF_8)))
        .get();
  }
}
