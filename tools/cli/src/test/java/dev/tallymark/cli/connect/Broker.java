package dev.tallymark.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Shell;
import dev.tallymark.cli.fleet.Jvm;
import dev.tallymark.fakes.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A real Kafka broker, in a process of its own. */
final class Broker implements AutoCloseable {
  private static final String SETTINGS =
      """
      node.id=0
      process.roles=broker,controller
      listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
      controller.quorum.voters=0@%2$s
      controller.listener.names=CONTROLLER
      log.dirs=%3$s
      auto.create.topics.enable=false
      offsets.topic.num.partitions=1
      offsets.topic.replication.factor=1
      transaction.state.log.num.partitions=1
      transaction.state.log.replication.factor=1
      transaction.state.log.min.isr=1
      log.cleaner.dedupe.buffer.size=4194304
      broker.heartbeat.interval.ms=500
      broker.session.timeout.ms=4000
      """;

  final String address = freeAddress();
  final Admin admin;
  private final Path directory;
  private final Uuid clusterId = Uuid.randomUuid();
  private Process process;

  Broker(Path directory) throws Exception {
    this(directory, UnaryOperator.identity());
  }

  /** {@code change} is given the usual settings. */
  Broker(Path directory, UnaryOperator<String> change) throws Exception {
    this.directory = Files.createDirectories(directory);
    Files.writeString(
        settings(),
        change.apply(SETTINGS.formatted(address, freeAddress(), directory.resolve("data"))));
    format(settings());
    process = java("kafka.Kafka", settings().toString());
    admin = Admin.create(Map.of("bootstrap.servers", address));
  }

  private void format(Path settings) throws Exception {
    assertThat(
            java(
                    "kafka.tools.StorageTool",
                    "format",
                    "--cluster-id=" + clusterId,
                    "--config=" + settings)
                .waitFor())
        .as(Files.readString(directory.resolve("log")))
        .isZero();
  }

  /** Starts another broker of this cluster, with more settings. The caller must end it. */
  Process startAnother(int id, String more) throws Exception {
    String own =
        Files.readString(settings())
            .replace("node.id=0", "node.id=" + id)
            .replace("broker,controller", "broker")
            .replaceFirst("listeners=.*", "listeners=PLAINTEXT://" + freeAddress())
            .replaceFirst("log.dirs=.*", "$0-" + id);
    Path settings = Files.writeString(directory.resolve(id + ".properties"), own + more);
    format(settings);
    return restartAnother(id);
  }

  Process restartAnother(int id) throws IOException {
    return java("kafka.Kafka", directory.resolve(id + ".properties").toString());
  }

  void kill() {
    Connector.kill(process);
  }

  void start() throws IOException {
    process = java("kafka.Kafka", settings().toString());
  }

  KafkaProducer<byte[], byte[]> producer(Map<String, Object> more) {
    var settings = new HashMap<>(more);
    settings.put("bootstrap.servers", address);
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** All that a topic holds now. */
  List<ConsumerRecord<String, String>> read(String topic) throws Exception {
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", address, "fetch.max.wait.ms", 10),
            new StringDeserializer(),
            new StringDeserializer())) {
      var partitions =
          consumer.partitionsFor(topic).stream()
              .map(one -> new TopicPartition(topic, one.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      var records = new ArrayList<ConsumerRecord<String, String>>();
      Shell.eventually(
          "the end of " + topic,
          () -> {
            consumer.poll(Duration.ofMillis(50)).forEach(records::add);
            return ends.entrySet().stream()
                .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
          });
      return records;
    }
  }

  /** The sum of a group's offsets. */
  long committed(String group) throws ExecutionException, InterruptedException {
    return admin
        .listConsumerGroupOffsets(group)
        .partitionsToOffsetAndMetadata()
        .get()
        .values()
        .stream()
        .mapToLong(offset -> offset.offset())
        .sum();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    kill();
  }

  /** The only place from which a broker may take an OAuth provider's keys. */
  static Path keysFile(Path directory) {
    return directory.resolve("keys.json");
  }

  private Path settings() {
    return directory.resolve("broker.properties");
  }

  private Process java(String... arguments) throws IOException {
    String jars = Files.readString(Shell.HOME.resolve("tools/connect/target/broker.classpath"));
    var command =
        new ArrayList<>(
            List.of(
                Jvm.java(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=" + keysFile(directory).toUri(),
                "-cp",
                jars));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()))
        .start();
  }

  static String freeAddress() {
    return "127.0.0.1:" + TestPorts.claim();
  }
}
