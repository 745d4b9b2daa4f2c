package dev.tallymark.server.http;

import dev.tallymark.language.core.Relation;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Groups;
import dev.tallymark.node.fleet.NewReaders;
import dev.tallymark.node.fleet.Restrictions;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The readers of programs, and the grants on streams and static relations. */
record RestrictionCalls(Genesis genesis, Supervisor<Tally> supervisor, Bodies bodies) {
  private static final int MAX_BODY_BYTES = 8 << 10;
  private static final int IMPORTERS_NAMED = 20;

  void getReaders(Exchange exchange) {
    Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
    ProgramCalls.findCurrent(
        session, program -> reply(exchange, restrictions(session).readersOf(program.name())));
  }

  void putReaders(Exchange exchange) {
    withGroups(
        exchange,
        (session, groups) -> {
          Deployment program =
              ProgramCalls.namedEvenIfUnreadable(session)
                  .orElseThrow(() -> ProgramCalls.noSuchProgram(session));
          ProgramCalls.requireAuthor(exchange, program);
          var change = new Change.SetReaders(program.origin(), groups);
          NewReaders effect =
              NewReaders.of(session.ask(machines -> machines.catalog().current()), change);
          requireNoImporters(effect.inTheWay().values());
          ObjectNode reply = json(program.name(), groups);
          Set<String> importers = effect.following().keySet();
          if (!importers.isEmpty()) {
            reply.set("restricted_importers", Json.tree(importers));
            exchange.remarks().set("restricted_importers", Json.tree(importers));
          }
          propose(session, change, reply);
        });
  }

  private static void requireNoImporters(Collection<Deployment> inTheWay) {
    if (!inTheWay.isEmpty()) {
      throw new Problem(
              409,
              "Programs that import it, or once did, would go on showing its rules to others: %s. Nothing was changed. Their authors or the admin must first give them these readers, or some of them, or delete them."
                  .formatted(
                      inTheWay.stream()
                          .limit(IMPORTERS_NAMED)
                          .map(one -> "%s's `%s`".formatted(one.author(), one.name()))
                          .collect(Collectors.joining(", "))))
          .with("programs", Json.tree(inTheWay.stream().map(Deployment::name).toList()));
    }
  }

  void listGrants(Exchange exchange) {
    withRestrictions(
        exchange,
        held -> {
          ObjectNode body = Json.object();
          ArrayNode list = body.putArray("grants");
          held.grants().forEach((name, groups) -> list.add(json(name, Optional.of(groups))));
          exchange.reply(200, body);
        });
  }

  void getGrant(Exchange exchange) {
    withRestrictions(exchange, held -> reply(exchange, held.grantOn(relation(exchange))));
  }

  void putGrant(Exchange exchange) {
    withGroups(
        exchange,
        (session, groups) ->
            propose(
                session,
                new Change.SetGrant(relation(exchange), groups),
                json(relation(exchange), groups)));
  }

  /** Adding a program again must not seem to have restricted it. */
  static void requireSameReaders(
      Session<Tally> session, Deployment program, Optional<Groups> asked) {
    if (asked.isPresent() && !asked.equals(restrictions(session).readersOf(program.name()))) {
      throw new Problem(
          409,
          "`%s` runs with other `readers`. Change them first, with PUT /v1/programs/%s/readers."
              .formatted(program.name(), program.name()));
    }
  }

  static Restrictions restrictions(Session<Tally> session) {
    return session.ask(machines -> machines.catalog().current().revisions().restrictions());
  }

  private String relation(Exchange exchange) {
    String name = exchange.path("name");
    if (genesis.schema().find(name).isEmpty()) {
      throw new Problem(
          404, "The schema has no such stream or static relation. GET /v1/schema lists them.");
    }
    if (genesis.schema().sourceOf(name).orElse(null) instanceof Relation stream) {
      throw new Problem(400, "The grant on `%s` covers its late facts.".formatted(stream.name()));
    }
    return name;
  }

  private void withRestrictions(Exchange exchange, Consumer<Restrictions> then) {
    Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
    ProgramCalls.current(session, () -> then.accept(restrictions(session)));
  }

  private void withGroups(Exchange exchange, BiConsumer<Session<Tally>, Optional<Groups>> then) {
    bodies.object(
        exchange,
        MAX_BODY_BYTES,
        body -> {
          Optional<Groups> groups = GroupsJson.ofBody(body);
          Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
          ProgramCalls.confirmed(session, () -> then.accept(session, groups));
        });
  }

  private static void propose(Session<Tally> session, Change change, ObjectNode reply) {
    session.exchange().remarks().set("groups", reply.get("groups"));
    session.<Catalog.Outcome>await(
        (machines, done) -> machines.catalog().propose(change, done),
        outcome -> {
          switch (outcome) {
            case CHANGED, ALREADY_SO -> session.exchange().reply(200, reply);
            case UNKNOWN -> throw Problem.noQuorum();
            case REFUSED ->
                throw new Problem(409, "Nothing was changed, since another change came between.");
          }
        });
  }

  private static void reply(Exchange exchange, Optional<Groups> groups) {
    exchange.reply(200, json(exchange.path("name"), groups));
  }

  private static ObjectNode json(String name, Optional<Groups> groups) {
    return Json.object().put("name", name).set("groups", GroupsJson.json(groups));
  }
}
