package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.server.Json;
import dev.tallymark.server.access.Access;
import dev.tallymark.server.access.SignIn;
import dev.tallymark.server.config.Tokens;
import dev.tallymark.server.host.Supervisor;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tools.jackson.databind.node.ObjectNode;

/** Decides who may make a call, by the hashes of tokens that the catalog holds, or by sign-in. */
final class Gate {
  private static final String SCHEME = "Bearer ";
  private static final long RECHECK_MILLIS = 2_000;

  private final Supervisor<?> supervisor;
  private final Access access;
  private Fleet fleet;

  Gate(Supervisor<?> supervisor, Fleet founding, Access access) {
    this.supervisor = supervisor;
    this.access = access;
    fleet = founding;
  }

  Consumer<Exchange> forDepot(String depot, Consumer<Exchange> handler) {
    return guard(
        new Grant.Depot(depot)::equals, "the token of the depot that it is made at", handler);
  }

  /** At a node that is no depot, any depot's token is good enough to be told so. */
  Consumer<Exchange> forAnyDepot(Consumer<Exchange> handler) {
    return guard(grant -> grant instanceof Grant.Depot, "a depot's token", handler);
  }

  Consumer<Exchange> forAnalysts(Consumer<Exchange> handler) {
    return guard(new Grant.Analyst()::equals, "an analyst's or the admin's token", handler);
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

  /** For a stream: it is broken off when its token expires or is revoked. */
  Consumer<Exchange> whileValid(Consumer<Exchange> handler) {
    return exchange -> {
      String hash = Tokens.hash(token(exchange).orElseThrow());
      boolean issuedHere = tokens().containsKey(hash);
      exchange.every(
          RECHECK_MILLIS,
          () -> {
            if (hasExpired(exchange.bearer()) || (issuedHere && !tokens().containsKey(hash))) {
              throw unknown("The token is no longer valid.");
            }
          });
      handler.accept(exchange);
    };
  }

  private Consumer<Exchange> guard(
      Predicate<Grant> allowed, String wanted, Consumer<Exchange> handler) {
    return exchange ->
        identify(
            exchange,
            "Send `Authorization: Bearer TOKEN`, with " + wanted + ".",
            bearer -> {
              if (hasExpired(bearer)) {
                throw unknown("The token has expired. Ask for a new one.");
              }
              exchange.admit(bearer);
              if (isAdministrative(exchange)) {
                audit(exchange, bearer);
              }
              if (!bearer.isAdmin() && !allowed.test(bearer.grant())) {
                throw new Problem(
                    403, "This token may not make this call, which takes " + wanted + ".");
              }
              handler.accept(exchange);
            });
  }

  private void identify(Exchange exchange, String advice, Consumer<Bearer> then) {
    String token = token(exchange).orElseThrow(() -> unknown(advice));
    if (tokens().get(Tokens.hash(token)) instanceof Bearer bearer) {
      then.accept(bearer);
      return;
    }
    // Our own tokens have no dots, and a provider's have two.
    SignIn signIn =
        access.signIn().filter(_ -> token.contains(".")).orElseThrow(() -> unknown(advice));
    exchange.request().pause();
    signIn.check(
        token,
        verdict ->
            exchange.later(
                () -> {
                  try {
                    then.accept(bearerOf(verdict));
                  } finally {
                    exchange.request().resume();
                  }
                }));
  }

  private static Bearer bearerOf(SignIn.Verdict verdict) {
    return switch (verdict) {
      case SignIn.Known(Bearer bearer) -> bearer;
      case SignIn.Rejected(String why) -> throw unknown("Sign in again. The token fails: " + why);
      case SignIn.NoRole(String advice) -> throw new Problem(403, advice);
      case SignIn.Unavailable(String why) -> throw Problem.unavailable(why);
    };
  }

  /** All that changes the fleet, and reading facts; but not a depot's daily work, nor a trial. */
  private static boolean isAdministrative(Exchange exchange) {
    String path = exchange.route();
    boolean reads = exchange.request().method().name().equals("GET");
    return path.startsWith("/v1/facts/")
        ? reads
        : !reads && !path.equals("/v1/close") && !path.startsWith("/v1/drafts/");
  }

  private void audit(Exchange exchange, Bearer bearer) {
    ObjectNode act =
        Json.object()
            .put("who", bearer.name())
            .put("from", String.valueOf(exchange.request().remoteAddress()))
            .put("call", exchange.request().method() + " " + exchange.request().uri());
    access.audit().note(act);
    exchange.whenFinished(
        () -> {
          if (exchange.response().headWritten()) {
            act.put("status", exchange.response().getStatusCode());
          } else {
            act.putNull("status");
          }
          access.audit().note(act.setAll(exchange.remarks()));
        });
  }

  // While the machines are down, the last version seen serves.
  private Map<String, Bearer> tokens() {
    supervisor
        .running()
        .ifPresent(it -> it.life().enter(() -> fleet = it.machines().catalog().current()));
    return fleet.tokens();
  }

  private static Optional<String> token(Exchange exchange) {
    return exchange
        .header("Authorization")
        .filter(header -> header.regionMatches(true, 0, SCHEME, 0, SCHEME.length()))
        .map(header -> header.substring(SCHEME.length()).strip());
  }

  private static boolean hasExpired(Bearer bearer) {
    return bearer.expires() <= System.currentTimeMillis();
  }

  private static Problem unknown(String detail) {
    return new Problem(401, detail).header("WWW-Authenticate", "Bearer");
  }
}
