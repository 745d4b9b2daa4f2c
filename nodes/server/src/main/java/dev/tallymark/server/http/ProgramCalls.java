package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.privacy.Guesses;
import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.fleet.AnswerFence;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.EntityTags;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Groups;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.ProgramQuota;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.ReadRights;
import dev.tallymark.node.fleet.Resource;
import dev.tallymark.node.fleet.TableBounds;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.Replacements;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Adding, listing and removing programs, all by way of the catalog. */
final class ProgramCalls {
  static final int MAX_SOURCE_BYTES = 256 << 10;
  // Enough to outlast an election.
  private static final int REFRESH_TRIES = 3;
  private static final int CONFIRM_TRIES = 2;
  private static final long RESUME_PATIENCE_MILLIS = 100;
  private static final int NODES_NAMED = 8;

  private static final Pattern NAME = Pattern.compile("\\w[\\w.-]{0,127}");

  private final Genesis genesis;
  private final Supervisor<Tally> supervisor;
  private final Bodies bodies;
  private final Examiner examiner;
  private final PlanRoom planRoom = new PlanRoom(Runtime.getRuntime().maxMemory());

  ProgramCalls(Genesis genesis, Supervisor<Tally> supervisor, Bodies bodies, Examiner examiner) {
    this.genesis = genesis;
    this.supervisor = supervisor;
    this.bodies = bodies;
    this.examiner = examiner;
  }

  static Session<Tally> serving(Exchange exchange, Supervisor<Tally> supervisor) {
    var session = new Session<>(exchange, supervisor);
    session.requireServing(Tally::readiness);
    return session;
  }

  /**
   * A program that keeps its lane from catching up must be removable, so this waits for no lane.
   */
  static Session<Tally> managing(Exchange exchange, Supervisor<Tally> supervisor) {
    var session = new Session<>(exchange, supervisor);
    session.requireServing(Tally::catalogHealth);
    return session;
  }

  /** For calls that must not wait until this node has caught up with the analysts' programs. */
  static Session<Tally> servingCritical(Exchange exchange, Supervisor<Tally> supervisor) {
    var session = new Session<>(exchange, supervisor);
    session.requireServing(tally -> tally.health(Priority.CRITICAL));
    return session;
  }

  /**
   * The program that the path names, with every change that any node has confirmed. With no quorum
   * this node's version serves, so answers flow without the catalog; but it proves no absence. It
   * is only for a program's answers, and what they wait for.
   *
   * @param hasCursor a cursor says which program is meant. Otherwise the sites must show that the
   *     name has not passed to another.
   */
  static void find(Session<Tally> session, boolean hasCursor, Consumer<Deployment> then) {
    find(session, hasCursor, REFRESH_TRIES, then);
  }

  /**
   * The same for a call that changes the program. An old copy could show that there is nothing to
   * do, or that the request is wrong, so without a quorum the reply is 503.
   */
  static void findConfirmed(Session<Tally> session, Consumer<Deployment> then) {
    confirmed(session, () -> then.accept(named(session).orElseThrow(() -> noSuchProgram(session))));
  }

  /** Goes on once this node has every change that any node had confirmed before. */
  static void confirmed(Session<Tally> session, Runnable then) {
    confirmed(session, CONFIRM_TRIES, Problem::noQuorum, then);
  }

  private static void confirmed(
      Session<Tally> session, int tries, Supplier<Problem> otherwise, Runnable then) {
    session.<Boolean>await(
        (machines, done) -> machines.catalog().refresh(done),
        fresh -> {
          if (fresh) {
            then.run();
          } else if (tries > 1) {
            confirmed(session, tries - 1, otherwise, then);
          } else {
            throw otherwise.get();
          }
        });
  }

  /** The same for a call that changes nothing. */
  static void current(Session<Tally> session, Runnable then) {
    confirmed(session, CONFIRM_TRIES, ProgramCalls::mayBeOld, then);
  }

  /** The program that the path names, as it is now. */
  static void findCurrent(Session<Tally> session, Consumer<Deployment> then) {
    current(
        session,
        () -> {
          Optional<Deployment> program = named(session);
          session.exchange().ifConditional().ifPresent(ConditionalCall::tagReply);
          then.accept(program.orElseThrow(() -> noSuchProgram(session)));
        });
  }

  private static Problem mayBeOld() {
    return Problem.unavailable("it cannot reach the catalog, and its own copy may be old");
  }

  /** Throws if the caller may not read it. */
  private static Optional<Deployment> named(Session<Tally> session) {
    Optional<Deployment> program = namedEvenIfUnreadable(session);
    program.ifPresent(session.exchange().reads()::requireProgram);
    return program;
  }

  /** Only for a call whose reply says nothing of the program but its name and author. */
  static Optional<Deployment> namedEvenIfUnreadable(Session<Tally> session) {
    String name = session.exchange().path("name");
    return Optional.ofNullable(programs(session).get(name))
        .filter(_ -> !QuestionName.isQuestion(name));
  }

  static Problem noSuchProgram(Session<Tally> session) {
    return new Problem(
        404,
        "There is no program `"
            + session.exchange().path("name")
            + "`. GET /v1/programs lists them.");
  }

  private static void find(
      Session<Tally> session, boolean hasCursor, int tries, Consumer<Deployment> then) {
    session.<Boolean>await(
        (machines, done) -> machines.catalog().refresh(done),
        fresh -> findRefreshed(session, hasCursor, tries, fresh, then));
  }

  /**
   * The same for a subscriber that resumes. It would have gone on without the catalog had it been
   * at this node all along, so it does not wait for an election.
   */
  static void findToResume(
      Session<Tally> session, Predicate<Deployment> isMeant, Consumer<Deployment> then) {
    var settled = new AtomicBoolean();
    session
        .exchange()
        .deadline(
            RESUME_PATIENCE_MILLIS,
            () -> {
              if (!settled.get()
                  && named(session).filter(isMeant).orElse(null) instanceof Deployment program
                  && !session.ask(machines -> machines.role().isKnownToBeRemoved(program))) {
                settled.set(true);
                then.accept(program);
              }
            });
    session.<Boolean>await(
        (machines, done) -> machines.catalog().refresh(done),
        fresh -> {
          if (!settled.getAndSet(true)) {
            findRefreshed(session, true, REFRESH_TRIES, fresh, then);
          }
        });
  }

  private static void findRefreshed(
      Session<Tally> session,
      boolean hasCursor,
      int tries,
      boolean fresh,
      Consumer<Deployment> then) {
    if (named(session).orElse(null) instanceof Deployment program
        && (fresh || !session.ask(machines -> machines.role().isKnownToBeRemoved(program)))) {
      if (fresh || hasCursor) {
        then.accept(program);
      } else {
        checkName(session, program, then);
      }
    } else if (fresh) {
      throw noSuchProgram(session);
    } else if (tries > 1) {
      find(session, hasCursor, tries - 1, then);
    } else {
      throw Problem.unavailable(
          "it knows no such program, and cannot reach the catalog to be sure");
    }
  }

  private static void checkName(
      Session<Tally> session, Deployment program, Consumer<Deployment> then) {
    session.<Boolean>await(
        (machines, done) -> machines.role().checkName(program, done),
        sure -> {
          if (!sure) {
            throw Problem.unavailable(
                "it cannot reach the catalog, and the depots have not shown that this name still means the program that it knows");
          }
          then.accept(program);
        });
  }

  void put(Exchange exchange) {
    put(exchange, bodyOf(exchange));
  }

  private Consumer<Consumer<byte[]>> bodyOf(Exchange exchange) {
    return then -> bodies.whole(exchange, MAX_SOURCE_BYTES, then);
  }

  /** {@code body} hands the source to what it is given. */
  void put(Exchange exchange, Consumer<Consumer<byte[]>> body) {
    String name = exchange.path("name");
    if (!NAME.matcher(name).matches()) {
      throw new Problem(
          400,
          "A program's name is up to 128 letters, digits, `_`, `-` and `.`, and starts with none of the last two.");
    }
    Optional<StartPoint> given = StartJson.ofQuery(exchange);
    boolean forced = isForced(exchange);
    Optional<LocalWork> localWork = localWork(exchange);
    // The critical lane shields a program from all others: beside 100 backfills and a runaway, the
    // p99 wait of `missing` was 77 ms, and 92 ms alone. The default is normal, since only the admin
    // may choose critical and programs in different lanes share no work. Choose critical for alerts
    // that must not wait, and background for work that can. See
    // journal/a-lane-is-a-twin-of-its-own.md.
    Optional<Priority> priority =
        exchange.query("priority").map(word -> PriorityCalls.permitted(exchange, word));
    Optional<Groups> readers = GroupsJson.readersInQuery(exchange);
    withSourceAndStart(
        exchange,
        body,
        given,
        (bytes, startPoint) -> {
          var session = new Session<>(exchange, supervisor);
          Source source = Linking.linkAs(name, session, new Source(name + ".dl", decode(bytes)));
          var change =
              new Change.AddProgram(
                      name, source.text(), Time.NEVER, given.isPresent(), exchange.bearer().name())
                  .withReaders(readers);
          Optional<Deployment> known = named(session);
          Linking.requireAllowed(session, name, source.text(), readers);
          // The same call again must succeed, however full the program has made the fleet.
          FleetProfile fleet =
              known.isPresent()
                  ? FleetProfile.UNKNOWN
                  : profile(exchange, priority.orElse(Priority.NORMAL)).appliedForBy(name);
          Generation generation = generation(session);
          examine(
              examinerFor(exchange, source).in(generation),
              exchange,
              source,
              startPoint,
              localWork.or(() -> known.map(program -> program.options().localWork())),
              fleet,
              accepted -> {
                if (!forced) {
                  EstimateJson.requireFit(accepted, fleet);
                }
                if (known.isEmpty()) {
                  planRoom.require(managing(exchange, supervisor), accepted.compiled().plan());
                } else if (!accepted.guesses().equals(Guesses.NONE)
                    && !known.get().source().equals(change.source())) {
                  // Rules that will not run are not charged their guesses.
                  throw holdsAnother(name);
                }
                Change.AddProgram compiled =
                    change
                        .with(change.options().withGeneration(generation))
                        .with(accepted.compiled());
                RetentionCalls.requireFacts(
                    managing(exchange, supervisor), compiled, adviceOnExpiry(compiled));
                GuessGate.pass(
                    managing(exchange, supervisor),
                    name,
                    accepted.guesses(),
                    () -> add(exchange, compiled, priority, accepted));
              },
              ProgramCalls::refuse);
        });
  }

  /** What a program would cost if it were added with the same query. */
  void estimate(Exchange exchange) {
    Optional<StartPoint> given = StartJson.ofQuery(exchange);
    Optional<LocalWork> localWork = localWork(exchange);
    withSourceAndStart(
        exchange,
        bodyOf(exchange),
        given,
        (bytes, startPoint) -> {
          FleetProfile fleet = profile(exchange, Priority.NORMAL);
          examine(
              exchange,
              Linking.link(
                  new Session<>(exchange, supervisor), new Source("draft.dl", decode(bytes))),
              startPoint,
              localWork,
              fleet,
              it -> exchange.reply(200, EstimateJson.of(it, fleet)),
              ProgramCalls::refuse);
        });
  }

  /**
   * The schema, the modules, and the depots' clocks that the default start goes by, may have just
   * changed.
   */
  private void withSourceAndStart(
      Exchange exchange,
      Consumer<Consumer<byte[]>> body,
      Optional<StartPoint> given,
      BiConsumer<byte[], StartPoint> then) {
    long began = System.nanoTime();
    body.accept(
        bytes -> {
          var session = new Session<>(exchange, supervisor);
          current(
              session,
              () -> {
                Fleet fleet = session.ask(machines -> machines.catalog().current());
                boolean wall = ClosingClock.allowanceOf(fleet, genesis).isPresent();
                if (wall && given.isEmpty()) {
                  PresentTime.await(
                      session,
                      "start",
                      now ->
                          then.accept(
                              bytes, StartPoint.at(now - (System.nanoTime() - began) / 1_000_000)));
                } else {
                  then.accept(bytes, given.orElse(StartPoint.BEGINNING));
                }
              });
        });
  }

  private static Generation generation(Session<Tally> session) {
    return session.ask(machines -> machines.catalog().current().generation());
  }

  private FleetProfile profile(Exchange exchange, Priority lane) {
    return new Session<>(exchange, supervisor).ask(machines -> machines.role().profile(lane));
  }

  static boolean isForced(Exchange exchange) {
    // Adds a program that is estimated not to fit. It is off because the estimate refuses only what
    // surely cannot fit, and such a program would be suspended later. The admin may turn it on when
    // the estimate is known to be wrong. The gain was not measured. See
    // journal/estimates-come-from-sampled-logs-and-refuse-cautiously.md.
    boolean forced = exchange.query("force").filter("true"::equals).isPresent();
    if (forced && !exchange.bearer().isAdmin()) {
      throw new Problem(403, "Only the admin may add a program that is estimated not to fit.");
    }
    return forced;
  }

  static Optional<LocalWork> localWork(Exchange exchange) {
    return exchange
        .query("local_work")
        .map(
            word ->
                Stream.of(LocalWork.values())
                    .filter(where -> where.word().equals(word))
                    .findFirst()
                    .orElseThrow(() -> new Problem(400, "`local_work` is `depots` or `shards`.")));
  }

  static void refuse(Examiner.Refused refused) {
    throw new Problem(422, refused.text()).with("diagnostics", refused.diagnostics());
  }

  private static Problem holdsAnother(String name) {
    return new Problem(
        409,
        "`"
            + name
            + "` holds another program, or this one with another `start` or `since`. Delete it first, choose another name, or ask for `replace=true`.");
  }

  private void add(
      Exchange exchange,
      Change.AddProgram asked,
      Optional<Priority> priority,
      Examiner.Accepted accepted) {
    ObjectNode analysis = accepted.analysis();
    Change.AddProgram change =
        asked.with(
            asked
                .options()
                .withPriority(priority.orElse(Priority.NORMAL))
                .withLocalWork(
                    localWork(exchange).isPresent()
                        ? accepted.localWork()
                        : accepted.localWork().asFleetsChoice()));
    if (!analysis.path("guesses").isEmpty()) {
      exchange.remarks().set("guesses", analysis.get("guesses"));
    }
    Session<Tally> session = managing(exchange, supervisor);
    if (session.ask(it -> AnswerFence.holdsOff(change.source(), it.catalog().current()))) {
      throw Problem.unavailable("an addition to the schema is under way. Nothing was changed");
    }
    session.<Replacements.Added>await(
        (machines, done) -> machines.role().add(machines.catalog(), change, done),
        added -> {
          Catalog.Outcome outcome = added.outcome();
          if (!added.uninformed().isEmpty()) {
            throw nameNotFree(change.name(), added.uninformed());
          }
          if (added.failure().isPresent()) {
            RetentionCalls.requireFacts(session, change, adviceOnExpiry(change));
            throw new Problem(
                422,
                "Its static relations have had several tables, and " + added.failure().get() + ".");
          }
          if (outcome == Catalog.Outcome.REFUSED) {
            exchange.requireAccess();
          }
          if (outcome == Catalog.Outcome.UNKNOWN) {
            throw Problem.noQuorum();
          }
          examiner.settled(
              change.name(), session.ask(machines -> machines.catalog().current()).version());
          Deployment program = named(session).orElse(null);
          if (outcome == Catalog.Outcome.REFUSED && program == null) {
            Linking.requireAllowed(session, change.name(), change.source(), change.readers());
            if (!generation(session).equals(change.options().lane().generation())) {
              throw Problem.unavailable(
                  "the fleet was resharded while the program was planned. Nothing was changed");
            }
            if (change.isPlannedBefore(session.ask(it -> it.catalog().current().schema()))) {
              throw Problem.unavailable(
                  "the schema grew while the program was planned. Nothing was changed");
            }
            RetentionCalls.requireFacts(session, change, adviceOnExpiry(change));
            throw new Problem(
                409,
                "There is no room for this program. " + ProgramQuota.RULES + " Delete some first.");
          }
          if (outcome == Catalog.Outcome.REFUSED) {
            throw holdsAnother(change.name());
          }
          if (exchange.endsAsRehearsal()) {
            return;
          }
          if (program == null || !program.source().equals(change.source())) {
            throw new Problem(409, "The program was added, but somebody has already removed it.");
          }
          PriorityCalls.requireSame(program, priority);
          RestrictionCalls.requireSameReaders(session, program, change.readers());
          boolean sameWork =
              program.options().localWork().offloads() == accepted.localWork().offloads();
          if (sameWork
              && localWork(exchange).isPresent()
              && program.options().localWork() == LocalWork.LEFT_AT_DEPOTS) {
            throw new Problem(
                409,
                "`"
                    + program.name()
                    + "` holds this program, but is not bound to the depots. To bind it, ask for `replace=true` too.");
          }
          if (!sameWork && localWork(exchange).isPresent()) {
            throw new Problem(
                409,
                "`"
                    + program.name()
                    + "` holds this program with another `local_work`. Delete it first.");
          }
          exchange.conditional().tagReply();
          exchange.response().putHeader("Location", "/v1/programs/" + program.name());
          int status = outcome == Catalog.Outcome.CHANGED ? 201 : 200;
          ObjectNode body = summary(session, program);
          if (sameWork && program.requestedStart().equals(change.startPoint())) {
            boolean isPlain =
                program.options().versions().stored().isEmpty()
                    && outcome == Catalog.Outcome.CHANGED;
            RetentionCalls.addRetentionForChanges(
                session,
                program,
                body.setAll(analysis),
                () -> {
                  if (isPlain) {
                    exchange.reply(status, StartJson.withCompleteFrom(body, program));
                  } else {
                    replyWithPlans(exchange, status, program, body);
                  }
                });
          } else {
            RetentionCalls.addRetentionForChanges(
                session, program, body, () -> replyWithAnalysis(exchange, program, body));
          }
        });
  }

  private static Problem nameNotFree(String name, List<String> uninformed) {
    return new Problem(
        503,
        "An earlier program may have been called `%s`, and too many nodes have not confirmed its removal, among them %s. Send this again once they are back, or choose another name."
            .formatted(
                name,
                String.join(
                    ", ", uninformed.subList(0, Math.min(NODES_NAMED, uninformed.size())))));
  }

  private static String adviceOnExpiry(Change.AddProgram change) {
    String since =
        "a `since` after the expired facts. That hides all earlier facts, so answers may differ.";
    return change.since() == Time.NEVER && change.startPoint().start() != Time.NEVER
        ? "Bound its rules in time, or give " + since
        : "Give a later `start`, or " + since;
  }

  /** A program goes on with its stored plan even if this build's compiler would refuse it. */
  private void replyWithAnalysis(Exchange exchange, Deployment program, ObjectNode body) {
    examine(
        exchange,
        new Source(program.name() + ".dl", program.source()),
        program.requestedStart(),
        Optional.of(program.options().localWork()),
        FleetProfile.UNKNOWN,
        accepted -> replyWithPlans(exchange, 200, program, body.setAll(accepted.analysis())),
        refused -> {
          body.putObject("outputs");
          List.of("rules", "leaves", "state").forEach(body::putArray);
          body.putArray("warnings").add("this version would refuse it: " + refused.text());
          replyWithPlans(exchange, 200, program, body);
        });
  }

  /**
   * What leaves and what is kept go by the stored plans. Those may be of another build, or of
   * several versions, so a fresh analysis of the source need not show them.
   */
  void replyWithPlans(Exchange exchange, int status, Deployment program, ObjectNode body) {
    exchange.conditional().tagReply();
    StartJson.withCompleteFrom(body, program);
    examiner.describe(
        exchange.bearer().name(),
        program.runs().toList(),
        plans ->
            exchange.later(
                () -> exchange.reply(status, body.setAll(plans.orElseThrow(Problem::overloaded)))));
  }

  void list(Exchange exchange) {
    Session<Tally> session = managing(exchange, supervisor);
    current(
        session,
        () -> {
          ObjectNode body = Json.object();
          ArrayNode list = body.putArray("programs");
          ReadRights rights = exchange.reads().rights();
          programs(session).values().stream()
              .filter(program -> !QuestionName.isQuestion(program.name()))
              .map(one -> rights.mayRead(one) ? summary(session, one) : nameAndAuthor(one))
              .forEach(list::add);
          exchange.reply(200, body);
        });
  }

  void get(Exchange exchange) {
    Session<Tally> session = managing(exchange, supervisor);
    // A client reads the tag before each change, and that must not cost a compilation.
    if (exchange.query("brief").filter("true"::equals).isPresent()) {
      findCurrent(session, program -> exchange.reply(200, summary(session, program)));
      return;
    }
    findWithUsage(
        session,
        (program, usage) -> {
          ObjectNode body =
              summary(session, program).setAll(ModuleCalls.sourceAndImports(program.source()));
          // The program may have changed while its meters were read.
          body.put("etag", exchange.response().headers().get(IfMatch.ETAG));
          body.put("quotas", program.quotas()).setAll(UsageJson.of(usage));
          replyWithAnalysis(exchange, program, body);
        });
  }

  static void findWithUsage(Session<Tally> session, BiConsumer<Deployment, Tally.Usage> then) {
    findCurrent(
        session,
        program ->
            session.<Tally.Usage>await(
                (machines, done) -> machines.role().usage(program, done),
                usage -> then.accept(program, usage)));
  }

  void delete(Exchange exchange) {
    Session<Tally> session = managing(exchange, supervisor);
    confirmed(
        session,
        () -> {
          if (namedEvenIfUnreadable(session).orElse(null) instanceof Deployment program) {
            delete(session, program);
          } else if (exchange.conditional().meansARemovedProgram(exchange.path("name"))) {
            replyDeleted(exchange);
          } else {
            throw noSuchProgram(session);
          }
        });
  }

  private static void delete(Session<Tally> session, Deployment program) {
    Exchange exchange = session.exchange();
    requireAuthor(exchange, program);
    if (program.priority() == Priority.CRITICAL && !exchange.bearer().isAdmin()) {
      throw new Problem(
          403, "`" + program.name() + "` is critical, so only the admin may delete it.");
    }
    exchange.conditional().requireTagIfNameIsReused(program);
    session.<Catalog.Outcome>await(
        (machines, done) ->
            machines.catalog().propose(new Change.RemoveProgram(program.origin()), done),
        outcome -> {
          switch (outcome) {
            case CHANGED, ALREADY_SO -> replyDeleted(exchange);
            case REFUSED -> throw new Problem(409, "The catalog has refused to remove it.");
            case UNKNOWN -> throw Problem.noQuorum();
          }
        });
  }

  static void replyDeleted(Exchange exchange) {
    exchange.response().setStatusCode(204);
    exchange.end();
  }

  static void requireAuthor(Exchange exchange, Deployment program) {
    if (!exchange.bearer().mayChangeProgramsOf(program.author())) {
      throw new Problem(
          403,
          "`%s` is %s's program. Ask them, or the admin."
              .formatted(program.name(), program.author()));
    }
  }

  void examine(
      Exchange exchange,
      Source source,
      StartPoint startPoint,
      Optional<LocalWork> localWork,
      FleetProfile fleet,
      Consumer<Examiner.Accepted> then,
      Consumer<Examiner.Refused> otherwise) {
    examine(
        examinerFor(exchange, source).in(generation(new Session<>(exchange, supervisor))),
        exchange,
        source,
        startPoint,
        localWork,
        fleet,
        then,
        otherwise);
  }

  void examine(
      Examiner chosen,
      Exchange exchange,
      Source source,
      StartPoint startPoint,
      Optional<LocalWork> localWork,
      FleetProfile fleet,
      Consumer<Examiner.Accepted> then,
      Consumer<Examiner.Refused> otherwise) {
    var abandoned = new AtomicBoolean();
    exchange.whenFinished(() -> abandoned.set(true));
    chosen
        .under(RetentionCalls.retention(new Session<>(exchange, supervisor)))
        .examine(
            exchange.bearer().name(),
            source,
            startPoint,
            localWork,
            fleet,
            abandoned::get,
            verdict ->
                exchange.later(
                    () -> {
                      switch (verdict) {
                        case Examiner.Accepted accepted -> then.accept(accepted);
                        case Examiner.Busy _ -> throw Problem.overloaded();
                        case Examiner.Refused refused -> otherwise.accept(refused);
                      }
                    }));
  }

  PlanRoom planRoom() {
    return planRoom;
  }

  TableBounds tableBounds() {
    return new TableBounds(genesis);
  }

  /** It judges by the newest schema. */
  Examiner examiner() {
    return examiner;
  }

  /** A deployed program keeps its schema, in which its own names may still be free. */
  Examiner examinerFor(Exchange exchange, Source source) {
    String name = source.name().replaceFirst("\\.dl$", "");
    return Stream.ofNullable(programs(new Session<>(exchange, supervisor)).get(name))
        .flatMap(held -> held.history().reversed().stream())
        .filter(version -> version.source().equals(source.text()))
        .findFirst()
        .map(version -> examiner.atRevision(version.schemaRevision()))
        .orElse(examiner);
  }

  static Map<String, Deployment> programs(Session<Tally> session) {
    return session.ask(machines -> machines.catalog().current().programs());
  }

  /** All that is shown of a program to those who may not read it. */
  static ObjectNode nameAndAuthor(Deployment program) {
    return Json.object().put("name", program.name()).put("author", program.author());
  }

  static ObjectNode summary(Session<Tally> session, Deployment program) {
    ObjectNode json =
        Json.object()
            .put("name", program.name())
            .put("id", program.id())
            .setAll(StartJson.of(program));
    json.put("author", program.author()).put("priority", program.priority().word());
    json.put("local_work", program.options().localWork().word());
    json.put("version", program.tenure().version());
    json.set("imports", Json.tree(new LinkedText(program.source()).imports()));
    json.set(
        "readers",
        GroupsJson.json(RestrictionCalls.restrictions(session).readersOf(program.name())));
    var tags = new EntityTags(session.ask(machines -> machines.catalog().current()));
    json.put("etag", IfMatch.quoted(tags.of(Resource.program(program.name()))));
    session
        .ask(machines -> machines.role().suspended(program))
        .ifPresent(reason -> json.put("suspended", reason));
    return json;
  }

  static String decode(byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw new Problem(400, "The body must be the program's source, in UTF-8.");
    }
  }
}
