package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.server.host.Supervisor;
import java.util.Optional;
import java.util.function.Consumer;

/** Tells the depot of an append that it has not been given yet, so that its closes wait for it. */
final class UploadWatch {
  private final Optional<Supervisor.Running<Depot>> running;
  private Depot.Upload upload = new Depot.Upload() {};

  UploadWatch(Exchange exchange, Supervisor<Depot> supervisor) {
    running = supervisor.running();
    tell(depot -> upload = depot.upload());
    progressed();
    exchange.whenFinished(() -> finished(exchange));
  }

  void progressed() {
    tell(_ -> upload.progressed());
  }

  void ended() {
    tell(_ -> upload.ended());
  }

  private void finished(Exchange exchange) {
    if (exchange.response().getStatusCode() != 429) {
      ended();
      return;
    }
    turnedAway();
    if (!exchange.request().isEnded()) {
      // Many clients see the reply only when they have sent the whole body.
      exchange.request().handler(_ -> progressed()).endHandler(_ -> turnedAway());
    }
  }

  private void turnedAway() {
    tell(Depot::turnedAway);
    ended();
  }

  private void tell(Consumer<Depot> news) {
    running.ifPresent(it -> it.life().enter(() -> news.accept(it.machines().role())));
  }
}
