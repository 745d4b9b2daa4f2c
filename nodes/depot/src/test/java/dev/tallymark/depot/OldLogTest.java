package dev.tallymark.depot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.log.Entries;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.depot.log.IndexLimits;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Point;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/**
 * A log in version 1 of the stored format, written by the code of that version. It has facts that
 * are expired, packed, open, carried on and kept late. The file beside it shows how it was made.
 */
class OldLogTest {
  private static final IndexLimits MANY_CHECKPOINTS = new IndexLimits(1 << 20, 500, 4096);

  private final FailingDisk disk = new FailingDisk();
  private final Point end;

  OldLogTest() throws IOException {
    try (var zip = new GZIPInputStream(getClass().getResourceAsStream("/store-version-1/log.gz"))) {
      var in = new In(zip.readAllBytes());
      end = Point.read(in);
      var batch = new Batch();
      in.list(_ -> batch.put(in.bytes(), in.bytes()));
      disk.write(batch);
    }
  }

  @Test
  void itIsIndexedAnewThoughThePowerIsCutAfterEachWrite() {
    assertThat(indexKeys()).isGreaterThan(500);
    int cuts = 0;
    for (boolean done = false; !done; ) {
      disk.writesLeft = 1;
      try {
        new Log(disk, Scans.STREAMS, MANY_CHECKPOINTS).index().catchUp();
        done = true;
      } catch (Disk.Failure _) {
        cuts++;
      }
    }
    disk.writesLeft = Integer.MAX_VALUE;
    assertThat(cuts).isGreaterThan(5);
    assertThat(indexKeys()).as("the old keys are gone").isLessThan(50);
    assertKnowsEveryFact(new Log(disk, Scans.STREAMS));
  }

  /** Tally nodes have saved its digests, so a member that is refilled must arrive at the same. */
  @Test
  void aCopyOfItHasTheSameDigest() {
    var old = new Log(disk, Scans.STREAMS);
    var copy = new Log(new FailingDisk(), Scans.STREAMS);
    copy.rename(old.name());
    copy.restart(old.base());
    for (long at = old.start(); at < old.length(); at++) {
      var wire = new Out();
      Entries.write(old.read(at), wire);
      copy.append(List.of(Entries.read(new In(wire.toBytes()))));
    }
    assertKnowsEveryFact(copy);
  }

  /** Seals carry the digests off site. The guess is right, and has nothing but the facts. */
  @Test
  @KnownBug("a guess at an entry's facts")
  void noDigestConfirmsAGuessAtTheFacts() {
    var old = new Log(disk, Scans.STREAMS);
    var guessed = new Log(new FailingDisk(), Scans.STREAMS);
    guessed.rename(old.name());
    guessed.restart(old.base());

    for (long at = old.start(); at < old.length(); at++) {
      guessed.append(
          List.of(
              old.read(at) instanceof Entry.Facts facts
                  ? new Entry.Facts(facts.stream(), FactBatch.of(List.copyOf(facts.rows())))
                  : old.read(at)));
    }

    assertThat(guessed.end()).as("a guess at an entry's facts").isNotEqualTo(end);
  }

  private void assertKnowsEveryFact(Log log) {
    assertThat(log.end()).isEqualTo(end);
    var intake = new Intake(log, new SplittableRandom(1));
    List<byte[]> onTime = IntStream.range(550, 6000).mapToObj(i -> Scans.scan("P" + i, i)).toList();
    assertThat(
            intake.append(new Request.Append(Scans.SCAN, onTime, false), Time.NEVER, Time.FOR_EVER))
        .isEqualTo(new Intake.Decision(List.of(), Rig.acked(onTime.size())));
    List<byte[]> odd = List.of(Scans.scan("future", 1_000_000), Scans.scan("late", 3000));
    assertThat(intake.append(new Request.Append(Scans.SCAN, odd, true), Time.NEVER, Time.FOR_EVER))
        .isEqualTo(new Intake.Decision(List.of(), Rig.acked(2, 1)));
    assertThat(log.index().advance(Scans.SCAN, log.marks().getFirst(), 5899))
        .isEqualTo(new Mark(5899, 5900));
  }

  private int indexKeys() {
    byte[] index = Space.FACTS.key().toBytes();
    return disk.scan(index, Space.after(index), 10_000, Integer.MAX_VALUE).size();
  }
}
