package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.server.host.Life;
import dev.tallymark.server.host.Machines;
import dev.tallymark.server.host.Supervisor;
import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * An exchange's way in to the state machines. Their code and the handler's never run inside each
 * other, so a fault in a handler costs one request, and a fault in a machine is never hidden by
 * one.
 */
final class Session<R> {
  private static final long DEPOT_DEADLINE_MILLIS = 4_000;

  /** A shorter wait is not counted, and a depot is always given this long. */
  private static final long BRIEF_MILLIS = 500;

  private final Exchange exchange;
  private final Supervisor<R> supervisor;
  private final Life life;
  private final Machines<R> machines;

  /** If the machines are dropped before the exchange is finished, it is refused or broken off. */
  Session(Exchange exchange, Supervisor<R> supervisor) {
    this.exchange = exchange;
    this.supervisor = supervisor;
    var running = supervisor.running().orElseThrow(this::gone);
    life = running.life();
    machines = asCaller(running.machines());
    exchange.whenFinished(life.whenEnded(() -> exchange.later(() -> exchange.refuse(cutShort()))));
    if (machines.role() instanceof Depot && exchange.heldMillis() > BRIEF_MILLIS) {
      exchange.deadline(
          Math.max(BRIEF_MILLIS, DEPOT_DEADLINE_MILLIS - exchange.heldMillis()), this::giveUp);
    }
  }

  private Machines<R> asCaller(Machines<R> own) {
    Catalog real = own.catalog();
    Catalog used = exchange.rehearsal().map(rehearsal -> rehearsal.over(real)).orElse(real);
    return exchange
        .caller()
        .map(caller -> new CallerCatalog(used, caller, exchange.ifConditional()))
        .map(catalog -> new Machines<>(catalog, own.role()))
        .orElse(own);
  }

  /** The depot's own deadline knows nothing of the time that the call has waited before. */
  private void giveUp() {
    if (!exchange.response().headWritten()) {
      throw Problem.cutShort("the call has waited for the catalog or the disk, and its time is up");
    }
  }

  Exchange exchange() {
    return exchange;
  }

  <T> T ask(Function<Machines<R>, T> question) {
    var answer = new ArrayList<T>(1);
    life.enter(() -> answer.add(question.apply(machines)));
    if (answer.isEmpty()) {
      throw cutShort();
    }
    return answer.getFirst();
  }

  /** For a call that answers through a callback. */
  <T> void await(BiConsumer<Machines<R>, Consumer<T>> call, Consumer<T> then) {
    exchange.requireAccess();
    life.enter(() -> call.accept(machines, answer -> exchange.later(() -> pass(answer, then))));
  }

  /** Gives the machines something that they have asked the handler for. */
  void tell(Runnable reply) {
    exchange.requireAccess();
    life.enter(reply);
  }

  /** The catalog's refusal may be because of the token, and then the reply is 401. */
  private <T> void pass(T answer, Consumer<T> then) {
    if (answer == Catalog.Outcome.REFUSED) {
      exchange.requireAccess();
    }
    then.accept(answer);
  }

  /** Tells the machines when the exchange is over, if they are still there. */
  void whenFinished(Runnable release) {
    exchange.whenFinished(() -> exchange.loop().execute(() -> life.enter(release)));
  }

  void requireServing(Function<R, Health> health) {
    if (ask(it -> health.apply(it.role())) instanceof Health.NotServing(var reason)) {
      throw Problem.unavailable(reason);
    }
  }

  /** The machines may have made a change before they were dropped. */
  private Problem cutShort() {
    return exchange.request().method().equals(HttpMethod.GET)
        ? gone()
        : Problem.cutShort(supervisor.whyNot());
  }

  private Problem gone() {
    return Problem.unavailable(supervisor.whyNot());
  }
}
