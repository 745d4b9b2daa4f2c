package dev.tallymark.flink.job;

import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.traffic.Geography;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.AbstractDeserializationSchema;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** The programs as one job, over one source with a partition for each depot. */
public record Job(
    String brokers,
    Geography geography,
    int subscriberPort,
    Tuning tuning,
    List<Program> analysts) {
  public static final String TOPIC = "scans";

  private static final class AsItIs extends AbstractDeserializationSchema<byte[]> {
    private static final long serialVersionUID = 1;

    @Override
    public byte[] deserialize(byte[] entry) {
      return entry;
    }
  }

  public void define(StreamExecutionEnvironment flink, List<String> programs) {
    flink.setParallelism(tuning.parallelism()).setBufferTimeout(tuning.bufferMillis());
    flink.enableCheckpointing(1000L * tuning.checkpointSeconds());
    // The first checkpoint comes at a random time, no sooner than this pause.
    flink.getCheckpointConfig().setMinPauseBetweenCheckpoints(500L * tuning.checkpointSeconds());
    KafkaSource<byte[]> source =
        KafkaSource.<byte[]>builder()
            .setBootstrapServers(brokers)
            .setTopics(TOPIC)
            .setStartingOffsets(OffsetsInitializer.earliest())
            .setValueOnlyDeserializer(new AsItIs())
            .setProperty("partition.discovery.interval.ms", "0")
            .setProperty("commit.offsets.on.checkpoint", "false")
            .setProperty("register.consumer.metrics", "false")
            .setProperty("enable.metrics.push", "false")
            .setProperty("receive.buffer.bytes", "-1")
            .setProperty("fetch.min.bytes", tuning.fetchMillis() > 0 ? "1000000" : "1")
            .setProperty(
                "fetch.max.wait.ms",
                Integer.toString(tuning.fetchMillis() > 0 ? tuning.fetchMillis() : 500))
            .build();
    DataStream<byte[]> entries =
        flink.fromSource(source, WatermarkStrategy.forGenerator(_ -> new Closes()), "depots");
    var blocks = new Blocks(entries);
    var answers = new LinkedHashMap<Program, Supplier<DataStream<String>>>();
    analysts.forEach(program -> answers.put(program, Questions.ask(program, geography, blocks)));
    answers.forEach(
        (program, stream) ->
            stream
                .get()
                .sinkTo(
                    new Answers(
                        subscriberPort, program.name(), !program.shape().family().isMonotone())));
    for (String program : programs) {
      switch (program) {
        case "missing" -> missing(entries).sinkTo(new Answers(subscriberPort, program, true));
        case "scans_per_region" ->
            scansPerRegion(entries)
                .sinkTo(new Answers(subscriberPort, program, !tuning.closesAsData()));
        default -> throw new IllegalArgumentException("there is no Flink job for " + program);
      }
    }
  }

  private DataStream<String> missing(DataStream<byte[]> entries) {
    return entries
        .flatMap(new Sighting.Unpack())
        .keyBy(scan -> scan.parcel, Types.LONG)
        .process(new Missing(geography.depots(), tuning.eagerTimers()));
  }

  private DataStream<String> scansPerRegion(DataStream<byte[]> entries) {
    Map<String, List<String>> depots =
        geography.depots().stream()
            .collect(Collectors.groupingBy(geography::regionOf, TreeMap::new, Collectors.toList()));
    List<String> names = List.copyOf(depots.keySet());
    int[] regionOfDepot =
        geography.depots().stream().map(geography::regionOf).mapToInt(names::indexOf).toArray();
    return entries
        .flatMap(
            new Share.Count(regionOfDepot, tuning.closesAsData()), TypeInformation.of(Share.class))
        .keyBy(Share::region, Types.INT)
        .process(
            new ScansPerRegion(
                depots.entrySet().stream()
                    .map(one -> new Region(one.getKey(), one.getValue()))
                    .toList()));
  }
}
