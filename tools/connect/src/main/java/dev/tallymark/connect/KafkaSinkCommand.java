package dev.tallymark.connect;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.producer.Producer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallymark connect kafka-sink}. */
@Command(
    name = "kafka-sink",
    sortOptions = false,
    description =
        "Writes programs' answers to a topic, keyed by their identity, with the seal in a header.")
final class KafkaSinkCommand implements Callable<Integer> {
  @Option(
      names = "--topic",
      required = true,
      paramLabel = "TOPIC",
      description = "Where the answers go. Compact it to be rid of repeats.")
  private String topic;

  @Mixin private RelayOptions relay;
  @Mixin private KafkaOptions kafka;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Producer<byte[], byte[]> producer = kafka.producer();
    TopicWatch.start(kafka.admin(), producer, topic);
    relay.run(() -> new KafkaSink(new Outlet(producer, topic)));
    return 0;
  }
}
