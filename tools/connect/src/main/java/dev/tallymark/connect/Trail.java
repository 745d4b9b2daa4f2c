package dev.tallymark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.utils.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Checksums of some records that were read from a partition: the last, ever fewer of the earlier
 * ones, and the one just before the reading began. While Kafka has one of them, it has no unread
 * record before that. Offsets and epochs cannot show this, since Kafka may give both out again.
 *
 * @param prints the latest first
 * @param reigns of the first record that was read from each of the last few leaders, in that order
 * @param newest the latest timestamp of all records that were read, if it notes reigns
 */
record Trail(List<Print> prints, List<Print> reigns, OptionalLong newest) {
  record Print(long offset, int checksum) {}

  /** So at most this many times the lost records are read again. */
  private static final int SPACING = 4;

  private static final int MAX_PRINT_BYTES = 14;

  private static final int MOST_REIGNS = 4;

  Trail(List<Print> prints) {
    this(prints, List.of(), OptionalLong.empty());
  }

  static int checksum(
      int epoch, long timestamp, byte @Nullable [] key, byte @Nullable [] value, Header[] headers) {
    var sum = new CRC32C();
    sum.update(ByteBuffer.allocate(12).putInt(epoch).putLong(timestamp).flip());
    add(sum, key);
    add(sum, value);
    for (Header header : headers) {
      add(sum, header.key().getBytes(UTF_8));
      add(sum, header.value());
    }
    return (int) sum.getValue();
  }

  private static void add(CRC32C sum, byte @Nullable [] bytes) {
    if (bytes != null) {
      sum.update(bytes);
    }
  }

  static Print printOf(ConsumerRecord<byte[], byte[]> it) {
    int epoch = it.leaderEpoch().orElse(-1);
    return new Print(
        it.offset(), checksum(epoch, it.timestamp(), it.key(), it.value(), it.headers().toArray()));
  }

  /** Whether it has the record just before an offset. */
  boolean reaches(long offset) {
    return !prints.isEmpty() && prints.getFirst().offset == offset - 1;
  }

  Trail before(long offset) {
    return new Trail(
        prints.stream().filter(it -> it.offset < offset).toList(),
        reigns.stream().filter(it -> it.offset < offset).toList(),
        newest);
  }

  /** All its prints, the latest first. */
  List<Print> withReigns() {
    return Stream.concat(prints.stream(), reigns.stream())
        .distinct()
        .sorted(Comparator.comparingLong(Print::offset).reversed())
        .toList();
  }

  /** With those of some later records that begin a reign. {@code epoch} is of the record before. */
  Trail notingReigns(int epoch, List<ConsumerRecord<byte[], byte[]>> records) {
    var all = new ArrayList<>(reigns);
    int last = epoch;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (record.leaderEpoch().orElse(-1) != last) {
        last = record.leaderEpoch().orElse(-1);
        all.addFirst(printOf(record));
      }
    }
    return new Trail(
        prints,
        List.copyOf(all.subList(0, Math.min(all.size(), MOST_REIGNS))),
        LongStream.concat(newest.stream(), records.stream().mapToLong(ConsumerRecord::timestamp))
            .max());
  }

  Trail then(Print next, long logStart) {
    var longer = new ArrayList<>(prints);
    longer.addFirst(next);
    return new Trail(longer, reigns, newest).then(List.of(), logStart);
  }

  /**
   * With some later records, in their order. Only those that are kept are summed. So are the two on
   * either side of the log's start, or a loss could lead back to records that Kafka has deleted.
   */
  Trail then(List<ConsumerRecord<byte[], byte[]>> records, long logStart) {
    var fresh = records.reversed();
    int count = fresh.size() + prints.size();
    IntToLongFunction offset =
        i -> i < fresh.size() ? fresh.get(i).offset() : prints.get(i - fresh.size()).offset;
    var kept = new ArrayList<Print>();
    long farthestNext = Long.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      if (i == 0
          || i == count - 1
          || offset.applyAsLong(i + 1) < farthestNext
          || (offset.applyAsLong(i + 1) < logStart && logStart <= offset.applyAsLong(i - 1))) {
        kept.add(i < fresh.size() ? printOf(fresh.get(i)) : prints.get(i - fresh.size()));
        long end = kept.getFirst().offset + 1;
        farthestNext = end - SPACING * (end - kept.getLast().offset);
      }
    }
    return new Trail(kept, reigns, newest);
  }

  /** Depots store this form, so every later release must parse it. */
  String text() {
    if (newest.isPresent()) {
      return textOf(prints) + "." + textOf(reigns) + "." + newest.getAsLong();
    }
    return textOf(prints) + (reigns.isEmpty() ? "" : "." + textOf(reigns));
  }

  private static String textOf(List<Print> prints) {
    ByteBuffer bytes = ByteBuffer.allocate(MAX_PRINT_BYTES * prints.size());
    long previous = 0;
    for (Print print : prints) {
      ByteUtils.writeVarlong(print.offset - previous, bytes);
      bytes.putInt(print.checksum);
      previous = print.offset;
    }
    return Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), bytes.position()));
  }

  static Trail parse(String text) {
    String[] parts = text.split("\\.", 3);
    try {
      return new Trail(
          printsIn(parts[0]),
          parts.length < 2 ? List.of() : printsIn(parts[1]),
          parts.length < 3 ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(parts[2])));
    } catch (IllegalArgumentException | BufferUnderflowException _) {
      throw new Stop("Another program has written this group's offsets at the depot. Reset them.");
    }
  }

  private static List<Print> printsIn(String text) {
    var prints = new ArrayList<Print>();
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(text));
    for (long offset = 0; bytes.hasRemaining(); ) {
      offset += ByteUtils.readVarlong(bytes);
      prints.add(new Print(offset, bytes.getInt()));
    }
    return prints;
  }
}
