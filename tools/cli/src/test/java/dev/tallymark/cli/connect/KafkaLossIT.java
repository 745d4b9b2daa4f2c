package dev.tallymark.cli.connect;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import dev.tallymark.cli.cluster.Shell;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The source never closes over a record that it has not read. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class KafkaLossIT {
  private Path temp;
  private Site site;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    this.temp = temp;
    Files.writeString(
        Files.createDirectories(temp.resolve("a fleet/config")).resolve("manual-depots.txt"),
        "d000\n");
    site = new Site(temp, "--depots", 1, "--tallies", 1);
  }

  @AfterAll
  void down() throws Exception {
    site.close();
  }

  /** The tests share a depot, and an earlier one's source would hold back a later one's closes. */
  @BeforeEach
  void retireEarlierSources() throws Exception {
    site.withdrawClaims("d000");
  }

  @Test
  void recordsThatTakeTheOffsetsOfLostOnesAreRead() throws Exception {
    site.topic("cut", 1);
    send("cut", "synced", 100);
    Path segment = temp.resolve("kafka/data/cut-0/00000000000000000000.log");
    long synced = Files.size(segment);
    send("cut", "unsynced", 100);
    site.producer.send(Site.mark("cut", 0, 200)).get();
    String line = "kafka-source --depot d000 --topic cut=scan --closes marks --group cut";
    try (Connector source = site.start(line)) {
      Site.eventually(source, "the commit", () -> site.broker.committed("cut") == 3);
    }
    site.broker.kill();
    try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      file.truncate(synced);
    }
    site.broker.start();
    try (var producer = site.broker.producer(Map.of())) {
      for (String parcel : List.of("A", "B", "C")) {
        producer.send(Site.record("cut", 0, scan(parcel, "d000", 300))).get();
      }
      producer.send(Site.mark("cut", 0, 400)).get();
    }
    try (Connector source = site.start(line)) {
      Site.eventually(source, "the close", () -> site.closed("d000") == 400);
    }
    assertThat(site.parcels("d000", "scan")).contains("A", "B", "C");
  }

  @Test
  void aGroupWithNoOffsetsDoesNotSkipRecordsThatWereDeleted() throws Exception {
    site.topic("aged", 1);
    send("aged", "deleted unread", 500);
    site.broker
        .admin
        .deleteRecords(Map.of(new TopicPartition("aged", 0), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();
    assertThat(
            site.start("kafka-source --depot d000 --topic aged=scan --closes marks --group aged")
                .lastWords())
        .contains("no longer has");
  }

  @Test
  void norAreThoseThatCompactionHasDeleted() throws Exception {
    Map<String, String> settings =
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0");
    var topic = new NewTopic("compacted", 1, (short) 1).configs(settings);
    site.broker.admin.createTopics(List.of(topic)).all().get();
    String line = "kafka-source --depot d000 --topic compacted=scan --closes marks --group compact";
    sendWithKey("compacted", "read", 1_000);
    try (Connector source = site.start(line)) {
      Site.eventually(source, "the commit", () -> site.broker.committed("compact") == 1);
    }
    sendWithKey("compacted", "twice", 1_000);
    sendWithKey("compacted", "twice", 2_000);
    sendWithKey("compacted", "last", 3_000);
    Shell.eventually("the compaction", () -> site.broker.read("compacted").size() == 3);

    assertThat(site.start(line).lastWords()).contains("is compacted");
    assertThat(site.broker.committed("compact")).isEqualTo(1);
  }

  /** These are commits of this build and of two earlier ones, which may be another fleet's. */
  @ParameterizedTest
  @CsvSource({"shared, tallymark", "signed, 5/2/0 0123456789abcdefghij-_", "unsigned, 5"})
  void aSourceDoesNotGoOnFromOffsetsThatOnlyKafkaHas(String topic, String metadata)
      throws Exception {
    site.topic(topic, 1);
    send(topic, topic + ", read by a trial", 1_000);
    send(topic, topic + ", read by nobody", 1_000);
    var commit = Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(1, metadata));
    site.broker.admin.alterConsumerGroupOffsets(topic, commit).all().get();
    try (Connector source =
        site.start(
            "kafka-source --depot d000 --topic %s=scan --closes marks --group %s"
                .formatted(topic, topic))) {
      Site.eventually(source, "the commit", () -> site.broker.committed(topic) == 2);
    }
    assertThat(site.parcels("d000", "scan"))
        .contains(topic + ", read by a trial", topic + ", read by nobody");
  }

  @Test
  void anOperatorsResetSkipsABadRecordAndNoOther() throws Exception {
    site.topic("skip", 1);
    send("skip", "before the bad one", 1_000);
    site.producer.send(Site.record("skip", 0, "bad")).get();
    send("skip", "after the bad one", 1_000);
    String line = "kafka-source --depot d000 --topic skip=scan --closes marks --group skip";
    assertThat(site.start(line).lastWords()).contains("skip/0/1 was refused");

    var reset = Map.of(new TopicPartition("skip", 0), new OffsetAndMetadata(2));
    site.broker.admin.alterConsumerGroupOffsets("skip", reset).all().get();
    try (Connector source = site.start(line)) {
      Site.eventually(source, "the commit", () -> site.broker.committed("skip") == 3);
    }
    assertThat(site.parcels("d000", "scan")).contains("before the bad one", "after the bad one");
  }

  @Test
  void aMarkOrAFactFromTheFarFutureIsSetAside() throws Exception {
    site.topic("future", 1);
    site.topic("rejects", 1);
    long nextYear = System.currentTimeMillis() + Duration.ofDays(365).toMillis();
    send("future", "too soon", nextYear);
    site.producer.send(Site.mark("future", 0, nextYear)).get();
    try (Connector source =
        site.start(
            "kafka-source --depot d000 --topic future=scan --closes marks --group future --rejects rejects")) {
      Site.eventually(source, "the commit", () -> site.broker.committed("future") == 2);
    }
    assertThat(site.broker.read("rejects")).hasSize(2);
  }

  @Test
  void soIsARecordThatFitsItsTopicOnlyCompressed() throws Exception {
    site.topic("packed", 1);
    site.topic("unpacked", 1);
    String large = "x".repeat(3 << 20);
    try (var producer =
        site.broker.producer(Map.of("compression.type", "gzip", "max.request.size", 4 << 20))) {
      producer.send(Site.record("packed", 0, large)).get();
    }
    // Kafka's own default must not clash with the source's shorter timeouts.
    Path settings = Files.writeString(temp.resolve("kafka.properties"), "request.timeout.ms=30000");
    try (Connector source =
        site.start(
            "kafka-source --depot d000 --topic packed=scan --closes marks --group packed --rejects unpacked --kafka-config "
                + settings)) {
      Site.eventually(source, "the commit", () -> site.broker.committed("packed") == 1);
    }
    assertThat(site.broker.read("unpacked").getFirst().value().equals(large)).isTrue();
  }

  @Test
  void neitherAProducerNorTheDepotsTokenCanEndAListedDepot() throws Exception {
    site.topic("ending", 1);
    site.topic("refused", 1);
    site.producer.send(Site.mark("ending", 0, Long.MAX_VALUE)).get();
    try (Connector source =
        site.start(
            "kafka-source --depot d000 --topic ending=scan --closes marks --group ending --rejects refused")) {
      Site.eventually(source, "the commit", () -> site.broker.committed("ending") == 1);
    }
    assertThat(site.broker.read("refused")).hasSize(1);
    site.cluster
        .node("d000-a")
        .insist("POST", "/v1/close", "{\"through\": " + Long.MAX_VALUE + "}")
        .is(403);
  }

  @Test
  void aListedDepotIsNotHandedToTheClock() throws Exception {
    site.cluster
        .node("d000-a")
        .as(site.cluster.adminToken())
        .insist("PUT", "/v1/clock", "{\"mode\": \"wall\"}")
        .is(409);
  }

  @Test
  void theSourceClosesNoFurtherThanTheDepotsTimeOfDay() throws Exception {
    site.topic("idle", 1);
    var closes = new CopyOnWriteArrayList<Long>();
    HttpServer depot = fakeNode("manual", closes);
    try (Connector source =
        site.start(
            "kafka-source --depot d000 --topic idle=scan --closes clock --grace 0s --group idle --url "
                + urlOf(depot))) {
      Site.eventually(source, "a close", () -> !closes.isEmpty());
    } finally {
      depot.stop(0);
    }
    assertThat(closes).allMatch(through -> through <= 1_000_000 - 5_000);
  }

  @Test
  void aReplicaThatWouldCloseByItselfIsRefused() throws Exception {
    HttpServer owner = fakeNode("manual", new ArrayList<>());
    HttpServer replica = fakeNode("wall", new ArrayList<>());
    try {
      assertThat(
              site.start(
                      "kafka-source --depot d000 --topic any=scan --closes clock --url "
                          + urlOf(owner)
                          + ","
                          + urlOf(replica))
                  .lastWords())
          .contains("manual-depots.txt");
    } finally {
      owner.stop(0);
      replica.stop(0);
    }
  }

  @Test
  void theUrlOfAnotherDepotIsRefused() throws Exception {
    Path token = Files.writeString(temp.resolve("token"), "token");
    HttpServer other = fakeNode("manual", new ArrayList<>());
    try {
      assertThat(
              site.start(
                      "kafka-source --depot d001 --topic any=scan --closes clock --url "
                          + urlOf(other)
                          + " --token-file "
                          + token)
                  .lastWords())
          .contains("a node of d001");
    } finally {
      other.stop(0);
    }
  }

  @Test
  void aRestartAloneDoesNotAcceptTheLossOfATopic() throws Exception {
    site.topic("again", 1);
    send("again", "first", 1_000);
    String line = "kafka-source --depot d000 --topic again=scan --closes marks --group again";
    Connector source = site.start(line);
    Site.eventually(source, "the commit", () -> site.broker.committed("again") == 1);
    site.broker.admin.deleteTopics(List.of("again")).all().get();
    Shell.eventually("the offsets to go with the topic", () -> site.broker.committed("again") == 0);
    site.topic("again", 1);
    assertThat(source.lastWords()).contains("made again");
    assertThat(site.start(line).lastWords()).contains("made again");
  }

  @Test
  void aTopicThatWasMadeAgainWhileTheSourceWasDownStopsItUntilAReset() throws Exception {
    String line = readAndThenLose("unseen");
    assertThat(site.start(line).lastWords()).contains("made again");
    assertThat(site.start(line).lastWords()).contains("made again");

    site.broker
        .admin
        .alterConsumerGroupOffsets(
            "unseen", Map.of(new TopicPartition("unseen", 0), new OffsetAndMetadata(0)))
        .all()
        .get();
    for (int records = 1; records <= 2; records++) {
      send("unseen", "new " + records, 1_000);
      long sent = records;
      try (Connector source = site.start(line)) {
        Site.eventually(source, "the commit", () -> site.broker.committed("unseen") == sent);
      }
    }
    assertThat(site.parcels("d000", "scan")).contains("new 1", "new 2");
  }

  @Test
  void aKafkaThatLostEverythingWhileTheSourceWasDownStopsIt() throws Exception {
    String line = readAndThenLose("wiped");
    send("wiped", "next", 1_000);
    try (Connector source = site.start(line)) {
      assertThat(
              catchThrowable(
                  () ->
                      Site.eventually(
                          source, "a commit", () -> site.broker.committed("wiped") == 1)))
          .as("the source went on without a word")
          .isNotNull()
          .hasMessageContaining("made again");
    }
  }

  @Test
  void aTopicThatIsMadeAgainUnderARunningSourceLetsNoClosePass() throws Exception {
    site.topic("under", 1);
    var closes = new CopyOnWriteArrayList<Long>();
    var hold = new AtomicBoolean();
    var held = new CountDownLatch(1);
    var remade = new CountDownLatch(1);
    var now = new AtomicLong(1_000_000);
    HttpServer depot =
        fakeNode(
            "manual",
            closes,
            path -> {
              // The source asks the time between its survey and its close.
              if (path.equals("/v1/clock") && hold.getAndSet(false)) {
                held.countDown();
                remade.await();
                closes.clear();
              }
              return now.addAndGet(600_000);
            });
    try (Connector source =
        site.start(
            "kafka-source --depot d000 --topic under=scan --closes clock --grace 0s --group under --url "
                + urlOf(depot))) {
      Site.eventually(source, "a close", () -> !closes.isEmpty());
      hold.set(true);
      Site.eventually(source, "the next survey", () -> held.getCount() == 0);
      site.broker.admin.deleteTopics(List.of("under")).all().get();
      site.topic("under", 1);
      send("under", "unread", 1);
      remade.countDown();
      assertThat(source.lastWords()).contains("made again");
      assertThat(closes).isEmpty();
    } finally {
      remade.countDown();
      depot.stop(0);
    }
  }

  @Test
  void anAnswerThatIsTooLargeForTheTopicComesInParts() throws Exception {
    var small = new NewTopic("parts", 1, (short) 1).configs(Map.of("max.message.bytes", "40000"));
    site.broker.admin.createTopics(List.of(small)).all().get();
    // One is too large for the topic, one for the client too, and the last is ordinary.
    String source =
        """
        .decl o(s: symbol) .output o
        o(replace(p, "é", "%s")) :- scan{parcel: p, status: "wide"}.
        """
            .formatted("😀".repeat(500));
    site.cluster
        .node("t0")
        .as(site.cluster.adminToken())
        .insist("PUT", "/v1/programs/wide", source)
        .is(201);
    List<String> parcels = List.of("é".repeat(50), "é".repeat(600), "short");
    for (String parcel : parcels) {
      String fact = scan(parcel, "d000", System.currentTimeMillis()).replace("arrive", "wide");
      site.cluster.node("d000-a").insist("POST", "/v1/facts/scan", fact).is(200);
    }
    var wanted = parcels.stream().map(parcel -> parcel.replace("é", "😀".repeat(500))).toList();
    try (Connector sink =
        site.start("kafka-sink --program wide --topic parts --cursor " + temp.resolve("wide"))) {
      Site.eventually(sink, "all answers", () -> joined("parts").containsAll(wanted));
    }
  }

  @Test
  void aSinkOfTwoProgramsGoesOnOnceKafkaTakesRecordsAgain() throws Exception {
    // It refuses each record that is not from this very millisecond.
    String age = "message.timestamp.before.max.ms";
    var strict = new NewTopic("strict", 1, (short) 1).configs(Map.of(age, "0"));
    site.broker.admin.createTopics(List.of(strict)).all().get();
    var admin = site.cluster.node("t0").as(site.cluster.adminToken());
    String source = ".decl o(s: symbol) .output o o(p) :- scan{parcel: p, status: \"%s\"}.";
    for (String name : List.of("refused", "idle")) {
      admin.insist("PUT", "/v1/programs/" + name, source.formatted(name)).is(201);
    }
    String fact = scan("P", "d000", System.currentTimeMillis()).replace("arrive", "refused");
    site.cluster.node("d000-a").insist("POST", "/v1/facts/scan", fact).is(200);

    try (Connector sink =
        site.start(
            "kafka-sink --program refused,idle --topic strict --cursor " + temp.resolve("two"))) {
      Site.eventually(sink, "the refusal", () -> sink.words().contains("Kafka refused a record"));
      var lift = new AlterConfigOp(new ConfigEntry(age, ""), AlterConfigOp.OpType.DELETE);
      var topic = new ConfigResource(ConfigResource.Type.TOPIC, "strict");
      site.broker.admin.incrementalAlterConfigs(Map.of(topic, List.of(lift))).all().get();

      Site.eventually(sink, "the answer", () -> joined("strict").contains("P"));
      Path cursor = temp.resolve("two/refused.cursor");
      Site.eventually(
          sink, "its cursor", () -> !Files.readString(cursor).startsWith("expired-at-first"));
    }
  }

  /** The values of the answers that a topic has whole, or in all their parts. */
  private List<String> joined(String topic) throws Exception {
    var bodies = new ArrayList<String>();
    var copies = new HashMap<String, TreeMap<Integer, String>>();
    for (var record : site.broker.read(topic)) {
      var value = Json.MAPPER.readTree(record.value());
      if (record.headers().lastHeader("tallymark-part") == null) {
        bodies.add(record.value());
        continue;
      }
      var parts = copies.computeIfAbsent(value.get("copy").asString(), _ -> new TreeMap<>());
      parts.put(value.get("part").asInt(), value.get("text").asString());
      if (parts.size() == value.get("parts").asInt()) {
        bodies.add(String.join("", parts.values()));
      }
    }
    return bodies.stream().map(body -> Json.MAPPER.readTree(body).at("/row/s").asString()).toList();
  }

  /** Makes a topic again while its source is down, and returns that source's arguments. */
  private String readAndThenLose(String topic) throws Exception {
    site.topic(topic, 1);
    send(topic, "read", 1_000);
    String line =
        "kafka-source --depot d000 --topic %s=scan --closes marks --group %s"
            .formatted(topic, topic);
    try (Connector source = site.start(line)) {
      Site.eventually(source, "the commit", () -> site.broker.committed(topic) == 1);
    }
    send(topic, "never read", 1_000);
    site.broker.admin.deleteTopics(List.of(topic)).all().get();
    Shell.eventually("the offsets to go with the topic", () -> site.broker.committed(topic) == 0);
    site.topic(topic, 1);
    return line;
  }

  /** A new producer knows nothing of a topic that had this name before. */
  private void send(String topic, String parcel, long at) throws Exception {
    try (var producer = site.broker.producer(Map.of())) {
      producer.send(Site.record(topic, 0, scan(parcel, "d000", at))).get();
    }
  }

  private void sendWithKey(String topic, String parcel, long at) throws Exception {
    byte[] fact = scan(parcel, "d000", at).getBytes(UTF_8);
    // Its timestamp must begin a new segment, since the last one is never compacted.
    Thread.sleep(10);
    site.producer.send(new ProducerRecord<>(topic, 0, parcel.getBytes(UTF_8), fact)).get();
  }

  /** Its time of day is far behind this machine's, and it has one reply to every call. */
  private static HttpServer fakeNode(String clock, List<Long> closes) throws IOException {
    return fakeNode(clock, closes, _ -> 1_000_000);
  }

  private interface TimeOfDay {
    long forCallTo(String path) throws InterruptedException;
  }

  private static HttpServer fakeNode(String clock, List<Long> closes, TimeOfDay now)
      throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (exchange.getRequestURI().getPath().equals("/v1/close")) {
              closes.add(Json.MAPPER.readTree(exchange.getRequestBody()).get("through").asLong());
            }
            byte[] reply =
                "{'depot': 'd000', 'clock': '%s', 'streams': [{'name': 'scan'}], 'now': %d}"
                    .formatted(clock, now.forCallTo(exchange.getRequestURI().getPath()))
                    .replace('\'', '"')
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(200, reply.length);
            exchange.getResponseBody().write(reply);
          } catch (InterruptedException e) {
            throw new IOException(e);
          }
        });
    server.start();
    return server;
  }

  private static String urlOf(HttpServer server) {
    return "http://localhost:" + server.getAddress().getPort();
  }
}
