package dev.tallymark.bench.chaos;

import dev.tallymark.bench.play.Clients;
import dev.tallymark.bench.run.Cluster;
import dev.tallymark.client.Refused;
import dev.tallymark.client.TallyClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** Moves shards from node to node, whatever faults are under way. */
final class Mover {
  private static final long MEAN_GAP_MILLIS = 12_000;

  private final Cluster cluster;
  private final TallyClient admin;
  private final Random random;

  Mover(Clients clients, Random random) {
    cluster = clients.cluster();
    admin = clients.admin();
    this.random = random;
  }

  void run(BooleanSupplier over) throws IOException, InterruptedException {
    var nodes = new ArrayList<>(cluster.tallies().stream().map(Cluster.Node::name).toList());
    int begun = 0;
    int handedOver = 0;
    var moving = new HashSet<Integer>();
    while (nodes.size() > 2
        && !Crew.await(Duration.ofMillis(random.nextLong(2 * MEAN_GAP_MILLIS)), over)) {
      int shard = random.nextInt(cluster.shards());
      boolean settled = admin.leaving(shard).isEmpty();
      handedOver += settled && moving.remove(shard) ? 1 : 0;
      // Mostly a move is left to finish, but now and then the operator has second thoughts.
      if (settled || random.nextInt(4) == 0) {
        Collections.shuffle(nodes, random);
        try {
          admin.place(shard, nodes.get(0), nodes.get(1));
        } catch (Refused e) {
          // Four nodes run it already.
          if (e.status() != 409 || settled) {
            throw e;
          }
        }
        begun += !admin.leaving(shard).isEmpty() && moving.add(shard) ? 1 : 0;
      }
    }
    System.out.printf("Moves of a shard: %d begun, %d seen to end%n", begun, handedOver);
  }
}
