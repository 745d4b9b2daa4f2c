package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.server.Json;
import dev.tallymark.server.access.Access;
import dev.tallymark.server.host.Supervisor;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tools.jackson.databind.node.ObjectNode;

/** Decides who may make a call, by the hashes of tokens that the catalog holds, or by sign-in. */
final class Gate {
  private static final long AUDIT_PATIENCE_MILLIS = 5_000;

  private static final int LONGEST_ADDRESS = 512;

  private final Identities identities;
  private final AuditAllowance allowance;
  private final Access access;
  private final Supervisor<?> supervisor;

  Gate(Supervisor<?> supervisor, Access access) {
    identities = new Identities(supervisor, access.signIn());
    this.access = access;
    this.supervisor = supervisor;
    allowance = new AuditAllowance(access.audit()::isOvergrown);
  }

  Consumer<Exchange> forDepot(String depot, Consumer<Exchange> handler) {
    return guard(
        new Grant.Depot(depot)::equals, "the token of the depot that it is made at", handler);
  }

  Consumer<Exchange> forScanners(String depot, Consumer<Exchange> handler) {
    return guard(
        grant -> grant instanceof Grant.AtDepot own && own.depot().equals(depot),
        "a scanner's token for the depot that it is made at, or that depot's own",
        handler);
  }

  /** At a node that is no depot, any scanner's token is good enough to be told so. */
  Consumer<Exchange> forAnyScanner(Consumer<Exchange> handler) {
    return guard(
        grant -> grant instanceof Grant.AtDepot, "a scanner's or a depot's token", handler);
  }

  /** At a node that is no depot, any depot's token is good enough to be told so. */
  Consumer<Exchange> forAnyDepot(Consumer<Exchange> handler) {
    return guard(grant -> grant instanceof Grant.Depot, "a depot's token", handler);
  }

  Consumer<Exchange> forAnalysts(Consumer<Exchange> handler) {
    return guard(new Grant.Analyst()::equals, "an analyst's or the admin's token", handler);
  }

  Consumer<Exchange> forReaders(Consumer<Exchange> handler) {
    return guard(
        grant -> grant instanceof Grant.Analyst || grant instanceof Grant.Reader,
        "a reader's, an analyst's or the admin's token",
        handler);
  }

  Consumer<Exchange> forMonitors(Consumer<Exchange> handler) {
    return guard(new Grant.Monitor()::equals, "a monitor's or the admin's token", handler);
  }

  Consumer<Exchange> forAdmin(Consumer<Exchange> handler) {
    return guard(_ -> false, "the admin's token", handler);
  }

  Consumer<Exchange> forAnyone(Consumer<Exchange> handler) {
    return guard(_ -> true, "a token", handler);
  }

  private Consumer<Exchange> guard(
      Predicate<Grant> allowed, String wanted, Consumer<Exchange> handler) {
    return exchange ->
        identities.identify(
            exchange,
            "Send `Authorization: Bearer TOKEN`, with " + wanted + ".",
            identity -> {
              identity.requireValid();
              Bearer bearer = identity.bearer();
              boolean audited = isAdministrative(exchange, bearer);
              ReadGuard.Auditor auditor = audited ? _ -> {} : refused -> audit(exchange, refused);
              exchange.admit(identity, new ReadGuard(bearer, supervisor.catalog()::fleet, auditor));
              boolean forbidden = !bearer.isAdmin() && !allowed.test(bearer.grant());
              if (audited || forbidden) {
                audit(exchange, forbidden);
              }
              if (forbidden) {
                throw new Problem(
                    403, "This token may not make this call, which takes " + wanted + ".");
              }
              QueryParameters.requireKnown(exchange);
              if (audited) {
                whenNoteIsDurable(exchange, handler);
              } else {
                handler.accept(exchange);
              }
            });
  }

  /** With a disk that hangs the operator must still be able to revoke a token, so it gives up. */
  private void whenNoteIsDurable(Exchange exchange, Consumer<Exchange> handler) {
    exchange.<Boolean>hold(
        done -> {
          var first = new CompletableFuture<Boolean>();
          var _ = first.thenAccept(done);
          access.audit().sync(() -> first.complete(true));
          exchange.deadline(AUDIT_PATIENCE_MILLIS, () -> first.complete(false));
        },
        _ -> {
          exchange.requireAccess();
          handler.accept(exchange);
        });
  }

  /** All that changes the fleet, and reading facts; but not a depot's daily work, nor a trial. */
  private static boolean isAdministrative(Exchange exchange, Bearer bearer) {
    String path = exchange.route();
    boolean reads = exchange.request().method().name().equals("GET");
    return path.startsWith("/v1/facts/")
        ? reads
        : !reads
            && (bearer.isAdmin() || !path.equals("/v1/close"))
            && !path.startsWith("/v1/drafts/");
  }

  /** Notes the call. If the caller has used up their part of the log, it must not go on. */
  void audit(Exchange exchange, boolean forbidden) {
    Bearer bearer = exchange.bearer();
    if (!bearer.isAdmin() && !allowance.isCounting()) {
      exchange
          .loop()
          .after(
              AuditAllowance.PERIOD_MILLIS,
              () ->
                  allowance.endPeriod(
                      (name, calls) ->
                          access
                              .audit()
                              .note(Json.object().put("who", name).put("refused_calls", calls))));
    }
    if (bearer.isAdmin() || allowance.admits(bearer.name())) {
      note(exchange, bearer);
    } else if (!forbidden) {
      throw new Problem(
          429,
          "This node's audit log has taken much of its disk, so it notes few calls until the operator has moved it. Try again in a minute.");
    }
  }

  private static String shortened(String address) {
    return address.length() > LONGEST_ADDRESS
        ? address.substring(0, LONGEST_ADDRESS) + "..."
        : address;
  }

  private void note(Exchange exchange, Bearer bearer) {
    ObjectNode act =
        Json.object()
            .put("who", bearer.name())
            .put("from", String.valueOf(exchange.request().remoteAddress()))
            .put(
                "call",
                exchange.request().method()
                    + " "
                    + shortened(QueryParameters.addressWithoutValues(exchange)));
    access.audit().note(act);
    exchange.whenFinished(
        () -> {
          if (exchange.response().headWritten()) {
            act.put("status", exchange.response().getStatusCode());
          } else {
            act.putNull("status");
          }
          access.audit().note(act.setAll(exchange.remarks()));
          access.audit().sync(() -> {});
        });
  }
}
