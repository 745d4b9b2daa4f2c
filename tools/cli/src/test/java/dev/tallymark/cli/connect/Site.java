package dev.tallymark.cli.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.cli.cluster.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** A fleet and a broker, and the connectors between them. */
final class Site implements AutoCloseable {
  final Broker broker;
  final Cluster cluster;
  final KafkaProducer<byte[], byte[]> producer;
  private final Path temp;
  private final List<Connector> connectors = new ArrayList<>();

  Site(Path temp, Object... options) throws Exception {
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
    this.temp = temp;
    broker = new Broker(temp.resolve("kafka"));
    try {
      cluster = Cluster.up(temp, options);
    } catch (Exception | AssertionError e) {
      broker.close();
      throw e;
    }
    producer = broker.producer(Map.of());
  }

  void topic(String name, int partitions) throws Exception {
    broker.admin.createTopics(List.of(new NewTopic(name, partitions, (short) 1))).all().get();
  }

  /** {@code line} has the arguments, apart from where the fleet and the broker are. */
  Connector start(String line) throws IOException {
    var arguments = new ArrayList<Object>(List.of(line.split(" ", -1)));
    arguments.addAll(List.of("--cluster", cluster.dir()));
    if (line.startsWith("kafka")) {
      arguments.addAll(List.of("--brokers", broker.address));
    }
    connectors.add(new Connector(temp, arguments.toArray()));
    return connectors.getLast();
  }

  static ProducerRecord<byte[], byte[]> record(String topic, int partition, String value) {
    return new ProducerRecord<>(topic, partition, null, value.getBytes(UTF_8));
  }

  static ProducerRecord<byte[], byte[]> mark(String topic, int partition, long through) {
    var record = record(topic, partition, "");
    record.headers().add("tallymark-close", Long.toString(through).getBytes(UTF_8));
    return record;
  }

  /** The parcels that a depot holds in a stream. */
  List<String> parcels(String depot, String stream) throws Exception {
    return cluster
        .node(depot + "-b")
        .insist("GET", "/v1/facts/" + stream, "")
        .is(200)
        .text()
        .lines()
        .map(line -> dev.tallymark.server.Json.MAPPER.readTree(line).get("parcel").asString())
        .toList();
  }

  /** How far a depot has closed its scans. Asking closes nothing that matters. */
  long closed(String depot) throws Exception {
    return cluster
        .node(depot + "-b")
        .insist("POST", "/v1/close", "{\"through\": 0, \"streams\": [\"scan\"]}")
        .is(200)
        .json()
        .path("already")
        .asLong(0);
  }

  void withdrawClaims(String depot) throws Exception {
    var node = cluster.node(depot + "-b");
    var removal = dev.tallymark.server.Json.object();
    node.insist("GET", "/v1/sources", "")
        .is(200)
        .json()
        .path("claims")
        .propertyNames()
        .forEach(removal.putObject("claims")::putNull);
    if (!removal.path("claims").isEmpty()) {
      node.insist("PUT", "/v1/sources", removal.toString()).is(200);
    }
  }

  static void eventually(Connector needed, String what, Callable<Boolean> condition)
      throws Exception {
    Shell.eventually(
        what,
        () -> {
          needed.requireAlive();
          return condition.call();
        });
  }

  @Override
  public void close() throws IOException, InterruptedException {
    connectors.forEach(Connector::close);
    producer.close(java.time.Duration.ZERO);
    broker.close();
    cluster.close();
  }
}
