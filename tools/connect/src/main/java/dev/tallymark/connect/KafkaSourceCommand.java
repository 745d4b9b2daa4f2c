package dev.tallymark.connect;

import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Refused;
import dev.tallymark.input.TimeRule;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Producer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code tallymark connect kafka-source}. */
@Command(
    name = "kafka-source",
    sortOptions = false,
    description = "Feeds one depot from Kafka at its site, and closes it behind what it has read.")
final class KafkaSourceCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSourceCommand.class);
  private static final Duration RECHECK = Duration.ofSeconds(10);

  enum Late {
    KEEP,
    REJECT
  }

  @Option(
      names = "--depot",
      required = true,
      paramLabel = "NAME",
      description = "The depot to feed.")
  private String depot;

  @Option(
      names = "--topic",
      required = true,
      paramLabel = "TOPIC=STREAM",
      description = "A topic whose records are facts of that stream, as JSON. May be repeated.")
  private Map<String, String> streams = new LinkedHashMap<>();

  @Option(
      names = "--closes",
      required = true,
      paramLabel = "HOW",
      description =
          "clock: through the time less the allowance, once all that Kafka then had is in the depot. marks: through the least of the partitions' last marks. none: somebody else closes.")
  private KafkaSource.Closes closes;

  @Option(
      names = "--allowance",
      paramLabel = "SPAN",
      description = "How long after its clock a fact may reach Kafka (default: 5s).")
  private Duration allowance = Duration.ofSeconds(5);

  @Option(
      names = "--grace",
      paramLabel = "SPAN",
      description =
          "How long closes by the clock wait for the producers after a start, or trouble with Kafka. Keep it above their request.timeout.ms (default: 35s).")
  private Duration grace = Duration.ofSeconds(35);

  // Keeps answers from waiting for streams that nobody feeds at this depot. It is off because a
  // close would make another feeder's facts late. Turn it on for each stream that has no feeder
  // here (docs/connectors.md). The gain was not measured, and no journal entry covers this switch.
  @Option(
      names = "--also-close",
      paramLabel = "STREAM",
      split = ",",
      description = "Streams that nobody feeds at this depot, to be closed with the others.")
  private List<String> others = new ArrayList<>();

  @Option(
      names = "--late",
      paramLabel = "WHAT",
      description =
          "keep (the default): a late fact goes to STREAM_late. reject: it is treated as a malformed one is.")
  private Late late = Late.KEEP;

  // Keeps one bad record from stopping the source, and with it the depot's closes. It is off
  // because answers are then given without that record. Turn it on if somebody reads the topic of
  // rejects (docs/connectors.md). The gain was not measured, and no journal entry covers this
  // switch.
  @Option(
      names = "--rejects",
      paramLabel = "TOPIC",
      description =
          "Takes the records that the depot refuses. Without it the source stops at the first.")
  private @Nullable String rejects;

  @Option(
      names = "--ignore-column",
      paramLabel = "NAME",
      description =
          "A member of the records to leave out, even if a stream has it. May be repeated.")
  private List<String> ignored = new ArrayList<>();

  @Option(
      names = "--time-unit",
      paramLabel = "UNIT",
      defaultValue = TimeRule.DEFAULT_OF_OPTION,
      description =
          "Of the numbers that are times in the facts: s, ms, us or ns. Only ms allows years outside 2000 to 2099. Default: $TALLYMARK_TIME_UNIT, or else unknown, which takes milliseconds of those years.")
  private String timeUnit = "";

  @Option(
      names = "--group",
      paramLabel = "ID",
      description =
          "The name of its offsets, at the depot and in Kafka (default: tallymark-DEPOT).")
  private @Nullable String group;

  @Mixin private KafkaOptions kafka;
  @Mixin private FleetOptions fleet;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TimeRule times =
        TimeRule.named(timeUnit)
            .orElseThrow(() -> new Stop("--time-unit is " + TimeRule.NAMES + "."));
    DepotClient client = fleet.depot(depot).inMilliseconds();
    List<String> named =
        Stream.concat(streams.values().stream(), others.stream()).distinct().toList();
    JsonNode schema = DepotRetries.get(client::schema);
    check(schema, named);
    DepotRetries.get(client::schemaAtEachNode).values().forEach(this::checkNode);
    String name = Objects.requireNonNullElse(group, "tallymark-" + depot);
    var claim = new ClosingClaim(client.source(), name, streams);
    if (closes != KafkaSource.Closes.NONE) {
      DepotRetries.run(claim::make);
      // The depot may have been handed to its clock just before it had the note.
      checkNode(DepotRetries.get(client::schema));
      Thread.ofPlatform().daemon().start(() -> watchNodes(client, claim));
    } else if (isOffice(schema)) {
      DepotRetries.run(claim::holdFirstClose);
    }
    List<String> topics = List.copyOf(streams.keySet());
    var progress = new SourceProgress(client.source(), name);
    List<String> references =
        schema
            .path("references")
            .valueStream()
            .map(one -> one.path("name").asString())
            .filter(streams::containsValue)
            .toList();
    var settings = new TopicSettings(kafka.admin(), topics);
    var notes = new SourceNotes(client.source(), name);
    var feeds =
        new ChangeFeeds(
            references.isEmpty() ? Set.of() : streams.keySet(), notes, settings::tombstonesStay);
    var partitions =
        new Partitions(
            kafka.admin(),
            new ConsumerGroup(kafka.admin(), name),
            progress,
            settings,
            feeds,
            kafka,
            streams);
    var readers = new LinkedHashMap<String, RecordReader>();
    streams.forEach(
        (topic, stream) ->
            readers.put(topic, new RecordReader(client, schema, stream, ignored, times, notes)));
    var delivery =
        new Delivery(
            client.source(),
            progress,
            partitions::taken,
            late == Late.KEEP ? DepotClient.Late.KEEP : DepotClient.Late.DROP,
            rejects == null ? Optional.empty() : Optional.of(outletOfRejects(rejects)),
            feeds::has);
    List<String> closing =
        named.stream().flatMap(stream -> Stream.of(stream, stream + "_late")).toList();

    new KafkaSource(
            partitions,
            progress,
            readers,
            delivery,
            client,
            claim,
            new KafkaSource.Terms(streams, closes, closing, allowance, grace, references))
        .run();
    return 0;
  }

  private Outlet outletOfRejects(String topic) throws IOException {
    Producer<byte[], byte[]> producer = kafka.producerOfRejects();
    TopicWatch.start(kafka.admin(), producer, topic);
    return new Outlet(producer, topic);
  }

  private boolean isOffice(JsonNode schema) {
    return depot.equals("office") && !schema.path("references").isEmpty();
  }

  private void check(JsonNode schema, List<String> named) {
    boolean isOffice = isOffice(schema);
    List<String> known =
        schema
            .path(isOffice ? "references" : "streams")
            .valueStream()
            .filter(one -> !one.path("late").asBoolean(false))
            .map(one -> one.path("name").asString())
            .toList();
    if (!known.containsAll(named)) {
      throw new Stop(
          "Not all of "
              + named
              + (isOffice ? " are references, and the office takes nothing else." : " are streams.")
              + " The schema has "
              + known
              + ".");
    }
    if (rejects != null && streams.containsKey(rejects)) {
      throw new Stop("--rejects must be another topic than those that are read.");
    }
    checkNode(schema);
  }

  /**
   * A node may have been away at the start, or be changed later. The source does not stop for that,
   * since the depot would then close without any of its records.
   */
  private void watchNodes(DepotClient client, ClosingClaim claim) {
    try {
      while (true) {
        Thread.sleep(RECHECK);
        try {
          client.schemaAtEachNode().values().forEach(this::checkNode);
          claim.make();
        } catch (Stop | Refused e) {
          LOG.error("{}", e.getMessage());
        } catch (IOException _) {
          // The other thread reports a depot that is away.
        }
      }
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }

  /** Each node has its own configuration, and any may come to be the owner. */
  private void checkNode(JsonNode schema) {
    if (!schema.path("depot").asString("").equals(depot)) {
      throw new Stop("Not every URL is that of a node of " + depot + ".");
    }
    if (closes != KafkaSource.Closes.NONE && schema.path("clock").asString().equals("wall")) {
      if (isOffice(schema)) {
        throw new Stop(
            "The office closes by its own clock. Give `--closes none`: it then stamps each record that has no clock.");
      }
      throw new Stop(
          "A node of %s closes by its own clock, which would overtake unread records. List the depot in config/manual-depots.txt on each of its hosts, and restart its nodes. If its clock was ever set, also run `tallymark depot clock manual %s`."
              .formatted(depot, depot));
    }
  }
}
