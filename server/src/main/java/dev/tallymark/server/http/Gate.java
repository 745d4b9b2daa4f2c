package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.server.config.Tokens;
import dev.tallymark.server.host.Supervisor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Decides who may make a call, by the hashes of tokens that the catalog holds. */
final class Gate {
  private static final String SCHEME = "Bearer ";

  private final Supervisor<?> supervisor;
  private Fleet fleet;

  Gate(Supervisor<?> supervisor, Fleet founding) {
    this.supervisor = supervisor;
    fleet = founding;
  }

  Consumer<Exchange> forDepot(String depot, Consumer<Exchange> handler) {
    return guard(new Grant.Depot(depot), "the token of the depot that it is made at", handler);
  }

  /** At a node that is no depot, any depot's token is good enough to be told so. */
  Consumer<Exchange> forAnyDepot(Consumer<Exchange> handler) {
    return guard(grant -> grant instanceof Grant.Depot, "a depot's token", handler);
  }

  Consumer<Exchange> forAnalysts(Consumer<Exchange> handler) {
    return guard(new Grant.Analyst(), "an analyst's or the admin's token", handler);
  }

  Consumer<Exchange> forAdmin(Consumer<Exchange> handler) {
    return guard(new Grant.Admin(), "the admin's token", handler);
  }

  private Consumer<Exchange> guard(Grant needed, String wanted, Consumer<Exchange> handler) {
    return guard(needed::equals, wanted, handler);
  }

  private Consumer<Exchange> guard(
      Predicate<Grant> allowed, String wanted, Consumer<Exchange> handler) {
    return exchange -> {
      Grant grant = grant(exchange, wanted);
      if (!(grant instanceof Grant.Admin) && !allowed.test(grant)) {
        throw new Problem(403, "This token may not make this call, which takes " + wanted + ".");
      }
      handler.accept(exchange);
    };
  }

  private Grant grant(Exchange exchange, String wanted) {
    // While the machines are down, the last version seen serves.
    supervisor
        .running()
        .ifPresent(it -> it.life().enter(() -> fleet = it.machines().catalog().current()));
    return exchange
        .header("Authorization")
        .filter(header -> header.regionMatches(true, 0, SCHEME, 0, SCHEME.length()))
        .map(header -> fleet.tokens().get(Tokens.hash(header.substring(SCHEME.length()).strip())))
        .orElseThrow(
            () ->
                new Problem(401, "Send `Authorization: Bearer TOKEN`, with " + wanted + ".")
                    .header("WWW-Authenticate", "Bearer"));
  }
}
