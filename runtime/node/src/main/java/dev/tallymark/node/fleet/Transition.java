package dev.tallymark.node.fleet;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What a change makes of a fleet. The version rises by one if it changed, and not otherwise. */
public record Transition(Fleet fleet, Outcome outcome) {
  /**
   * The limits on a program that no caller asked for. Logs from before {@link ProgramQuota} hold
   * such changes, and must have the same outcomes when they are replayed.
   */
  private static final long MAX_SOURCE_CHARS = 8 << 20;

  private static final int MAX_PROGRAMS = 50_000;

  private static final ProgramTotal SOURCE_CHARS =
      new ProgramTotal(program -> size(program.source(), program.outline()));

  public static Transition of(Fleet fleet, Change change) {
    return of(fleet, change, 0);
  }

  /** A program that gets an id is marked with the {@linkplain Deployment#reign reign}. */
  public static Transition of(Fleet fleet, Change change, long reign) {
    Transition next = ImportRules.enforce(fleet, change, withoutStamps(fleet, change, reign));
    return next.outcome == Outcome.CHANGED && isOvertakenByAnAddition(fleet, change)
        ? unchanged(fleet, false)
        : stamped(fleet, change, next, reign);
  }

  /** That addition has not seen the program, which may count rows that have gained a column. */
  private static boolean isOvertakenByAnAddition(Fleet fleet, Change change) {
    return change instanceof Change.ByCaller(_, _, Change.AddProgram add)
        && !QuestionName.isQuestion(add.name())
        && add.isPlannedBefore(fleet.schema());
  }

  /** For a log of formats 4 to 10, whose changes knew no {@link ImportRules}. */
  public static Transition withoutImportRules(Fleet fleet, Change change, long reign) {
    return stamped(fleet, change, withoutStamps(fleet, change, reign), reign);
  }

  private static Transition stamped(Fleet fleet, Change change, Transition next, long reign) {
    return next.outcome == Outcome.CHANGED
        ? changed(ChangeStamps.stamped(fleet, change, next.fleet, reign))
        : next;
  }

  /** For a log of format 3, which must be replayed to the very fleets that the nodes have saved. */
  @SuppressWarnings("ReferenceEquality") // most changes leave the very same map of programs
  public static Transition withoutStamps(Fleet fleet, Change change, long reign) {
    Transition next = withinOldLimits(fleet, change, reign);
    if (next.fleet.programs() == fleet.programs()) {
      return next;
    }
    boolean allowed =
        change instanceof Change.ByCaller asked
            ? ProgramQuota.allows(asked.caller(), fleet, next.fleet)
            : ProgramQuota.allowsTheFleetItself(fleet, next.fleet);
    return allowed && !ExtractIds.collide(fleet, next.fleet)
        ? changed(EndedVersions.makeRoom(next.fleet))
        : unchanged(fleet, false);
  }

  /** As older builds had it: versions that had ended counted against their author's quota. */
  public static Transition withHistoryCounted(Fleet fleet, Change change, long reign) {
    Transition next = withinOldLimits(fleet, change, reign);
    return change instanceof Change.ByCaller asked
            && !ProgramQuota.allowsWithHistory(asked.caller(), fleet, next.fleet)
        ? unchanged(fleet, false)
        : next;
  }

  private static Transition withinOldLimits(Fleet fleet, Change change, long reign) {
    Transition next = apply(fleet, change, reign);
    boolean added = change instanceof Change.AddProgram && next.outcome == Outcome.CHANGED;
    return added && isOverfull(next.fleet) ? unchanged(fleet, false) : next;
  }

  private static Transition apply(Fleet fleet, Change change, long reign) {
    return switch (change) {
      case Change.ByCaller asked -> byCaller(fleet, asked, reign);
      case Change.AddProgram add -> addProgram(fleet, add, reign);
      case Change.RemoveProgram(long id) -> removeProgram(fleet, id);
      case Change.ResumeProgram resume -> resumeProgram(fleet, resume, reign);
      case Change.ReplanProgram replan -> replanProgram(fleet, replan, reign);
      case Change.SetPriority set -> setPriority(fleet, set, reign);
      case Change.EndPreviousRun(long id) -> endPreviousRun(fleet, id);
      case Change.FenceAnswers fence -> VersionChanges.fence(fleet, fence);
      case Change.NoteQuestionEnd end -> VersionChanges.note(fleet, end);
      case Change.LiftFence(long token) -> VersionChanges.lift(fleet, token);
      case Change.ScheduleRuns schedule -> VersionChanges.schedule(fleet, schedule, reign);
      case Change.EndRuns(List<Long> ids) -> VersionChanges.endRuns(fleet, ids);
      case Change.ShrinkTables(List<StaticTable> smaller) -> OldTables.shrink(fleet, smaller);
      case Change.SkipVersions skip -> skipVersions(fleet, skip.after());
      case Change.BeginMerge(long backup) -> MembershipChanges.beginMerge(fleet, backup);
      case Change.NarrowGap(VersionGap gap) -> MembershipChanges.narrowGap(fleet, gap);
      case Change.CreateLog create -> createLog(fleet, create);
      case Change.ChangePair pair -> changePair(fleet, pair);
      case Change.AddSite add -> addSite(fleet, add);
      case Change.ExtendSchema(SchemaChanges next) -> extendSchema(fleet, next);
      case Change.PutModule put -> Modules.put(fleet, put);
      case Change.RemoveModule remove -> Modules.remove(fleet, remove);
      case Change.SetReaders set -> Restrictions.setReaders(fleet, set);
      case Change.SetGrant set -> Restrictions.setGrant(fleet, set);
      case Change.Retain retain -> RetentionChanges.retain(fleet, retain);
      case Change.Expire expire -> expire(fleet, expire);
      case Change.IssueToken issue -> withTokens(fleet, TokenChanges.issue(fleet, issue));
      case Change.RevokeToken(String hash) -> withTokens(fleet, TokenChanges.revoke(fleet, hash));
      case Change.RecordBlindingKey(long fingerprint) -> Blinding.recordKey(fleet, fingerprint);
      case Change.CapDisclosures cap -> Blinding.setCap(fleet, cap);
      case Change.DrawDisclosures draw -> Blinding.draw(fleet, draw);
      case Change.ChargeGuesses charge -> Blinding.charge(fleet, charge);
      case Change.NoteInferences(InferenceAccount more) -> Blinding.note(fleet, more);
      case Change.Admit admit -> Admissions.admit(fleet, admit);
      case Change.AdmitSuccessor admit -> Admissions.admit(fleet, admit);
      case Change.Vouch vouch -> Admissions.vouch(fleet, vouch);
      case Change.VouchForLostSites vouch -> Admissions.vouch(fleet, vouch);
      case Change.ReportOldCopy report -> SiteChanges.reportOldCopy(fleet, report);
      case Change.ClearOldCopy clear -> SiteChanges.clearOldCopy(fleet, clear);
      case Change.CloseAhead close -> SiteChanges.closeAhead(fleet, close);
      case Change.LoseReferences(long through) ->
          through <= fleet.retention().purgedThrough()
              ? unchanged(fleet, true)
              : changed(
                  fleet.with(
                      fleet.version() + 1, fleet.retention().purging(through).withEndedRows()));
      case Change.ReportEndedRows() ->
          fleet.retention().hasEndedRows()
              ? unchanged(fleet, true)
              : changed(fleet.with(fleet.version() + 1, fleet.retention().withEndedRows()));
      case Change.ReportPurged report ->
          fleet.retention().reports().of(report.node()) == report.through()
              ? unchanged(fleet, true)
              : changed(
                  fleet.with(
                      fleet.version() + 1,
                      fleet.retention().with(PurgeReports.after(fleet, report))));
      case Change.ReportRestore(String depot, long epoch) ->
          SiteChanges.note(fleet, depot, history -> history.restoredIn(epoch));
      case Change.ReportEndedFacts(String depot, EndedFacts ended) ->
          SiteChanges.note(fleet, depot, history -> history.with(ended));
      case Change.ReportDeadlines(String depot, SiteDeadlines told) ->
          SiteChanges.note(
              fleet,
              depot,
              history ->
                  history.with(history.deadlines().and(told, fleet.retention().expiredThrough())));
      case Change.OfferJoin made -> SiteChanges.offerJoin(fleet, made);
      case Change.ReportTail report -> SiteChanges.reportTail(fleet, report);
      case Change.ReportPause report -> SiteChanges.reportPause(fleet, report);
      case Change.ReportCloses report -> SiteChanges.reportCloses(fleet, report);
      case Change.ReportClock report -> SiteChanges.reportClock(fleet, report);
      case Change.WriteOffSite writeOff -> SiteChanges.writeOff(fleet, writeOff);
      case Change.ChooseTwin choose -> SiteChanges.chooseTwin(fleet, choose);
      case Change.ChooseAgain again -> SiteChanges.chooseAgain(fleet, again);
      case Change.ReplaceTwin replace -> Placements.replace(fleet, replace);
      case Change.AddTally(String node) -> Placements.add(fleet, node);
      case Change.RemoveTally(String node) -> MembershipChanges.removeTally(fleet, node);
      case Change.AddSpare add -> MembershipChanges.addSpare(fleet, add);
      case Change.RemoveSpare remove -> MembershipChanges.removeSpare(fleet, remove);
      case Change.RevokeCertificates revoke -> MembershipChanges.revoke(fleet, revoke);
      case Change.PlaceShard place -> Placements.place(fleet, place);
      case Change.SettleShard settle -> Placements.settle(fleet, settle);
      case Change.ReleaseTwin release -> Placements.release(fleet, release);
      case Change.Reshard(List<List<String>> shards) -> Resharding.begin(fleet, shards);
      case Change.TurnResharding(Generation to) -> Resharding.turn(fleet, to);
      case Change.AddSuccessors add -> Resharding.addSuccessors(fleet, add, reign);
      case Change.TakeOver(List<Change.Takeover> runs) -> Resharding.takeOver(fleet, runs);
      case Change.NoteMovable(List<Long> runs) -> Resharding.noteMovable(fleet, runs);
      case Change.EndResharding(Generation leaving) -> Resharding.end(fleet, leaving);
    };
  }

  private static Transition byCaller(Fleet fleet, Change.ByCaller asked, long reign) {
    if (!asked.caller().tokenHash().stream().allMatch(fleet.tokens()::containsKey)) {
      return unchanged(fleet, false);
    }
    Transition next = apply(fleet, asked.change(), reign);
    boolean stale =
        asked.precondition().filter(it -> !it.allows(asked.change(), fleet)).isPresent();
    return RetentionChanges.confirming(
        asked.change(), stale ? unchanged(fleet, next.outcome == Outcome.ALREADY_SO) : next);
  }

  private static boolean isOverfull(Fleet fleet) {
    return SOURCE_CHARS.of(fleet) > MAX_SOURCE_CHARS || fleet.programs().size() > MAX_PROGRAMS;
  }

  private static Transition addProgram(Fleet fleet, Change.AddProgram add, long reign) {
    Deployment held = fleet.programs().get(add.name());
    if (held != null) {
      return unchanged(
          fleet,
          held.source().equals(add.source())
              && (!add.exactSince() || held.requestedStart().asksTheSameAs(add.startPoint())));
    }
    long origin = fleet.version() + 1;
    var draft =
        new Deployment(
            Deployment.NO_ID,
            add.name(),
            add.source(),
            add.since(),
            origin,
            1,
            add.author(),
            reign,
            add.options());
    return Restrictions.ofNewProgram(VersionChanges.add(fleet, draft, reign), add);
  }

  private static long size(String source, Optional<Outline> outline) {
    return source.length() + outline.map(Outline::bytes).orElse(0);
  }

  private static Transition removeProgram(Fleet fleet, long id) {
    long version = fleet.version() + 1;
    PagedMap<Deployment> programs = fleet.programs();
    Revisions revisions = fleet.revisions();
    for (Deployment program : fleet.withOrigin(id).toList()) {
      programs = programs.without(program.name());
      revisions = revisions.withRemoved(program.name(), version);
    }
    return programs.size() < fleet.programs().size()
        ? changed(fleet.with(version, programs, revisions))
        : unchanged(fleet, true);
  }

  private static Transition resumeProgram(Fleet fleet, Change.ResumeProgram resume, long reign) {
    return fleet
        .withId(resume.id())
        .map(Deployment::withoutSuccessor)
        .map(
            held ->
                evaluateAfresh(
                    fleet, held, resume.quotas(), optionsOf(held, resume.compiled()), reign))
        .orElse(unchanged(fleet, true));
  }

  private static Transition replanProgram(Fleet fleet, Change.ReplanProgram replan, long reign) {
    return fleet
        .withId(replan.id())
        .filter(held -> !held.options().plan().equals(Optional.of(replan.compiled().plan())))
        .map(
            held ->
                evaluateAfresh(
                    fleet,
                    held,
                    held.quotas(),
                    // The node that asks cannot run a previous run's plan either.
                    optionsOf(held, Optional.of(replan.compiled())).withPrevious(Optional.empty()),
                    reign))
        .orElse(unchanged(fleet, true));
  }

  private static Transition setPriority(Fleet fleet, Change.SetPriority set, long reign) {
    return fleet
        .withId(set.id())
        .map(Deployment::withoutSuccessor)
        .filter(held -> held.priority() != set.priority())
        .map(held -> evaluateAfresh(fleet, held, held.quotas(), moved(fleet, held, set), reign))
        .orElse(unchanged(fleet, true));
  }

  /** If it is moved again before it has caught up, the run that is answering stays, if it can. */
  private static ProgramOptions moved(Fleet fleet, Deployment held, Change.SetPriority set) {
    PreviousRun previous =
        held.options()
            .previous()
            .filter(run -> run.options().priority() != set.priority())
            .orElse(PreviousRun.of(held));
    boolean isNewest = requireNonNull(fleet.programs().get(held.name())).id() == held.id();
    return optionsOf(held, set.compiled())
        .withPriority(set.priority())
        .withPrevious(Optional.of(previous).filter(_ -> isNewest || set.keepsMoves()));
  }

  static ProgramOptions optionsOf(Deployment held, Optional<CompiledProgram> compiled) {
    return compiled
        .map(it -> held.options().withRequested(held.requestedStart()).withCompiled(it))
        .orElse(held.options());
  }

  private static Transition endPreviousRun(Fleet fleet, long id) {
    return fleet
        .withId(id)
        .filter(held -> held.previousRun().isPresent())
        .map(held -> withRun(fleet, held, held.with(held.options().withPrevious(Optional.empty()))))
        .orElse(unchanged(fleet, true));
  }

  private static Transition evaluateAfresh(
      Fleet fleet, Deployment held, int quotas, ProgramOptions options, long reign) {
    long since = options.lookBack().map(LookBack::earliest).orElse(held.since());
    if (held.isStranded()
        || MissingFacts.ofRun(fleet, held.origin(), since, options.firstRead()).isPresent()) {
      return unchanged(fleet, false);
    }
    var program =
        new Deployment(
            fleet.version() + 1,
            held.name(),
            held.source(),
            since,
            held.origin(),
            quotas,
            held.author(),
            reign,
            options.withSuspension(Optional.empty()));
    return withRun(fleet, held, program);
  }

  private static Transition withRun(Fleet fleet, Deployment held, Deployment program) {
    return changed(fleet.withRun(fleet.version() + 1, held, program));
  }

  private static Transition skipVersions(Fleet fleet, long after) {
    return fleet.version() >= after + Change.SkipVersions.COUNT
        ? unchanged(fleet, true)
        : changed(fleet.with(fleet.version() + Change.SkipVersions.COUNT, fleet.retention()));
  }

  private static Transition createLog(Fleet fleet, Change.CreateLog create) {
    Site site = fleet.sites().get(create.depot());
    var log = OptionalLong.of(create.log());
    if (site == null || site.log().isPresent()) {
      return unchanged(fleet, site != null && site.log().equals(log));
    }
    if (!site.mayBeginLog(create.permit(), fleet)) {
      return unchanged(fleet, false);
    }
    return withSite(fleet, site.with(log, site.joinedAt()), fleet.tokens());
  }

  private static Transition changePair(Fleet fleet, Change.ChangePair change) {
    Site site = fleet.sites().get(change.depot());
    List<String> pair = List.of(change.owner(), change.replica());
    if (site == null
        || change.owner().equals(change.replica())
        || !site.nodes().containsAll(pair)) {
      return unchanged(fleet, false);
    }
    if (site.epoch() != change.epoch()) {
      return unchanged(
          fleet,
          site.epoch() == change.epoch() + 1 && pair.equals(List.of(site.owner(), site.replica())));
    }
    // One that was just left out is the least likely to be well, so it goes last.
    List<String> spares =
        Stream.concat(site.spares().stream(), Stream.of(site.owner(), site.replica()))
            .filter(node -> !pair.contains(node))
            .toList();
    Site next = site.withNextPair(change.owner(), change.replica(), spares);
    Optional<PairOrigin> origin =
        Optional.of(new PairOrigin(next.epoch(), change.termId())).filter(it -> it.termId() != 0);
    SiteStatus status = site.status().with(site.status().history().withPairOrigin(origin));
    return withSite(fleet, next.with(status), fleet.tokens());
  }

  private static Transition addSite(Fleet fleet, Change.AddSite add) {
    var nodes = new TreeSet<>(add.nodes());
    var grant = Bearer.forEver(add.depot(), new Grant.Depot(add.depot()));
    Site held = fleet.sites().get(add.depot());
    if (held != null) {
      return unchanged(
          fleet,
          nodes.equals(new TreeSet<>(held.nodes()))
              && held.isOffice() == add.isOffice()
              && grant.equals(fleet.tokens().get(add.tokenHash())));
    }
    boolean taken = nodes.stream().anyMatch(node -> MembershipChanges.isTaken(fleet, node));
    if (taken
        || (add.isOffice() && !add.depot().equals(Reference.OFFICE))
        || nodes.size() < 2
        || nodes.size() != add.nodes().size()
        || fleet.tokens().containsKey(add.tokenHash())) {
      return unchanged(fleet, false);
    }
    List<String> spares = List.copyOf(add.nodes().subList(2, nodes.size()));
    return withSite(
        fleet,
        new Site(
            add.depot(),
            0,
            add.nodes().get(0),
            add.nodes().get(1),
            spares,
            OptionalLong.empty(),
            // No answer has relied on a reference while there was no office, so it needs no
            // sponsor.
            add.isOffice() ? OptionalLong.of(Time.NEVER) : OptionalLong.empty(),
            (add.isOffice() ? SiteStatus.OFFICE : SiteStatus.ORDINARY)
                .with(SiteHistory.beginningIn(fleet.version() + 1))),
        with(fleet.tokens(), add.tokenHash(), grant));
  }

  private static Transition extendSchema(Fleet fleet, SchemaChanges next) {
    return next.revision() == fleet.schema().revision() + 1
        ? changed(fleet.withSchema(next))
        : unchanged(fleet, next.equals(fleet.schema()));
  }

  private static Transition expire(Fleet fleet, Change.Expire expire) {
    Retention held = fleet.retention();
    boolean already = expire.through() <= held.goneThrough(expire.onlyPurges());
    if (already || !held.factsMillis().equals(OptionalLong.of(expire.factsMillis()))) {
      return unchanged(fleet, already);
    }
    Retention next =
        expire.onlyPurges() ? held.purging(expire.through()) : held.expiring(expire.through());
    return changed(fleet.with(fleet.version() + 1, next));
  }

  private static Transition withPrograms(Fleet fleet, PagedMap<Deployment> programs) {
    return changed(
        new Fleet(
            fleet.version() + 1,
            fleet.sites(),
            fleet.tallies(),
            fleet.shards(),
            programs,
            fleet.tokens(),
            fleet.retention(),
            fleet.schema(),
            fleet.blinding(),
            fleet.revisions(),
            fleet.membership(),
            fleet.generations()));
  }

  static Transition withSite(Fleet fleet, Site site, SortedMap<String, Bearer> tokens) {
    return withSites(fleet, with(fleet.sites(), site.depot(), site), tokens);
  }

  static Transition withSites(
      Fleet fleet, SortedMap<String, Site> sites, SortedMap<String, Bearer> tokens) {
    return changed(
        new Fleet(
            fleet.version() + 1,
            sites,
            fleet.tallies(),
            fleet.shards(),
            fleet.programs(),
            tokens,
            fleet.retention(),
            fleet.schema(),
            fleet.blinding(),
            fleet.revisions(),
            fleet.membership(),
            fleet.generations()));
  }

  private static Transition withTokens(Fleet fleet, Optional<SortedMap<String, Bearer>> tokens) {
    return tokens.isEmpty() || tokens.get().equals(fleet.tokens())
        ? unchanged(fleet, tokens.isPresent())
        : changed(fleet.withTokens(tokens.get()));
  }

  static Transition changed(Fleet next) {
    return new Transition(next, Outcome.CHANGED);
  }

  static Transition unchanged(Fleet fleet, boolean alreadySo) {
    return new Transition(fleet, alreadySo ? Outcome.ALREADY_SO : Outcome.REFUSED);
  }

  private static <V> SortedMap<String, V> with(SortedMap<String, V> map, String key, V value) {
    var copy = new TreeMap<>(map);
    copy.put(key, value);
    return Collections.unmodifiableSortedMap(copy);
  }
}
