package dev.tallymark.bench.chaos;

import dev.tallymark.bench.play.Clients;
import dev.tallymark.bench.run.Cluster;
import dev.tallymark.client.Patience;
import dev.tallymark.client.Refused;
import dev.tallymark.client.Trust;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** Asks for the evidence behind seals, and records it. */
final class SealReader {
  record Seal(String program, String id) {}

  private static final Patience ONE_TRY =
      new Patience(Duration.ofSeconds(2), Duration.ZERO, Duration.ZERO);

  private final BlockingQueue<Seal> sample = new ArrayBlockingQueue<>(16);
  private final Cluster cluster;
  private final Logbook logbook;
  // One for all reads: each has its own connections, and there are more seals than descriptors.
  private final Trust trust;

  SealReader(Cluster cluster, Logbook logbook) {
    this.cluster = cluster;
    this.logbook = logbook;
    this.trust = Trust.of(cluster.authority());
  }

  /** Most are dropped: this is a sample, taken amid the faults. All are read at the end. */
  void offer(Seal seal) {
    var _ = sample.offer(seal);
  }

  void readSample(Random random) throws InterruptedException {
    List<Cluster.Node> tallies = cluster.tallies();
    while (true) {
      try {
        read(sample.take(), tallies.get(random.nextInt(tallies.size())), ONE_TRY);
      } catch (IOException _) {
        // A fault may cost time.
      }
      Thread.sleep(20);
    }
  }

  void read(Seal seal, Cluster.Node node, Patience patience)
      throws IOException, InterruptedException {
    try {
      logbook.evidence(
          seal.program,
          seal.id,
          node.name(),
          200,
          new Clients(cluster, patience, trust).analystAt(List.of(node)).evidence(seal.id));
    } catch (Refused e) {
      logbook.evidence(seal.program, seal.id, node.name(), e.status(), List.of());
    }
  }
}
