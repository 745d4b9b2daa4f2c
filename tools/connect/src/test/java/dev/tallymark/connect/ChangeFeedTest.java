package dev.tallymark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Patience;
import dev.tallymark.connect.FakeNodes.Reply;
import dev.tallymark.connect.FakeNodes.Request;
import dev.tallymark.input.TimeRule;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A topic that feeds a reference. Each reader is a new process, with the notes of the last. */
class ChangeFeedTest {
  private static final String SCHEMA =
      """
      {'depot': 'office', 'references': [{'name': 'account', 'columns': [
        {'name': 'customer', 'type': 'symbol', 'key': true},
        {'name': 'at', 'type': 'time', 'role': 'clock'},
        {'name': 'tier', 'type': 'symbol'}]}]}
      """;
  private static final String GOLD = "{'customer':'C1','tier':'gold'}";
  private static final String DELETION = "{'customer':'C1','_deleted':true,'_written':77}";
  private static final String TOMBSTONE = "";
  private static final TopicPartition PARTITION = new TopicPartition("t", 0);
  private static final Instant MONDAY = Instant.parse("2027-01-04T00:00:00Z");

  private final FakeNodes nodes = new FakeNodes();
  private final ObjectNode notes = JsonMapper.shared().createObjectNode();
  private final DepotClient office;

  ChangeFeedTest() throws IOException {
    office = new DepotClient(List.of(nodes.start(this::reply)), "token", Patience.DEFAULT);
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void aTombstoneDeletesItsKeyInEachUsualFormAndSaysWhenItWasWritten() throws Exception {
    for (String key : List.of("C1", "'C1'", "{'customer':'C1'}", "Struct{customer=C1}")) {
      assertThat(read(key, GOLD, key, TOMBSTONE).getLast()).isEqualTo(DELETION);
    }
    assertThat(
            read("{0A-1B}", "{'customer':'{0A-1B}','tier':'gold'}", "{0A-1B}", TOMBSTONE).getLast())
        .isEqualTo(DELETION.replace("C1", "{0A-1B}"));
  }

  @Test
  void aTombstoneWhoseKeyCannotBeReadIsRefused() throws Exception {
    for (String key : List.of("Struct{id=7}", "Struct{customer=C1,region=north}", "\0\0\0\7")) {
      assertThat(read(key, TOMBSTONE).getLast()).startsWith("As a deletion");
    }
  }

  @Test
  void soIsOneOfATopicWhoseKeysAreNotItsRowsAlsoAfterARestart() throws Exception {
    assertThat(read("customer:C1", GOLD))
        .containsExactly("{'customer':'C1','tier':'gold','_written':77}");
    assertThat(read("customer:C1", TOMBSTONE).getLast()).contains("may delete the wrong key");
    assertThat(read("C1", GOLD, "C1", TOMBSTONE).getLast()).isEqualTo(DELETION);
  }

  @Test
  void aRecordMayBeTheManualsDeletion() throws Exception {
    assertThat(
            read(
                "C1", "{'customer':'C1','_deleted':true}",
                "C1", "{'customer':'C1','at':5,'_deleted':true}",
                "C1", "{'customer':'C1','at':5,'tier':'gold','_deleted':false}",
                "C1", "{'customer':'C1','tier':'gold','_deleted':'true'}"))
        .containsExactly(
            DELETION,
            "{'customer':'C1','at':5,'_deleted':true}",
            "{'customer':'C1','at':5,'tier':'gold'}",
            "It has the wrong kind of value for `_deleted`, which takes true or false.");
  }

  @Test
  void compactionStopsOnlyASourceThatMayHaveMissedATombstone() throws Exception {
    ChangeFeeds first = started(false, 0);
    first.requireEveryTombstone(PARTITION, true, after(23));
    assertThatThrownBy(() -> first.requireEveryTombstone(PARTITION, false, after(30)))
        .as("a first reading that was held up")
        .hasMessageContaining("deletions may be lost");
    first.haveBeenRead(after(30));
    first.requireEveryTombstone(PARTITION, false, after(31));

    started(false, 50).requireEveryTombstone(PARTITION, false, after(50));
    assertThatThrownBy(() -> started(false, 60).requireEveryTombstone(PARTITION, false, after(60)))
        .hasMessageContaining("deletions may be lost");
    started(true, 61).requireEveryTombstone(PARTITION, false, after(61));
  }

  @Test
  void partitionsAreMergedByTheirTimestampsAndEachKeepsItsOrder() {
    var merge = new PartitionMerge();
    var added = new TopicPartition("t", 1);
    List<TopicPartition> both = List.of(PARTITION, added);
    Map<TopicPartition, Long> ends = Map.of(PARTITION, 3L, added, 2L);
    merge.add(added, List.of(writtenAt(1, 30), writtenAt(1, 5)));
    assertThat(merge.take(both, _ -> ends, it -> it.equals(added) ? 2 : 0)).isEmpty();
    merge.add(PARTITION, List.of(writtenAt(0, 10)));
    assertThat(merge.take(both, _ -> ends, it -> it.equals(added) ? 2 : 1))
        .extracting(ConsumerRecord::timestamp)
        .containsExactly(10L);
    merge.add(PARTITION, List.of(writtenAt(0, 20), writtenAt(0, 40)));
    assertThat(merge.take(both, _ -> ends, _ -> 3))
        .extracting(ConsumerRecord::timestamp)
        .containsExactly(20L, 30L, 5L, 40L);
  }

  @Test
  void steadyTrafficInManyPartitionsHoldsNoRecordForLong() {
    var merge = new PartitionMerge();
    List<TopicPartition> all =
        IntStream.range(0, 60).mapToObj(it -> new TopicPartition("t", it)).toList();
    var positions = new HashMap<TopicPartition, Long>();
    int taken = 0;
    for (int poll = 1; poll <= 20; poll++) {
      for (TopicPartition one : all) {
        for (long at = positions.getOrDefault(one, 0L);
            at < poll && !merge.full().contains(one);
            at++) {
          boolean isStampedAhead = at == 3 && one.partition() < 2;
          merge.add(one, List.of(writtenAt(one.partition(), at, isStampedAhead ? 600_000 : at)));
          positions.put(one, at + 1);
        }
      }
      long next = poll + 1;
      Map<TopicPartition, Long> ends = all.stream().collect(toMap(it -> it, _ -> next));

      taken += merge.take(all, _ -> ends, positions::get).size();

      assertThat(taken).isGreaterThanOrEqualTo((poll - 1) * all.size() - 4);
    }
  }

  @Test
  void aCallThatFailsForOneTopicLosesNoRecordOfAnother() {
    var merge = new PartitionMerge();
    var other = new TopicPartition("u", 0);
    List<TopicPartition> all = List.of(PARTITION, other, new TopicPartition("u", 1));
    merge.add(PARTITION, List.of(writtenAt(0, 10)));
    merge.add(other, List.of(new ConsumerRecord<>("u", 0, 0, null, null)));

    assertThatThrownBy(
            () ->
                merge.take(
                    all,
                    _ -> {
                      throw new NetworkException("the connection was reset");
                    },
                    _ -> 1))
        .isInstanceOf(NetworkException.class);

    assertThat(merge.take(all, _ -> Map.of(other, 1L, all.getLast(), 1L), _ -> 1))
        .extracting(ConsumerRecord::topic)
        .containsExactlyInAnyOrder("t", "u");
  }

  private static ConsumerRecord<byte[], byte[]> writtenAt(int partition, long timestamp) {
    return writtenAt(partition, 0, timestamp);
  }

  private static ConsumerRecord<byte[], byte[]> writtenAt(
      int partition, long offset, long timestamp) {
    return new ConsumerRecord<>(
        "t",
        partition,
        offset,
        timestamp,
        TimestampType.CREATE_TIME,
        -1,
        -1,
        null,
        null,
        new RecordHeaders(),
        Optional.empty());
  }

  private ChangeFeeds started(boolean isReset, int hours) throws InterruptedException {
    var feeds =
        new ChangeFeeds(
            Set.of("t"), new SourceNotes(office.source(), "g"), _ -> Duration.ofDays(1));
    feeds.begin("t", isReset, after(hours));
    return feeds;
  }

  private static Instant after(int hours) {
    return MONDAY.plus(Duration.ofHours(hours));
  }

  /** Takes keys and values in turn, and gives each record's line or the reason for its refusal. */
  private List<String> read(String... texts) throws Exception {
    var records = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    for (int i = 0; i < texts.length; i += 2) {
      byte[] value = texts[i + 1].isEmpty() ? null : bytesOf(texts[i + 1]);
      records.add(
          new ConsumerRecord<>(
              "t",
              0,
              i,
              77,
              TimestampType.CREATE_TIME,
              -1,
              -1,
              bytesOf(texts[i]),
              value,
              new RecordHeaders(),
              Optional.empty()));
    }
    return new RecordReader(
            office,
            office.schema(),
            "account",
            List.of(),
            TimeRule.MILLISECONDS,
            new SourceNotes(office.source(), "g"))
        .read(records).stream()
            .map(
                read ->
                    read.content() instanceof RecordReader.Fact(String line)
                        ? line.replace('"', '\'')
                        : ((RecordReader.Bad) read.content()).why())
            .toList();
  }

  private static byte[] bytesOf(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private synchronized Reply reply(Request request) {
    if (!request.target().startsWith("/v1/sources")) {
      return Reply.ok(SCHEMA);
    }
    if (request.method().equals("PUT")) {
      JsonNode change = JsonMapper.shared().readTree(request.body());
      notes.set(change.get("source").asString(), change.get("id"));
    }
    return Reply.ok("{'ids': " + notes + "}");
  }
}
