package dev.tallymark.flink;

import dev.tallymark.bench.run.Cluster;
import dev.tallymark.flink.job.Job;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;

/**
 * Two Kafka brokers, each with a replica of everything. The first is the controller too. As our
 * depots do, they sync each record to disk.
 */
record Brokers(String addresses, List<Cluster.Node> nodes, Path data) {
  /** The streams that neither program reads are made as durable, in a topic of their own. */
  static final String OTHER_STREAMS = "others";

  static final int OTHER_PARTITIONS = 8;

  static Brokers start(Processes processes) throws IOException {
    String cluster = Uuid.randomUuid().toString();
    String controller = "127.0.0.1:" + Processes.freePort();
    Path data = processes.directory().resolve("kafka");
    var addresses = new ArrayList<String>();
    var nodes = new ArrayList<Cluster.Node>();
    for (int id = 0; id < 2; id++) {
      String name = "broker" + id;
      addresses.add("127.0.0.1:" + Processes.freePort());
      Path file = processes.directory().resolve(name + ".properties");
      Files.writeString(
          file,
          Processes.resource("broker.properties")
              .formatted(
                  id,
                  id == 0 ? "broker,controller" : "broker",
                  "PLAINTEXT://"
                      + addresses.getLast()
                      + (id == 0 ? ",CONTROLLER://" + controller : ""),
                  controller,
                  data.resolve(name)));
      StorageTool.execute(
          new String[] {"format", "--cluster-id=" + cluster, "--config=" + file},
          new PrintStream(OutputStream.nullOutputStream()));
      nodes.add(
          processes.describe(
              name,
              List.of(
                  "-Xms1g",
                  "-Xmx1g",
                  "-XX:+UseG1GC",
                  "-XX:MaxGCPauseMillis=20",
                  "-XX:ParallelGCThreads=4"),
              "kafka.Kafka",
              file.toString()));
      Processes.start(nodes.getLast());
    }
    return new Brokers(String.join(",", addresses), nodes, data);
  }

  /** Of the logs alone, since the indexes are sparse files. */
  long diskMib() {
    return Processes.diskMib(data, name -> name.endsWith(".log"));
  }

  /** Waits for both brokers. */
  void createTopics(int depots) throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", addresses))) {
      Patience.until("both brokers", () -> admin.describeCluster().nodes().get().size() == 2);
      admin
          .createTopics(
              List.of(
                  new NewTopic(Job.TOPIC, depots, (short) 2),
                  new NewTopic(OTHER_STREAMS, OTHER_PARTITIONS, (short) 2)))
          .all()
          .get();
    }
  }
}
