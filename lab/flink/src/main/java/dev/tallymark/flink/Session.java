package dev.tallymark.flink;

import dev.tallymark.bench.run.Cluster;
import dev.tallymark.flink.job.Job;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint;
import org.apache.flink.runtime.taskexecutor.TaskManagerRunner;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A JobManager and two TaskManagers: {@code t0} runs the whole job, and {@code t1} is its spare.
 */
final class Session {
  private final Path directory;
  private final int restPort = Processes.freePort();
  private final Cluster.Node manager;
  private final List<Cluster.Node> workers = new ArrayList<>();

  Session(Processes processes, int slots, int heartbeatTimeout, List<String> workerOptions)
      throws IOException {
    directory = processes.directory();
    Files.writeString(
        directory.resolve("config.yaml"),
        Processes.resource("config.yaml")
            .formatted(
                Processes.freePort(),
                restPort,
                slots,
                directory.resolve("checkpoints").toUri(),
                heartbeatTimeout));
    manager =
        processes.describe(
            "jobmanager",
            List.of("-Xmx1g", "-XX:+UseSerialGC"),
            StandaloneSessionClusterEntrypoint.class.getName(),
            "--configDir",
            directory.toString());
    for (String name : List.of("t0", "t1")) {
      workers.add(
          processes.describe(
              name,
              workerOptions,
              TaskManagerRunner.class.getName(),
              "--configDir",
              directory.toString()));
    }
    Processes.start(manager);
    Processes.start(workers.getFirst());
  }

  List<Cluster.Node> nodes() {
    return Stream.concat(workers.stream(), Stream.of(manager)).toList();
  }

  /** Returns when the job is accepted. */
  JobClient submit(Job job, List<String> programs) throws Exception {

    Configuration configuration = GlobalConfiguration.loadConfiguration(directory.toString());
    var flink =
        StreamExecutionEnvironment.createRemoteEnvironment("127.0.0.1", restPort, configuration);
    job.define(flink, programs);
    return flink.executeAsync("northgate");
  }

  void awaitSlotsTaken() throws InterruptedException {
    Patience.until("the job's slots", () -> overview().path("slots-available").asInt(-1) == 0);
  }

  /** Only once the job is placed, so that it is known who runs it. */
  void startSpare() throws IOException {
    Processes.start(workers.getLast());
  }

  void awaitWorkers(int count) throws InterruptedException {
    Patience.until(
        count + " TaskManagers", () -> overview().path("taskmanagers").asInt(0) == count);
  }

  /** Takes a checkpoint now, and returns when it is complete. */
  void checkpoint(JobClient job) throws IOException, InterruptedException {
    String path = "/jobs/" + job.getJobID() + "/checkpoints";
    String trigger = call("POST", path).path("request-id").asString();
    Patience.until(
        "a checkpoint",
        () -> call("GET", path + "/" + trigger).at("/operation/checkpointId").isNumber());
  }

  long diskMib() {
    return Processes.diskMib(directory.resolve("checkpoints"), _ -> true);
  }

  private JsonNode overview() throws IOException {
    return call("GET", "/overview");
  }

  private JsonNode call(String method, String path) throws IOException {
    var connection =
        (HttpURLConnection)
            URI.create("http://127.0.0.1:" + restPort + path).toURL().openConnection();
    connection.setRequestMethod(method);
    try (InputStream in = connection.getInputStream()) {
      return JsonMapper.shared().readTree(in);
    }
  }
}
