package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Resource;
import java.util.Optional;

/** Which resource of the catalog each of a tally node's routes reads or changes. */
final class ResourceRoutes {
  private ResourceRoutes() {}

  static Optional<Resource> of(Exchange exchange) {
    return Optional.ofNullable(
        switch (exchange.route()) {
          case "/v1/programs/:name",
              "/v1/programs/:name/priority",
              "/v1/programs/:name/readers",
              "/v1/programs/:name/resume",
              "/v1/programs/:name/versions",
              "/v1/programs/:name/versions/:number/restore" ->
              Resource.program(exchange.path("name"));
          case "/v1/statics/:name" -> Resource.table(exchange.path("name"));
          case "/v1/modules/:name" -> Resource.module(exchange.path("name"));
          case "/v1/grants/:name" -> Resource.grant(exchange.path("name"));
          case "/v1/retention" -> Resource.RETENTION;
          case "/v1/schema" -> Resource.SCHEMA;
          case "/v1/blinding", "/v1/blinding/caps", "/v1/blinding/key" -> Resource.BLINDING;
          case "/v1/tallies", "/v1/tallies/:name", "/v1/shards/:number", "/v1/resharding" ->
              Resource.PLACEMENT;
          case "/v1/depots",
              "/v1/depots/:name",
              "/v1/depots/:name/spares/:node",
              "/v1/depots/:name/write-off" ->
              Resource.ROSTER;
          case "/v1/tokens", "/v1/tokens/:id", "/v1/revocations/:node" -> Resource.CREDENTIALS;
          default -> null;
        });
  }
}
