package dev.tallymark.tally.answers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Tuple;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.answers.AnswerLog.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StoredAnswersTest {
  private static final byte[] PREFIX = {7, 1};

  private final Disk disk = new World(1).start("t", host -> host).node().disk();
  private final StoredAnswers stored = new StoredAnswers(disk, PREFIX);
  private final SplittableRandom random = new SplittableRandom(1);

  /** The stamp at each position. */
  private final TreeMap<Long, Long> model = new TreeMap<>();

  private long length;

  @Test
  void itAgreesWithAMapThroughHolesAndTheSingleAnswersOfEarlierFormats() {
    for (int step = 0; step < 600; step++) {
      var batch = new Batch();
      long from = random.nextLong(length + 1);
      long to = from + random.nextInt(400);
      List<Entry> some = model.subMap(from, to).keySet().stream().map(this::entry).toList();
      switch (step < 5 ? 0 : 1 + random.nextInt(4)) {
        case 0 -> more().forEach(one -> batch.put(singleKey(one), one.toBytes()));
        case 1 -> stored.append(more(), batch);
        case 2 -> erase(some, batch);
        case 3 -> erase(some.stream().filter(_ -> random.nextInt(3) == 0).toList(), batch);
        default -> some.stream().limit(1).forEach(one -> stored.replace(noted(one), batch));
      }
      disk.write(batch);

      assertThat(readAll(from, to)).isEqualTo(List.copyOf(model.subMap(from, to).values()));
      assertThat(stored.at(from).map(one -> one.tuple().stamp()))
          .isEqualTo(Optional.ofNullable(model.get(from)));
    }
    assertThat(readAll(0, length)).hasSizeGreaterThan(1_000).isEqualTo(List.copyOf(model.values()));
  }

  private List<Long> readAll(long from, long to) {
    var stamps = new ArrayList<Long>();
    for (long next = from; ; ) {
      int max = 1 + random.nextInt(200);
      List<Entry> read = stored.read(next, to, max, 1 + random.nextInt(20_000));
      assertThat(read).hasSizeLessThanOrEqualTo(max);
      if (read.isEmpty()) {
        return stamps;
      }
      read.forEach(one -> stamps.add(one.tuple().stamp()));
      next = read.getLast().position() + 1;
    }
  }

  private List<Entry> more() {
    long from = length;
    length += random.nextInt(300);
    return LongStream.range(from, length).mapToObj(at -> noted(entry(at))).toList();
  }

  private void erase(List<Entry> entries, Batch batch) {
    entries.forEach(one -> model.remove(one.position()));
    stored.erase(entries, batch);
  }

  private Entry noted(Entry entry) {
    model.put(entry.position(), entry.tuple().stamp());
    return entry;
  }

  private Entry entry(long position) {
    var tuple = new Tuple(new byte[random.nextInt(90)], random.nextLong(), Need.NOTHING);
    return new Entry(position, random.nextInt(3), tuple, 1, false, position);
  }

  private static byte[] singleKey(Entry entry) {
    return new Out().raw(PREFIX).fixed(entry.position()).toBytes();
  }
}
