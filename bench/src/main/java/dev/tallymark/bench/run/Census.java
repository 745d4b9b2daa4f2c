package dev.tallymark.bench.run;

import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the depots how many facts they hold: the evidence for an answer that needs every stream
 * says.
 */
final class Census {
  private static final String NAME = "census";
  private static final String PROGRAM =
      """
      .decl counted(through: time)
      .output counted
      counted(%1$d) :- !{ scan{parcel: "", at: t}, t <= %1$d }, !{ dispatch{parcel: "", at: t}, t <= %1$d },
                       !{ packed{item: "", at: t}, t <= %1$d }, !{ customs{parcel: "", at: t}, t <= %1$d }.
      """;

  private Census() {}

  /** {@code closed} is the fleet's last close. */
  static long facts(Http http, List<Cluster.Node> tallies, long closed) {
    String path = "/v1/programs/" + NAME + closed;
    http.insist(HttpMethod.PUT, tallies, path + "?since=" + closed, PROGRAM.formatted(closed))
        .join();
    var seal = new CompletableFuture<String>();
    var listener =
        new Listener(http, tallies, NAME + closed, answer -> seal.complete(answer.seal()));
    String id = seal.join();
    listener.stop();
    long facts =
        http.insist(HttpMethod.GET, tallies, "/v1/seals/" + id, "")
            .join()
            .json()
            .get("marks")
            .valueStream()
            .mapToLong(mark -> mark.get("count").asLong())
            .sum();
    http.insist(HttpMethod.DELETE, tallies, path, "").join();
    return facts;
  }
}
