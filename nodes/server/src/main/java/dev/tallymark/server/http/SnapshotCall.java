package dev.tallymark.server.http;

import dev.tallymark.node.Health;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import java.util.Optional;
import java.util.function.Function;

/**
 * {@code POST /v1/snapshot}, for {@code tallymark backup}. The snapshot stays in the node's data
 * directory, and no call reads it, so facts cannot leave their site this way (I1).
 */
record SnapshotCall<R>(Supervisor<R> supervisor, Function<R, Health> health) {
  void take(Exchange exchange) {
    var session = new Session<>(exchange, supervisor);
    // A node that is still catching up would give a backup that lacks what the others have.
    session.requireServing(health);
    session.<Optional<String>>await(
        (_, done) -> supervisor.snapshot(done),
        failure -> {
          if (failure.isPresent()) {
            throw Problem.unavailable("the snapshot failed: " + failure.get());
          }
          exchange.reply(200, Json.object().put("taken", System.currentTimeMillis()));
        });
  }
}
