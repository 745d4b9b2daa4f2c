package dev.tallymark.catalog;

import dev.tallymark.node.Permit;
import dev.tallymark.node.fleet.AnswerFence;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosedAhead;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.EndedFacts;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Groups;
import dev.tallymark.node.fleet.InferenceAccount;
import dev.tallymark.node.fleet.JoinOffer;
import dev.tallymark.node.fleet.JoinQuorum;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.LogTail;
import dev.tallymark.node.fleet.Precondition;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.fleet.RuleModule;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.SiteCloses;
import dev.tallymark.node.fleet.SiteDeadlines;
import dev.tallymark.node.fleet.SitePause;
import dev.tallymark.node.fleet.SiteStatus;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.node.fleet.SurvivingCloses;
import dev.tallymark.node.fleet.UnknownPast;
import dev.tallymark.node.fleet.VersionGap;
import dev.tallymark.node.fleet.Vouchers;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;

/** The binary forms of a fleet's parts and of its changes, on disk and on the wire. */
final class Forms {
  private static final int BY_CALLER = 32;
  private static final int BY_CALLER_IF = 33;
  private static final int HAS_JOINED = 1;
  private static final int HAS_STATUS = 2;

  private Forms() {}

  static <T> byte[] bytes(T value, BiConsumer<T, Out> write) {
    var out = new Out();
    write.accept(value, out);
    return out.toBytes();
  }

  static void writeSite(Site site, Out out) {
    out.text(site.depot()).natural(site.epoch()).text(site.owner()).text(site.replica());
    writeNames(site.spares(), out);
    writeOptional(site.log(), out);
    // Stores from before sites had a status have 0 or 1 here.
    out.octet(HAS_STATUS | (site.joinedAt().isPresent() ? HAS_JOINED : 0));
    site.joinedAt().ifPresent(out::signed);
    site.status().write(out);
  }

  static Site readSite(In in) {
    String depot = in.text();
    long epoch = in.natural();
    String owner = in.text();
    String replica = in.text();
    List<String> spares = readNames(in);
    OptionalLong log = readOptional(in);
    int flags = in.octet();
    OptionalLong joinedAt =
        (flags & HAS_JOINED) == 0 ? OptionalLong.empty() : OptionalLong.of(in.signed());
    SiteStatus status = (flags & HAS_STATUS) == 0 ? SiteStatus.ORDINARY : SiteStatus.read(in);
    return new Site(depot, epoch, owner, replica, spares, log, joinedAt, status);
  }

  static void writeShards(List<List<String>> shards, Out out) {
    out.list(shards, Forms::writeNames);
  }

  static List<List<String>> readShards(In in) {
    return List.copyOf(in.list(Forms::readNames));
  }

  static void writeChange(Change change, Out out) {
    switch (change) {
      case Change.AddProgram c when c.readers().isPresent() -> {
        c.readers().get().write(out.octet(192));
        writeAddition(c, out);
      }
      case Change.SetReaders c -> writeGroups(c.groups(), out.octet(193).natural(c.origin()));
      case Change.SetGrant c -> writeGroups(c.groups(), out.octet(194).text(c.relation()));
      case Change.AddProgram c -> writeAddition(c, out.octet(0));
      case Change.RemoveProgram c -> out.octet(1).natural(c.id());
      case Change.ResumeProgram c ->
          writeCompiled(c.compiled(), out.octet(61).natural(c.id()).natural(c.quotas()));
      case Change.SetPriority c ->
          writeCompiled(
              c.compiled(),
              c.priority().write(out.octet(c.keepsMoves() ? 162 : 62).natural(c.id())));
      case Change.ReplanProgram c -> c.compiled().write(out.octet(60).natural(c.id()));
      case Change.EndPreviousRun c -> out.octet(51).natural(c.id());
      case Change.FenceAnswers c ->
          writeIds(c.origins(), out.octet(100).fixed(c.token()).text(c.relation()))
              .signed(c.limit());
      case Change.NoteQuestionEnd c ->
          out.octet(131).list(c.relations(), (name, o) -> o.text(name)).signed(c.through());
      case Change.LiftFence c -> out.octet(101).fixed(c.token());
      case Change.ScheduleRuns c -> {
        out.octet(c.schema().isPresent() ? 203 : c.keepsMoves() ? 202 : 102)
            .list(c.fence().stream().toList(), AnswerFence::write)
            .list(c.table().stream().toList(), StaticTable::write)
            .list(c.schedules(), (one, o) -> one.draft().write(o.natural(one.basis())));
        writeIds(c.unaffected(), out);
        c.schema().ifPresent(next -> next.write(out));
      }
      case Change.EndRuns c -> writeIds(c.ids(), out.octet(103));
      case Change.ShrinkTables c -> out.octet(120).list(c.smaller(), StaticTable::write);
      case Change.SkipVersions c ->
          out.octet(c.followsDoubtfulDisks() ? 211 : 121).natural(c.after());
      case Change.BeginMerge c -> out.octet(147).natural(c.backup());
      case Change.NarrowGap c -> c.gap().write(out.octet(140));
      case Change.CreateLog c -> c.permit().write(out.octet(224).text(c.depot()).fixed(c.log()));
      case Change.ChangePair c ->
          out.octet(225)
              .text(c.depot())
              .natural(c.epoch())
              .text(c.owner())
              .text(c.replica())
              .fixed(c.termId());
      case Change.AddSite c ->
          out.octet(c.isOffice() ? 231 : 4)
              .text(c.depot())
              .list(c.nodes(), (node, o) -> o.text(node))
              .text(c.tokenHash());
      case Change.RecordBlindingKey c -> out.octet(80).fixed(c.fingerprint());
      case Change.CapDisclosures c -> writeOptional(c.values(), out.octet(81).text(c.scope()));
      case Change.DrawDisclosures c ->
          out.octet(82).text(c.scope()).natural(c.cap()).signed(c.values()).fixed(c.nonce());
      case Change.ChargeGuesses c ->
          out.octet(83).text(c.author()).list(c.guesses(), (guess, o) -> o.fixed(guess));
      case Change.NoteInferences c -> c.more().write(out.octet(84));
      case Change.AddTally c -> out.octet(40).text(c.node());
      case Change.RemoveTally c -> out.octet(91).text(c.node());
      case Change.AddSpare c -> out.octet(92).text(c.depot()).text(c.node());
      case Change.RemoveSpare c -> out.octet(93).text(c.depot()).text(c.node());
      case Change.RevokeCertificates c -> out.octet(94).text(c.node()).signed(c.issuedBefore());
      case Change.PlaceShard c -> writeNames(c.twins(), writeShard(c, out.octet(150)));
      case Change.SettleShard c -> writeNames(c.twins(), writeShard(c, out.octet(151)));
      case Change.ReleaseTwin c -> writeShard(c, out.octet(152)).text(c.lost());
      case Change.Reshard c -> writeShards(c.shards(), out.octet(154));
      case Change.TurnResharding c -> c.to().write(out.octet(155));
      case Change.AddSuccessors c ->
          c.generation().write(out.octet(156)).list(c.successors(), Forms::writeSuccessor);
      case Change.TakeOver c ->
          out.octet(157).list(c.runs(), (one, o) -> o.natural(one.run()).natural(one.successor()));
      case Change.EndResharding c -> c.leaving().write(out.octet(158));
      case Change.NoteMovable c -> out.octet(159).list(c.runs(), (run, o) -> o.natural(run));
      case Change.PutModule c -> {
        RuleModule.writeText(c.text(), out.octet(190).text(c.name()));
        out.text(c.by()).flag(c.admin());
      }
      case Change.RemoveModule c -> out.octet(191).text(c.name()).text(c.by()).flag(c.admin());
      case Change.ExtendSchema c -> c.changes().write(out.octet(90));
      case Change.Retain c ->
          out.octet(
                  switch (c.call()) {
                    case NONE -> 20;
                    case UNTAGGED -> 22;
                    case TAGGED -> 23;
                  })
              .natural(c.factsMillis().orElse(0))
              .natural(c.answersMillis().orElse(0));
      case Change.Expire c ->
          out.octet(c.onlyPurges() ? 28 : 21).signed(c.through()).natural(c.factsMillis());
      case Change.IssueToken c -> c.bearer().write(out.octet(30).text(c.hash()).signed(c.now()));
      case Change.RevokeToken c -> out.octet(31).text(c.hash());
      case Change.ByCaller(Change.Caller caller, var precondition, Change asked) -> {
        out.octet(precondition.isPresent() ? BY_CALLER_IF : BY_CALLER);
        out.text(caller.name()).flag(caller.admin()).text(caller.tokenHash().orElse(""));
        precondition.ifPresent(it -> it.write(out));
        writeChange(asked, out);
      }
      case Change.AdmitSuccessor c -> out.octet(243).text(c.depot());
      case Change.Vouch c -> out.octet(240).text(c.depot()).text(c.sponsor()).signed(c.at());
      case Change.VouchForLostSites c ->
          c.heard().write(out.octet(241).text(c.depot()).text(c.node()));
      case Change.Admit c when !c.quorum().equals(JoinQuorum.NONE) -> {
        out.octet(242).text(c.depot()).signed(c.joinedAt()).text(c.sponsor());
        c.quorum().write(out.list(c.endedStreams(), (stream, o) -> o.natural(stream)));
      }
      case Change.Admit c when !c.endedStreams().isEmpty() ->
          out.octet(118)
              .text(c.depot())
              .signed(c.joinedAt())
              .text(c.sponsor())
              .list(c.endedStreams(), (stream, o) -> o.natural(stream));
      case Change.Admit c -> out.octet(73).text(c.depot()).signed(c.joinedAt()).text(c.sponsor());
      case Change.WriteOffSite c -> {
        out.octet(c.unknownPast().isEmpty() ? 74 : 174)
            .text(c.depot())
            .text(c.reason())
            .text(c.by());
        c.unknownPast().ifPresent(past -> past.write(out));
      }
      case Change.ChooseTwin(long round, WriteOff.Choice choice, var survived) -> {
        choice
            .lane()
            .write(out.octet(75).natural(round))
            .natural(choice.shard())
            .fixed(choice.token());
        SurvivingCloses.writeAll(survived, out);
      }
      case Change.LoseReferences c -> out.octet(29).signed(c.through());
      case Change.ReportPurged c -> out.octet(25).text(c.node()).signed(c.through());
      case Change.ReportEndedRows _ -> out.octet(27);
      case Change.ReportRestore c -> out.octet(221).text(c.depot()).natural(c.epoch());
      case Change.ReportEndedFacts c -> c.ended().write(out.octet(222).text(c.depot()));
      case Change.ReportDeadlines c -> c.deadlines().write(out.octet(229).text(c.depot()));
      case Change.OfferJoin c -> c.offer().write(out.octet(223).text(c.depot()));
      case Change.ReportTail c -> c.tail().write(out.octet(181).text(c.depot()));
      case Change.ReportPause c -> c.pause().write(out.octet(109).text(c.depot()));
      case Change.ReportCloses c -> c.closes().write(out.octet(117).text(c.depot()));
      case Change.ReportClock c -> c.clock().write(out.octet(77).text(c.depot()));
      case Change.ChooseAgain c -> out.octet(76).natural(c.round());
      case Change.ReportOldCopy c -> c.lacks().write(out.octet(70).text(c.depot()));
      case Change.ClearOldCopy c -> c.found().write(out.octet(71).text(c.depot()));
      case Change.CloseAhead c -> c.log().write(out.octet(72).text(c.depot()));
      case Change.ReplaceTwin c ->
          writeShard(c, out.octet(153)).text(c.lost()).text(c.replacement());
    }
  }

  static Change readChange(In in) {
    int kind = in.octet();
    if (kind != BY_CALLER && kind != BY_CALLER_IF) {
      return readChange(kind, in);
    }
    var caller =
        new Change.Caller(
            in.text(), in.flag(), Optional.of(in.text()).filter(hash -> !hash.isEmpty()));
    Optional<Precondition> precondition =
        kind == BY_CALLER_IF ? Optional.of(Precondition.read(in)) : Optional.empty();
    return new Change.ByCaller(caller, precondition, readChange(in.octet(), in));
  }

  private static Change readChange(int kind, In in) {
    return switch (kind) {
      case 0 -> readAddition(Optional.empty(), in);
      case 192 -> readAddition(Optional.of(Groups.read(in)), in);
      case 193 -> new Change.SetReaders(in.natural(), readGroups(in));
      case 194 -> new Change.SetGrant(in.text(), readGroups(in));
      case 1 -> new Change.RemoveProgram(in.natural());
      case 2 -> new Change.CreateLog(in.text(), in.fixed());
      case 3 -> new Change.ChangePair(in.text(), in.natural(), in.text(), in.text());
      case 4 -> new Change.AddSite(in.text(), readNames(in), in.text());
      case 231 -> new Change.AddSite(in.text(), readNames(in), in.text(), true);
      case 5 -> new Change.Admit(in.text(), in.signed());
      case 6 -> new Change.ReplaceTwin((int) in.signed(), in.text(), in.text());
      case 7 -> new Change.ResumeProgram(in.natural(), in.index());
      case 70 -> new Change.ReportOldCopy(in.text(), LogPoint.read(in));
      case 71 -> new Change.ClearOldCopy(in.text(), LogPoint.read(in));
      case 50 -> new Change.SetPriority(in.natural(), Priority.read(in), Optional.empty(), false);
      case 72 -> new Change.CloseAhead(in.text(), ClosedAhead.read(in));
      case 73 -> new Change.Admit(in.text(), in.signed(), in.text());
      case 74 -> new Change.WriteOffSite(in.text(), in.text(), in.text());
      case 174 ->
          new Change.WriteOffSite(
              in.text(), in.text(), in.text(), Optional.of(UnknownPast.read(in)));
      case 75 ->
          new Change.ChooseTwin(
              in.natural(),
              new WriteOff.Choice(Lane.read(in), in.index(), in.fixed()),
              SurvivingCloses.readAll(in));
      case 76 -> new Change.ChooseAgain(in.natural());
      case 29 -> new Change.LoseReferences(in.signed());
      case 25 -> new Change.ReportPurged(in.text(), in.signed());
      case 27 -> new Change.ReportEndedRows();
      case 221 -> new Change.ReportRestore(in.text(), in.natural());
      case 222 -> new Change.ReportEndedFacts(in.text(), EndedFacts.read(in));
      case 229 -> new Change.ReportDeadlines(in.text(), SiteDeadlines.read(in));
      case 223 -> new Change.OfferJoin(in.text(), JoinOffer.read(in));
      case 224 -> new Change.CreateLog(in.text(), in.fixed(), Permit.read(in));
      case 225 -> new Change.ChangePair(in.text(), in.natural(), in.text(), in.text(), in.fixed());
      case 181 -> new Change.ReportTail(in.text(), LogTail.read(in));
      case 109 -> new Change.ReportPause(in.text(), SitePause.read(in));
      case 117 -> new Change.ReportCloses(in.text(), SiteCloses.read(in));
      case 243 -> new Change.AdmitSuccessor(in.text());
      case 240 -> new Change.Vouch(in.text(), in.text(), in.signed());
      case 241 -> new Change.VouchForLostSites(in.text(), in.text(), Vouchers.OfLostSites.read(in));
      case 242 ->
          new Change.Admit(
              in.text(),
              in.signed(),
              in.text(),
              List.copyOf(in.list(In::index)),
              JoinQuorum.read(in));
      case 118 ->
          new Change.Admit(in.text(), in.signed(), in.text(), List.copyOf(in.list(In::index)));
      case 77 -> new Change.ReportClock(in.text(), ClosingClock.read(in));
      case 60 -> new Change.ReplanProgram(in.natural(), CompiledProgram.read(in));
      case 61 -> new Change.ResumeProgram(in.natural(), in.index(), readCompiled(in));
      case 62 -> new Change.SetPriority(in.natural(), Priority.read(in), readCompiled(in), false);
      case 162 -> new Change.SetPriority(in.natural(), Priority.read(in), readCompiled(in));
      case 100 -> new Change.FenceAnswers(in.fixed(), in.text(), readIds(in), in.signed());
      case 131 -> new Change.NoteQuestionEnd(List.copyOf(in.list(In::text)), in.signed());
      case 101 -> new Change.LiftFence(in.fixed());
      case 102 -> readSchedule(in, false, false);
      case 202 -> readSchedule(in, true, false);
      case 203 -> readSchedule(in, true, true);
      case 103 -> new Change.EndRuns(readIds(in));
      case 120 -> new Change.ShrinkTables(List.copyOf(in.list(StaticTable::read)));
      case 121 -> new Change.SkipVersions(in.natural(), false);
      case 211 -> new Change.SkipVersions(in.natural(), true);
      case 147 -> new Change.BeginMerge(in.natural());
      case 140 -> new Change.NarrowGap(VersionGap.read(in));
      case 51 -> new Change.EndPreviousRun(in.natural());
      case 80 -> new Change.RecordBlindingKey(in.fixed());
      case 81 -> new Change.CapDisclosures(in.text(), readOptional(in));
      case 82 -> new Change.DrawDisclosures(in.text(), in.natural(), in.signed(), in.fixed());
      case 83 -> new Change.ChargeGuesses(in.text(), in.list(In::fixed));
      case 84 -> new Change.NoteInferences(InferenceAccount.read(in));
      case 40 -> new Change.AddTally(in.text());
      case 41 -> new Change.PlaceShard((int) in.signed(), readNames(in));
      case 42 -> new Change.SettleShard((int) in.signed(), readNames(in));
      case 163 -> new Change.ReleaseTwin((int) in.signed(), in.text());
      case 150 -> new Change.PlaceShard(Generation.read(in), (int) in.signed(), readNames(in));
      case 151 -> new Change.SettleShard(Generation.read(in), (int) in.signed(), readNames(in));
      case 152 -> new Change.ReleaseTwin(Generation.read(in), (int) in.signed(), in.text());
      case 153 ->
          new Change.ReplaceTwin(Generation.read(in), (int) in.signed(), in.text(), in.text());
      case 154 -> new Change.Reshard(readShards(in));
      case 155 -> new Change.TurnResharding(Generation.read(in));
      case 156 -> new Change.AddSuccessors(Generation.read(in), in.list(Forms::readSuccessor));
      case 157 ->
          new Change.TakeOver(in.list(_ -> new Change.Takeover(in.natural(), in.natural())));
      case 158 -> new Change.EndResharding(Generation.read(in));
      case 159 -> new Change.NoteMovable(in.list(In::natural));
      case 190 -> new Change.PutModule(in.text(), RuleModule.readText(in), in.text(), in.flag());
      case 191 -> new Change.RemoveModule(in.text(), in.text(), in.flag());
      case 90 -> new Change.ExtendSchema(SchemaChanges.read(in));
      case 91 -> new Change.RemoveTally(in.text());
      case 92 -> new Change.AddSpare(in.text(), in.text());
      case 93 -> new Change.RemoveSpare(in.text(), in.text());
      case 94 -> new Change.RevokeCertificates(in.text(), in.signed());
      case 20 -> readRetain(in, Change.Retain.Call.NONE);
      case 22 -> readRetain(in, Change.Retain.Call.UNTAGGED);
      case 23 -> readRetain(in, Change.Retain.Call.TAGGED);
      case 21 -> new Change.Expire(in.signed(), in.natural());
      case 28 -> new Change.Expire(in.signed(), in.natural(), true);
      case 30 -> readIssue(in);
      case 31 -> new Change.RevokeToken(in.text());
      default -> throw new In.Malformed("not a change");
    };
  }

  private static void writeAddition(Change.AddProgram add, Out out) {
    out.text(add.name()).text(add.source()).signed(add.since()).flag(add.exactSince());
    add.options().write(out.text(add.author()));
  }

  private static Change readAddition(Optional<Groups> readers, In in) {
    return new Change.AddProgram(
        in.text(), in.text(), in.signed(), in.flag(), in.text(), ProgramOptions.read(in), readers);
  }

  private static void writeGroups(Optional<Groups> groups, Out out) {
    out.list(groups.stream().toList(), Groups::write);
  }

  private static Optional<Groups> readGroups(In in) {
    return in.list(Groups::read).stream().findFirst();
  }

  private static Out writeIds(List<Long> ids, Out out) {
    return out.list(ids, (id, o) -> o.natural(id));
  }

  private static List<Long> readIds(In in) {
    return List.copyOf(in.list(In::natural));
  }

  private static void writeCompiled(Optional<CompiledProgram> compiled, Out out) {
    out.flag(compiled.isPresent());
    compiled.ifPresent(it -> it.write(out));
  }

  private static Optional<CompiledProgram> readCompiled(In in) {
    return in.flag() ? Optional.of(CompiledProgram.read(in)) : Optional.empty();
  }

  private static Change readIssue(In in) {
    String hash = in.text();
    long now = in.signed();
    return new Change.IssueToken(hash, Bearer.read(in), now);
  }

  static Catalog.Outcome readOutcome(In in) {
    int ordinal = in.octet();
    if (ordinal >= Catalog.Outcome.values().length) {
      throw new In.Malformed("not an outcome");
    }
    return Catalog.Outcome.values()[ordinal];
  }

  static void writeNames(List<String> names, Out out) {
    out.list(names, (name, o) -> o.text(name));
  }

  static List<String> readNames(In in) {
    return List.copyOf(in.list(In::text));
  }

  private static void writeOptional(OptionalLong value, Out out) {
    out.flag(value.isPresent());
    value.ifPresent(out::signed);
  }

  private static OptionalLong readOptional(In in) {
    return in.flag() ? OptionalLong.of(in.signed()) : OptionalLong.empty();
  }

  private static Change readSchedule(In in, boolean keepsMoves, boolean hasSchema) {
    return new Change.ScheduleRuns(
        in.list(AnswerFence::read).stream().findFirst(),
        in.list(StaticTable::read).stream().findFirst(),
        in.list(_ -> new Change.Schedule(in.natural(), Deployment.read(in))),
        readIds(in),
        keepsMoves,
        hasSchema ? Optional.of(SchemaChanges.read(in)) : Optional.empty());
  }

  private static Out writeShard(Change.OfShard change, Out out) {
    return change.generation().write(out).signed(change.shard());
  }

  private static void writeSuccessor(Change.Successor successor, Out out) {
    writeCompiled(successor.compiled(), out.natural(successor.of()));
    out.text(successor.suspension().orElse(""));
  }

  private static Change.Successor readSuccessor(In in) {
    return new Change.Successor(
        in.natural(), readCompiled(in), Optional.of(in.text()).filter(reason -> !reason.isEmpty()));
  }

  private static Change.Retain readRetain(In in, Change.Retain.Call call) {
    return new Change.Retain(Retention.span(in.natural()), Retention.span(in.natural()), call);
  }
}
