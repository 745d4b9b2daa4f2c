package dev.tallymark.server.http;

import com.github.difflib.DiffUtils;
import com.github.difflib.UnifiedDiffUtils;
import com.github.difflib.patch.ChangeDelta;
import com.github.difflib.patch.Chunk;
import com.github.difflib.patch.Patch;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.privacy.Guesses;
import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.node.fleet.TableVersions;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.NewSource;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.replace.Timeline;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Replacing a program, listing its versions, and going back to one. */
record VersionCalls(Supervisor<Tally> supervisor, Bodies bodies, ProgramCalls programs) {
  private static final int DIFF_CONTEXT_LINES = 3;

  /** A comparison takes up to the square of this. */
  private static final int MAX_DIFF_LINES = 400;

  static boolean asksToReplace(Exchange exchange) {
    // Changes a running program while its subscribers stay connected. It is off so that a name that
    // is taken is refused, and no program is changed by mistake. Turn it on to deploy a new
    // version. The gain was not measured. See journal/a-version-ends-behind-a-fence.md.
    boolean replaces = flag(exchange, "replace", false);
    if (!replaces && exchange.query("handover").isPresent()) {
      throw new Problem(400, "`handover` is only for a replacement.");
    }
    return replaces;
  }

  static boolean flag(Exchange exchange, String name, boolean otherwise) {
    String word = exchange.query(name).orElse(Boolean.toString(otherwise));
    if (!word.equals("true") && !word.equals("false")) {
      throw new Problem(400, "`" + name + "` is `true` or `false`.");
    }
    return word.equals("true");
  }

  void replace(Exchange exchange) {
    bodies.whole(
        exchange,
        ProgramCalls.MAX_SOURCE_BYTES,
        bytes -> {
          String source = ProgramCalls.decode(bytes);
          Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
          ProgramCalls.findConfirmed(session, program -> replace(session, program, source));
        });
  }

  /**
   * It takes the newest schema. Only if that refuses an earlier version's text, that version's
   * does.
   */
  void replace(Session<Tally> session, Deployment program, String source) {
    Source named =
        Linking.link(session, new Source(program.name() + ".dl", source), Optional.of(program));
    Linking.requireAllowed(session, program.name(), named.text(), Optional.empty());
    examine(
        session,
        program,
        named.text(),
        programs.examiner(),
        refused -> {
          if (program.history().stream().noneMatch(one -> one.source().equals(named.text()))) {
            ProgramCalls.refuse(refused);
          }
          examine(
              session,
              program,
              named.text(),
              programs.examinerFor(session.exchange(), named),
              ProgramCalls::refuse);
        });
  }

  /** Going back makes a new version, with the old one's source and schema, and today's tables. */
  void restore(Exchange exchange) {
    Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
    ProgramCalls.findConfirmed(
        session,
        program -> {
          String number = exchange.path("number");
          ProgramVersion old =
              program.history().stream()
                  .filter(version -> Integer.toString(version.number()).equals(number))
                  .findFirst()
                  .orElseThrow(
                      () ->
                          new Problem(
                              404,
                              "`%s` has no such version. GET /v1/programs/%s/versions lists them."
                                  .formatted(program.name(), program.name())));
          examine(
              session,
              program,
              old.source(),
              programs.examiner().atRevision(old.schemaRevision()),
              ProgramCalls::refuse);
        });
  }

  void list(Exchange exchange) {
    Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
    ProgramCalls.findCurrent(
        session,
        program -> {
          Revisions revisions = session.ask(machines -> machines.catalog().current().revisions());
          // The sources are the catalog's own, and a comparison has two of them at most.
          exchange.holdForReply(
              program.history().stream().mapToLong(one -> 4L * one.source().length()).sum());
          LongText.reply(exchange, text -> text.tree(json(program, revisions)).raw("\n"));
        });
  }

  private void examine(
      Session<Tally> session,
      Deployment program,
      String source,
      Examiner examiner,
      Consumer<Examiner.Refused> otherwise) {
    ProgramCalls.requireAuthor(session.exchange(), program);
    LocalWork place = program.options().localWork();
    Consumer<Boolean> then =
        keepsPlace ->
            examine(
                session,
                program,
                source,
                Optional.of(place).filter(_ -> keepsPlace),
                examiner,
                otherwise);
    // The place of the work lasts for a program's life. But the fleet chooses again for other
    // rules, if it had left the work at the depots, or to the store alone.
    if (place == LocalWork.AT_DEPOTS
        || place == LocalWork.ON_SHARDS
        || source.equals(program.source())) {
      then.accept(true);
    } else {
      session.<Boolean>await(
          (machines, done) -> machines.role().replacements().compareRules(program, source, done),
          then::accept);
    }
  }

  private void examine(
      Session<Tally> session,
      Deployment program,
      String source,
      Optional<LocalWork> keptPlace,
      Examiner examiner,
      Consumer<Examiner.Refused> otherwise) {
    Exchange exchange = session.exchange();
    if (program.priority() == Priority.CRITICAL && !exchange.bearer().isAdmin()) {
      throw new Problem(
          403, "`" + program.name() + "` is critical, so only the admin may replace it.");
    }
    PriorityCalls.requireSame(
        program, exchange.query("priority").map(word -> PriorityCalls.permitted(exchange, word)));
    RestrictionCalls.requireSameReaders(session, program, GroupsJson.readersInQuery(exchange));
    OptionalLong since = program.requestedStart().since();
    if (StartJson.time(exchange, "since").orElse(since.orElse(0)) != since.orElse(0)) {
      throw new Problem(
          422, "A replacement keeps the program's `since`. For another, add it under a new name.");
    }
    OptionalLong at = StartJson.time(exchange, "start");
    // `handover=false` spares a replacement the catch-up, and the facts that it reads. It is not
    // the
    // default because the rows that the earlier versions wait on may then never be given. Use it if
    // a change gets 422 for those facts. The gain was not measured. See
    // journal/a-change-stops-the-old-version.md.
    boolean handover = flag(exchange, "handover", true);
    boolean same = source.equals(program.source());
    exchange.ifConditional().ifPresent(call -> call.requireTagIfNameIsReused(program));
    if (!same) {
      exchange.ifConditional().ifPresent(ConditionalCall::requireCurrent);
    }
    boolean forced = ProgramCalls.isForced(exchange);
    FleetProfile fleet =
        same ? FleetProfile.UNKNOWN : session.ask(it -> it.role().profile(program.priority()));
    // The estimate needs only about the right start. The runs are planned once the time is sure.
    long likely = at.orElseGet(() -> session.ask(it -> it.role().replacements().progress(program)));
    Optional<LocalWork> named = ProgramCalls.localWork(exchange).or(() -> keptPlace);
    programs.examine(
        examiner,
        exchange,
        new Source(program.name() + ".dl", source),
        new StartPoint(Math.min(likely, LookBack.LAST_CLOCK), since),
        named,
        fleet,
        accepted -> {
          if (!forced) {
            EstimateJson.requireFit(accepted, fleet);
          }
          var request =
              new NewSource(
                  program.name(),
                  program.origin(),
                  source,
                  accepted.compiled().plan().schemaRevision(),
                  named.isPresent() ? accepted.localWork() : accepted.localWork().asFleetsChoice(),
                  at,
                  exchange.bearer().name(),
                  System.currentTimeMillis(),
                  handover);
          if (!same) {
            programs.planRoom().require(session, accepted.compiled().plan());
          }
          Runnable replace =
              () ->
                  GuessGate.pass(
                      session,
                      program.name(),
                      accepted.guesses(),
                      () -> propose(session, request, accepted.analysis()));
          if (accepted.guesses().equals(Guesses.NONE) && exchange.rehearsal().isEmpty()) {
            replace.run();
            return;
          }
          // Rules that cannot take over never run, so they are refused before their guesses count.
          session.<ReplaceOutcome>await(
              (machines, then) ->
                  machines.role().replacements().rehearse(machines.catalog(), request, then),
              outcome -> {
                ReplaceProblems.requireDone(session.exchange(), outcome, "start");
                replace.run();
              });
        },
        otherwise);
  }

  private void propose(Session<Tally> session, NewSource request, ObjectNode analysis) {
    if (session.exchange().endsAsRehearsal()) {
      return;
    }
    if (!analysis.path("guesses").isEmpty()) {
      session.exchange().remarks().set("guesses", analysis.get("guesses"));
    }
    session.<ReplaceOutcome>await(
        (machines, then) ->
            machines.role().replacements().replace(machines.catalog(), request, then),
        outcome -> {
          if (outcome instanceof ReplaceOutcome.Refused) {
            Linking.requireAllowed(session, request.name(), request.source(), Optional.empty());
          }
          ReplaceOutcome.Done done =
              ReplaceProblems.requireDone(session.exchange(), outcome, "start");
          if (!(ProgramCalls.programs(session).get(request.name()) instanceof Deployment now)) {
            throw new Problem(
                409, "The program was replaced, but somebody has already removed it.");
          }
          ObjectNode body = ProgramCalls.summary(session, now).setAll(analysis);
          long start = beginningOf(request.source(), now, done.at());
          body.set("divided_at", dividedAt(now, start));
          done.warnings().forEach(body.withArrayProperty("warnings")::add);
          body.put("start", StartJson.orNull(start));
          RetentionCalls.addRetentionForChanges(
              session,
              now,
              body,
              () -> programs.replyWithPlans(session.exchange(), 200, now, body));
        });
  }

  /**
   * That is before the time of the change if its rules were in force, so that it made no version.
   */
  private static long beginningOf(String source, Deployment program, long at) {
    return program.history().reversed().stream()
        .filter(one -> one.cause().isReplacement() && one.from() <= at)
        .filter(one -> one.source().equals(source))
        .findFirst()
        .map(ProgramVersion::from)
        .orElse(Math.min(at, program.requestedStart().start()));
  }

  /** For each output, when the version began that is in force after this time. */
  static JsonNode dividedAt(Deployment program, long at) {
    return Json.tree(new Timeline(program.history()).inForceAfter(at).handover().dividedAt());
  }

  private static ObjectNode json(Deployment program, Revisions revisions) {
    var replacedAt = new HashMap<Integer, Long>();
    new Timeline(program.history())
        .periods()
        .forEach(period -> replacedAt.put(period.version().number(), period.replacedAt()));
    Set<Integer> running =
        program.runs().map(run -> run.tenure().version()).collect(Collectors.toSet());
    ObjectNode body = Json.object();
    ArrayNode list = body.putArray("versions");
    Optional<ProgramVersion> before = Optional.empty();
    for (ProgramVersion version : listed(program, running)) {
      long until = replacedAt.getOrDefault(version.number(), version.from());
      ObjectNode json =
          list.addObject()
              .put("version", version.number())
              .put(
                  "cause",
                  version.cause().isReplacement()
                      ? "replaced"
                      : version.cause().name().toLowerCase(Locale.ROOT))
              .put("handover", version.number() == 1 || version.handover().catchesUp())
              .put("author", version.author())
              .put("made_at", version.madeAt() == 0 ? null : (Long) version.madeAt())
              .put("from", StartJson.orNull(version.from()))
              .put("stopped_at", StartJson.orNull(version.stoppedAt()))
              .put("through", until == Time.FOR_EVER ? null : StartJson.orNull(until))
              .put("running", running.contains(version.number()))
              .setAll(ModuleCalls.sourceAndImports(version.source()))
              .put("diff", before.map(old -> diff(old, version)).orElse(""));
      json.set("divided_at", Json.tree(version.handover().dividedAt()));
      long from = version.number() == 1 ? program.requestedStart().start() : version.from();
      ObjectNode tables = json.putObject("tables");
      version
          .tables()
          .forEach(
              (name, table) ->
                  tables.put(name, numberOf(table, Math.max(from, version.from()), revisions)));
      before = Optional.of(version);
    }
    return body;
  }

  private static List<ProgramVersion> listed(Deployment program, Set<Integer> running) {
    int oldest =
        Math.min(Collections.min(running), program.tenure().version() - TableVersions.LISTED + 1);
    return program.history().stream().filter(version -> version.number() >= oldest).toList();
  }

  /** The same rows may have been put several times. */
  private static int numberOf(String table, long from, Revisions revisions) {
    return revisions.tablesOf(RunScope.relationOf(table)).stream()
        .filter(one -> one.rows().name().equals(table) && one.from() <= from)
        .mapToInt(StaticTable::version)
        .max()
        .orElse(1);
  }

  /** In the unified format. It is empty if only the tables differ. */
  private static String diff(ProgramVersion old, ProgramVersion next) {
    List<String> from =
        LinkedText.withoutHeadings(new LinkedText(old.source()).rules()).lines().toList();
    List<String> to =
        LinkedText.withoutHeadings(new LinkedText(next.source()).rules()).lines().toList();
    if (from.equals(to)) {
      return "";
    }
    var patch = new Patch<String>();
    if (Math.max(from.size(), to.size()) > MAX_DIFF_LINES) {
      patch.addDelta(new ChangeDelta<>(new Chunk<>(0, from), new Chunk<>(0, to)));
    } else {
      patch = DiffUtils.diff(from, to);
    }
    return String.join(
        "\n",
        UnifiedDiffUtils.generateUnifiedDiff(
            "version " + old.number(),
            "version " + next.number(),
            from,
            patch,
            DIFF_CONTEXT_LINES));
  }
}
