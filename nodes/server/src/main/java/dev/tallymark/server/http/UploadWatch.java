package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.server.host.Supervisor;
import java.util.Optional;
import java.util.function.Consumer;

/** Tells the depot of an append that it has not been given yet, so that its closes wait for it. */
final class UploadWatch {
  private final Optional<Supervisor.Running<Depot>> running;
  private Depot.Upload upload = new Depot.Upload() {};

  UploadWatch(Exchange exchange, Depot.Origin origin, Supervisor<Depot> supervisor) {
    running = supervisor.running();
    tell(depot -> upload = depot.upload(origin));
    exchange.whenFinished(() -> finished(exchange));
  }

  void ended() {
    tell(_ -> upload.ended());
  }

  private void finished(Exchange exchange) {
    int status = exchange.response().getStatusCode();
    if (!exchange.response().headWritten()) {
      tell(_ -> upload.brokenOff());
    } else if (status != 429 && status != 503) {
      ended();
    } else if (exchange.request().isEnded()) {
      turnedAway();
    } else {
      // Many clients see the reply only when they have sent the whole body.
      var _ = exchange.request().handler(_ -> {}).resume().end().onComplete(_ -> turnedAway());
    }
  }

  private void turnedAway() {
    tell(_ -> upload.turnedAway());
  }

  private void tell(Consumer<Depot> news) {
    running.ifPresent(it -> it.life().enter(() -> news.accept(it.machines().role())));
  }
}
