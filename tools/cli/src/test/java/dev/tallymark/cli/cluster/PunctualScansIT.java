package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.client.DepotClient;
import dev.tallymark.client.DepotClient.Fate;
import dev.tallymark.client.Patience;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PunctualScansIT {
  @Test
  void aWritersGoodScansDoNotWaitForThoseThatNeedTheCatalog(@TempDir Path temp) throws Exception {
    try (var cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Node depot = cluster.node("d000-a");
      var client =
          new DepotClient(List.of(URI.create(depot.url())), depot.token(), Patience.DEFAULT);
      String wider = scan("wider", "d000", 1).replace("}", ",\"battery\":80}");
      assertThat(
              client.offer(
                  "scan", List.of(wider, "[]", scan("P", "d000", 1), wider), DepotClient.Late.DROP))
          .map(fate -> fate instanceof Fate.Rejected(String why) ? why.substring(0, 14) : "stored")
          .containsExactly("It has an unkn", "It is not a JS", "stored", "It has an unkn");

      cluster.node("t0").kill();
      var writer = client.writer("scan", DepotClient.Late.DROP);
      var good = new ArrayList<CompletableFuture<Fate>>();
      for (int i = 0; i < 200; i++) {
        var _ = writer.add(i % 2 == 0 ? wider : "[]");
        good.add(writer.add(scan("P" + i, "d000", 1)));
      }
      for (var fate : good) {
        assertThat(fate.get(2, TimeUnit.MINUTES)).isEqualTo(new Fate.Stored());
      }
    }
  }
}
