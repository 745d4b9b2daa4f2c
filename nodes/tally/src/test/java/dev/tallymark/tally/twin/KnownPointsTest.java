package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.World;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.HeardCloses;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.link.HeardPoints.Point;
import dev.tallymark.seal.Out;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KnownPointsTest {
  private final Disk disk = new World(1).start("t", host -> host).node().disk();

  @Test
  void aStartAfterAnyWriteFindsEachDepotsFurthestPoint() {
    var random = new Random(1);
    var furthest = new HashMap<String, Long>();
    var known = new KnownPoints(disk);
    for (int write = 0; write < 1_000; write++) {
      // Some depots are not heard for many turns of the ring.
      String depot = "d" + random.nextInt(1 + random.nextInt(100));
      long position = 1 + write + random.nextInt(50);
      furthest.merge(depot, position, Math::max);
      known.save(List.of(point(depot, position)), disk);

      var restarted = new KnownPoints(disk);
      furthest.forEach((name, at) -> assertThat(restarted.of(name)).isEqualTo(point(name, at)));
      known = write % 300 == 299 ? restarted : known;
    }
    assertThat(disk.scan(new byte[0], new byte[] {-1}, 1_000, 1 << 30)).hasSizeLessThan(100);
  }

  @Test
  void thePointsOfFormats9AreKept() {
    var value = new Out().natural(7).fixed(99);
    disk.write(new Batch().put(Space.FURTHEST.key().text("old").toBytes(), value.toBytes()));

    new KnownPoints(disk).learn(List.of(point("other", 3)), disk);

    assertThat(new KnownPoints(disk).of("old").point()).isEqualTo(new LogPoint(7, 99));
  }

  private static Point point(String depot, long position) {
    return new Point(
        depot, new LogPoint(position, -position), HeardCloses.of(10 * position, List.of()));
  }
}
