package dev.tallymark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.client.DepotClient;
import dev.tallymark.input.BadInput;
import dev.tallymark.input.Field;
import dev.tallymark.input.Fields;
import dev.tallymark.input.JsonRecord;
import dev.tallymark.input.Row;
import dev.tallymark.input.TimeRule;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Tells what the records of one stream hold. Malformed ones are found here, before they cost a
 * call. What must be asked of the depot is asked once for a batch.
 */
final class RecordReader {
  sealed interface Content {}

  record Fact(String line) implements Content {}

  record Mark(long through) implements Content {}

  record Bad(String why) implements Content {}

  /** The depot has taken this record already, from a standby or from an earlier try. */
  record Taken() implements Content {}

  record Read(ConsumerRecord<byte[], byte[]> record, Content content) {}

  private static final String DELETED = "_deleted";

  // The limits of POST /v1/facts.
  private static final int MAX_LINE_BYTES = 1 << 20;
  private static final long MAX_CLOCK = 1L << 53;
  private static final Duration MAX_AHEAD = Duration.ofDays(1);

  /** As far as a depot's founding token may close under a manual clock. */
  private static final Duration MAX_PLAYED_AHEAD = Duration.ofDays(20 * 365);

  private final DepotClient depot;
  private final String depotName;
  private final String stream;
  private final Fields fields;
  private final Fields fieldsOfDeletions;
  private final boolean takesDeletions;
  private final int owner;
  private final int clock;
  private final TimeRule times;

  /** Present if the stream is a reference. */
  private final Optional<Tombstones> tombstones;

  // These two are of the batch that is being read.
  private boolean askedForColumns;
  private boolean askedForTime;

  private long latestMark = Long.MIN_VALUE;
  private String markLimit = "";

  RecordReader(
      DepotClient depot,
      JsonNode schema,
      String stream,
      List<String> ignored,
      TimeRule times,
      SourceNotes notes) {
    this.times = times;
    this.depot = depot;
    this.stream = stream;
    depotName = schema.path("depot").asString();
    JsonNode columns = columnsIn(schema);
    boolean isReference = schema.path("references").valueStream().anyMatch(this::isOwn);
    tombstones =
        isReference
            ? Optional.of(new Tombstones(columns, ignored, times, notes))
            : Optional.empty();
    takesDeletions = isReference && !ignored.contains(DELETED);
    List<String> leftOut =
        isReference ? Stream.concat(ignored.stream(), Stream.of(DELETED)).toList() : ignored;
    fields = new Fields(fieldsOf(columns), leftOut, this::newColumns);
    fieldsOfDeletions =
        new Fields(
            optionalUnless(columns, RecordReader::isKey),
            leftOut,
            () -> newColumns().stream().map(RecordReader::optional).toList());
    List<String> roles = columns.valueStream().map(it -> it.path("role").asString("")).toList();
    owner = roles.indexOf("owner");
    clock = roles.indexOf("clock");
  }

  List<Read> read(Iterable<ConsumerRecord<byte[], byte[]>> batch)
      throws IOException, InterruptedException {
    askedForColumns = false;
    askedForTime = false;
    var all = new ArrayList<Read>();
    Read lastKeyed = null;
    for (var record : batch) {
      Header mark = record.headers().lastHeader(KafkaSource.MARK);
      boolean isEmpty = record.value() == null || record.value().length == 0;
      if (mark != null) {
        all.add(new Read(record, isEmpty ? mark(mark) : new Bad("A mark has no value.")));
      } else if (record.value() == null && tombstones.isPresent()) {
        learnKeysFrom(lastKeyed);
        lastKeyed = null;
        all.add(new Read(record, deletion(tombstones.get(), record)));
      } else {
        all.add(new Read(record, isEmpty ? new Bad("It is empty.") : fact(record)));
        lastKeyed =
            record.key() != null && all.getLast().content instanceof Fact
                ? all.getLast()
                : lastKeyed;
      }
    }
    learnKeysFrom(lastKeyed);
    return all;
  }

  private void learnKeysFrom(@Nullable Read row) throws IOException, InterruptedException {
    if (tombstones.isPresent() && row != null && row.content instanceof Fact(String line)) {
      tombstones.get().learnFrom(row.record, line);
    }
  }

  private static Content deletion(Tombstones tombstones, ConsumerRecord<byte[], byte[]> record)
      throws IOException, InterruptedException {
    try {
      return new Fact(undated(with(tombstones.keyOf(record), DELETED, true), record));
    } catch (BadInput e) {
      return new Bad("As a deletion, it " + e.reason() + ".");
    }
  }

  /** The office dates such a line by its record, if the key's other rows have dates. */
  private static String undated(String line, ConsumerRecord<byte[], byte[]> record) {
    return record.timestamp() > 0 ? with(line, "_written", record.timestamp()) : line;
  }

  private static String with(String line, String member, Object value) {
    return line.substring(0, line.length() - 1) + ",\"" + member + "\":" + value + "}";
  }

  private boolean isDeletion(byte[] value) throws BadInput {
    String text = takesDeletions ? JsonRecord.text(value) : "";
    if (!text.contains(DELETED)) {
      return false;
    }
    JsonNode said;
    try {
      said = JsonMapper.shared().readTree(text).path(DELETED);
    } catch (JacksonException _) {
      throw new BadInput(1, "is not valid JSON");
    }
    if (!said.isMissingNode() && !said.isBoolean()) {
      throw new BadInput(
          1, "has the wrong kind of value for `_deleted`, which takes true or false");
    }
    return said.asBoolean(false);
  }

  /** A reference's row may leave its clock to the office. */
  private List<Field> fieldsOf(JsonNode columns) {
    return optionalUnless(
        columns,
        column -> tombstones.isEmpty() || !column.path("role").asString("").equals("clock"));
  }

  private static List<Field> optionalUnless(JsonNode columns, Predicate<JsonNode> isAsDeclared) {
    List<Field> all = Field.listOf(columns);
    return IntStream.range(0, all.size())
        .mapToObj(at -> isAsDeclared.test(columns.path(at)) ? all.get(at) : optional(all.get(at)))
        .toList();
  }

  private static Field optional(Field field) {
    return new Field(field.name(), field.type(), true);
  }

  private static boolean isKey(JsonNode column) {
    return column.path("key").asBoolean(false);
  }

  private boolean isOwn(JsonNode relation) {
    return relation.path("name").asString().equals(stream);
  }

  private Content fact(ConsumerRecord<byte[], byte[]> record) throws IOException {
    try {
      boolean deletes = isDeletion(record.value());
      Fields read = deletes ? fieldsOfDeletions : fields;
      Row row = JsonRecord.read(record.value(), read, times);
      if (owner >= 0 && row.value(owner) instanceof String name && !name.equals(depotName)) {
        return new Bad("It is another depot's fact, and this is " + depotName + ".");
      }
      if (row.value(clock) instanceof Long time && (time > MAX_CLOCK || time < -MAX_CLOCK)) {
        return new Bad("Its clock is more than 2^53 ms from 1970.");
      }
      String line = deletes ? with(read.json(row), DELETED, true) : read.json(row);
      if (tombstones.isPresent() && row.value(clock) == null) {
        line = undated(line, record);
      }
      if (line.length() > MAX_LINE_BYTES / 3 && line.getBytes(UTF_8).length > MAX_LINE_BYTES) {
        return new Bad("It is longer than " + MAX_LINE_BYTES + " bytes.");
      }
      return new Fact(line);
    } catch (BadInput e) {
      return new Bad("It " + e.reason() + ".");
    }
  }

  private Content mark(Header header) throws InterruptedException {
    String text = header.value() == null ? "" : new String(header.value(), UTF_8);
    OptionalLong time;
    try {
      // A mark is in milliseconds, whatever the facts' unit.
      time = (times == TimeRule.MILLISECONDS ? times : TimeRule.UNKNOWN).read(text, true);
    } catch (TimeRule.Doubtful e) {
      return new Bad(
          "The mark is %s. Write it as in 2027-01-04T09:30:00Z, or put `ms` after it if it is right."
              .formatted(e.getMessage()));
    }
    if (time.isEmpty()) {
      return new Bad("A mark's header is a time, in decimal milliseconds or ISO 8601.");
    }
    if (time.getAsLong() > latestMark && !askedForTime) {
      askedForTime = true;
      boolean wallClock = followsTimeOfDay(DepotRetries.get(depot::schema));
      markLimit = wallClock ? "a day" : "20 years";
      latestMark =
          DepotRetries.get(depot::clock).required("now").longValue()
              + (wallClock ? MAX_AHEAD : MAX_PLAYED_AHEAD).toMillis();
    }
    // Taken, it would let closes overtake this partition until that time.
    if (time.getAsLong() > latestMark) {
      return new Bad("The mark is over " + markLimit + " ahead of the depot's time.");
    }
    return new Mark(time.getAsLong());
  }

  private static boolean followsTimeOfDay(JsonNode schema) {
    return schema.path("live").asBoolean(false);
  }

  /** A column that was added before the batch was polled is in the reply. */
  private List<Field> newColumns() throws InterruptedIOException {
    if (askedForColumns) {
      return List.of();
    }
    askedForColumns = true;
    String awaited =
        "the catalog, by way of the depot, since a record has a column that `%s` may have gained (--ignore-column leaves one out)"
            .formatted(stream);
    try {
      return fieldsOf(columnsIn(DepotRetries.get(awaited, depot.source()::confirmedSchema)));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private JsonNode columnsIn(JsonNode schema) {
    return Stream.of("streams", "references")
        .flatMap(kind -> schema.path(kind).valueStream())
        .filter(this::isOwn)
        .findFirst()
        .orElseThrow(() -> new Stop("The depot's schema has no stream `" + stream + "`."))
        .path("columns");
  }
}
