package dev.tallymark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Patience;
import dev.tallymark.connect.FakeNodes.Reply;
import dev.tallymark.connect.FakeNodes.Request;
import dev.tallymark.input.TimeRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What the source does with a batch of records, and how many calls that takes. */
class DeliveryTest {
  private static final String SCHEMA =
      """
      {'depot': 'd0', 'live': true, 'now': 1000, 'streams': [{'name': 's', 'columns': [
        {'name': 'depot', 'type': 'symbol', 'role': 'owner'},
        {'name': 'at', 'type': 'time', 'role': 'clock'}]}]}
      """;
  private static final String GOOD = "{'depot':'d0','at':5}";
  private static final String LATE = "{'depot':'d0','at':1}";
  private static final String FAR_AHEAD = "{'depot':'d0','at':999999999}";

  private final FakeNodes nodes = new FakeNodes();
  private final List<String> calls = new CopyOnWriteArrayList<>();

  /** The lines of the appends that the depot took. */
  private final List<String> stored = new CopyOnWriteArrayList<>();

  private final List<ConsumerRecord<byte[], byte[]>> batch = new ArrayList<>();
  private final MockProducer<byte[], byte[]> rejects =
      new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer());

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void noKindOfBadRecordCostsACallOfItsOwn() throws Exception {
    List<String> bad =
        List.of(
            "",
            "{'depot':",
            "7",
            "{'depot':'d0'}",
            "{'depot':'d0','at':'soon'}",
            "{'depot':'d0','at':5,'at':5}",
            "{'depot':'d1','at':5}",
            "{'depot':'\\ud800','at':5}",
            "{'depot':'d0','at':9223372036854775807}",
            "\0\0\0\0\7avro",
            LATE,
            FAR_AHEAD);
    for (int i = 0; i < 50; i++) {
      add(GOOD);
      bad.forEach(this::add);
      add("{'depot':'d0','at':5,'extra" + i + "':1}");
      add("").headers().add(KafkaSource.MARK, "999999999".getBytes(UTF_8));
    }
    deliver(true, List.of());

    assertThat(stored).filteredOn(GOOD::equals).hasSize(50);
    assertThat(stored).hasSize(51);
    assertThat(stored.getFirst()).contains("'offset':" + batch.size());
    assertThat(rejects.history()).hasSize(batch.size() - 50);
    assertThat(calls).hasSizeLessThan(10);
  }

  @Test
  void framingAndIgnoredColumnsAreLeftOut() throws Exception {
    add("\0\0\0\0\7" + GOOD);
    add("\uFEFF" + GOOD);
    add("{'depot':'d0','at':'1970-01-01T00:00:00.005Z','battery':{'left':80}}");
    deliver(false, List.of("battery"));
    assertThat(stored).endsWith(GOOD, GOOD, GOOD);
  }

  @Test
  void aRejectedRecordIsWholeButAgesFromNow() throws Exception {
    add("bad").headers().add("trace-id", new byte[] {7});
    deliver(true, List.of());
    var copy = rejects.history().getFirst();
    assertThat(copy.key()).asString(UTF_8).isEqualTo("key");
    assertThat(copy.value()).asString(UTF_8).isEqualTo("bad");
    assertThat(copy.timestamp()).as("left to the producer, which gives the time of day").isNull();
    assertThat(copy.headers().lastHeader("tallymark-timestamp").value())
        .asString(UTF_8)
        .isEqualTo("123");
    assertThat(copy.headers())
        .map(Header::key)
        .containsExactly("trace-id", "tallymark-timestamp", "tallymark-origin", "tallymark-reason");
  }

  @Test
  void withNoTopicOfRejectsTheOffsetStopsAtTheFirstBadRecord() {
    List.of(GOOD, LATE, GOOD, "bad").forEach(this::add);
    assertThatThrownBy(() -> deliver(false, List.of())).hasMessageContaining("t/0/1 was refused");
    assertThat(stored).hasSize(2).endsWith(GOOD);
    assertThat(stored.getFirst()).contains("'offset':1}");
  }

  private ConsumerRecord<byte[], byte[]> add(String value) {
    byte[] bytes = value.replace('\'', '"').getBytes(UTF_8);
    batch.add(
        new ConsumerRecord<>(
            "t",
            0,
            batch.size(),
            123,
            TimestampType.CREATE_TIME,
            0,
            0,
            "key".getBytes(UTF_8),
            bytes,
            new RecordHeaders(),
            Optional.of(0)));
    return batch.getLast();
  }

  private void deliver(boolean hasRejects, List<String> ignored) throws Exception {
    var depot = new DepotClient(List.of(nodes.start(this::reply)), "token", Patience.DEFAULT);
    var progress = new SourceProgress(depot.source(), "g");
    progress.load(Set.of(new TopicPartition("t", 0)), _ -> new TopicUse("id", "s"), Map.of());
    Optional<Outlet> outlet = Optional.of(new Outlet(rejects, "rejects")).filter(_ -> hasRejects);
    new Delivery(
            depot.source(),
            progress,
            _ -> progress.heldByDepot(),
            DepotClient.Late.DROP,
            outlet,
            _ -> false)
        .deliver(
            "s",
            new RecordReader(
                    depot,
                    depot.schema(),
                    "s",
                    ignored,
                    TimeRule.MILLISECONDS,
                    new SourceNotes(depot.source(), "g"))
                .read(batch));
  }

  private Reply reply(Request request) {
    calls.add(request.target());
    if (!request.target().startsWith("/v1/facts/")) {
      return Reply.ok(SCHEMA);
    }
    if (!rejects.flushed()) {
      return new Reply(400, "{'detail': 'the offsets pass a reject that Kafka does not have yet'}");
    }
    List<String> lines = request.body().replace('"', '\'').lines().toList();
    if (lines.contains(FAR_AHEAD)) {
      List<Integer> all = numbersOf(FAR_AHEAD, lines);
      return new Reply(400, "{'line': %d, 'far_ahead': %s}".formatted(all.getFirst(), all));
    }
    if (lines.contains(LATE)) {
      return new Reply(409, "{'late': %s}".formatted(numbersOf(LATE, lines)));
    }
    stored.addAll(lines);
    return Reply.ok("{}");
  }

  /** The line of offsets is not counted. */
  private static List<Integer> numbersOf(String fact, List<String> lines) {
    return IntStream.range(0, lines.size() - 1)
        .filter(i -> lines.get(i + 1).equals(fact))
        .boxed()
        .toList();
  }
}
