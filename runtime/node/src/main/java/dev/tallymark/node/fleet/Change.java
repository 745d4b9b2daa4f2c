package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.link.ModuleText;
import dev.tallymark.node.Permit;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;

/** A request to change the catalog. Each is safe to make twice. */
public sealed interface Change {
  /**
   * Refused if the name holds another program, the catalog is full, or facts since then may have
   * expired. Without {@code exactSince}, any start point is the same.
   */
  record AddProgram(
      String name,
      String source,
      long since,
      boolean exactSince,
      String author,
      ProgramOptions options,
      Optional<Groups> readers)
      implements Change {
    /** Open to all readers. */
    public AddProgram(
        String name,
        String source,
        long since,
        boolean exactSince,
        String author,
        ProgramOptions options) {
      this(name, source, since, exactSince, author, options, Optional.empty());
    }

    public AddProgram withReaders(Optional<Groups> groups) {
      return new AddProgram(name, source, since, exactSince, author, options, groups);
    }

    public AddProgram(String name, String source, long since, boolean exactSince, String author) {
      this(name, source, since, exactSince, author, ProgramOptions.DEFAULT);
    }

    public AddProgram(String name, String source, long since, boolean exactSince) {
      this(name, source, since, exactSince, Bearer.ADMIN);
    }

    /** It runs that plan on the facts of its look-back, whatever {@code since} it had. */
    public AddProgram with(CompiledProgram compiled) {
      long earliest = compiled.lookBack().earliest();
      return new AddProgram(
          name, source, earliest, exactSince, author, options.withCompiled(compiled), readers);
    }

    public boolean isPlannedBefore(SchemaChanges schema) {
      return options.plan().filter(plan -> plan.schemaRevision() < schema.revision()).isPresent();
    }

    public StartPoint startPoint() {
      return options.requested().orElseGet(() -> options.startPoint(since));
    }

    public AddProgram with(ProgramOptions chosen) {
      return new AddProgram(name, source, since, exactSince, author, chosen, readers);
    }
  }

  /** {@code id} is its origin, so that a resumption meanwhile does not save it. */
  record RemoveProgram(long id) implements Change {}

  /**
   * Evaluates it afresh under a new id. Nothing happens if it no longer has this one. Refused if
   * its facts may have expired.
   *
   * @param compiled for another start, which must be the requested one, or a progress that two
   *     tally nodes have saved. Without it, the program keeps its plan and its start.
   */
  record ResumeProgram(long id, int quotas, Optional<CompiledProgram> compiled) implements Change {
    public ResumeProgram(long id, int quotas) {
      this(id, quotas, Optional.empty());
    }
  }

  /** The same with another plan, for a program whose stored plan some node cannot run. */
  record ReplanProgram(long id, CompiledProgram compiled) implements Change {}

  /**
   * Evaluates it afresh under a new id, in another lane. The old lane goes on until {@link
   * EndPreviousRun}. Nothing happens if it no longer has this id. Refused if its facts may have
   * expired.
   *
   * @param compiled as for {@link ResumeProgram}
   * @param keepsMoves false only in a log of formats 8 or earlier, which must replay as it did: an
   *     earlier version then left its old lane at once
   */
  record SetPriority(
      long id, Priority priority, Optional<CompiledProgram> compiled, boolean keepsMoves)
      implements Change {
    public SetPriority(long id, Priority priority, Optional<CompiledProgram> compiled) {
      this(id, priority, compiled, true);
    }

    public SetPriority(long id, Priority priority) {
      this(id, priority, Optional.empty());
    }
  }

  /** The program with this id has caught up in its new lane, or its successor is given up. */
  record EndPreviousRun(long id) implements Change {}

  /** Sets up an {@link AnswerFence}. Refused if another is around one of these programs. */
  record FenceAnswers(long token, String relation, List<Long> origins, long limit)
      implements Change {}

  /** Takes a fence away with nothing changed. Any tally node may do so at any time. */
  record LiftFence(long token) implements Change {}

  /** A question has read the tables of these static relations up to a time. */
  record NoteQuestionEnd(List<String> relations, long through) implements Change {}

  /**
   * The runs that a program is to have.
   *
   * @param basis its id when they were planned
   * @param draft a run with an id goes on, and one with {@link Deployment#NO_ID} is new
   */
  record Schedule(long basis, Deployment draft) {}

  /**
   * Gives programs new runs, and perhaps a static relation a new table, all at once. Refused if the
   * fence is gone, if a program has changed since, or if a new run needs expired facts.
   *
   * @param fence which every tally node has confirmed. It is lifted. Only a change that moves no
   *     boundary between versions may do without one.
   * @param unaffected the ids of the programs that name the table's relation but do not read it, or
   *     that need no version for the schema
   * @param keepsMoves as for {@link SetPriority}
   * @param schema as for {@link ExtendSchema}. The new runs may read by it.
   */
  record ScheduleRuns(
      Optional<AnswerFence> fence,
      Optional<StaticTable> table,
      List<Schedule> schedules,
      List<Long> unaffected,
      boolean keepsMoves,
      Optional<SchemaChanges> schema)
      implements Change {
    public ScheduleRuns(
        Optional<AnswerFence> fence,
        Optional<StaticTable> table,
        List<Schedule> schedules,
        List<Long> unaffected) {
      this(fence, table, schedules, unaffected, true, Optional.empty());
    }
  }

  /** Two tally nodes have saved all the answers of these runs of earlier versions. */
  record EndRuns(List<Long> ids) implements Change {}

  /** Stores these old tables in less room. Refused if a run reads one that would lose its rows. */
  record ShrinkTables(List<StaticTable> smaller) implements Change {}

  /**
   * The voters may have lost changes after this version, which a silent node still holds. So the
   * next few thousand versions are left out, and that node's copy is overwritten when it returns.
   */
  record SkipVersions(long after, boolean followsDoubtfulDisks) implements Change {
    public static final long COUNT = 4_096;
  }

  /** The lost changes of the backup with this version are about to be made again. */
  record BeginMerge(long backup) implements Change {}

  /** The lost changes that a backup had have been made again, so this is what is left of a gap. */
  record NarrowGap(VersionGap gap) implements Change {}

  /** Refused for a depot that the fleet lacks. Tokens that expired by {@code now} make room. */
  record IssueToken(String hash, Bearer bearer, long now) implements Change {}

  /** Refused if no admin's token would be left that never expires. */
  record RevokeToken(String hash) implements Change {}

  /** Refused if the depot has had another log, or may have: see {@link Site#mayBeginLog}. */
  record CreateLog(String depot, long log, Permit permit) implements Change {
    /** For a log that has served, or whose beginning needs no check. */
    public CreateLog(String depot, long log) {
      this(depot, log, Permit.LOSS_ACCEPTED);
    }
  }

  /**
   * Refused unless the site is still at {@code epoch}. A member that is left out becomes a spare.
   *
   * @param termId see {@link PairOrigin}. 0 if the asker has no whole log
   */
  record ChangePair(String depot, long epoch, String owner, String replica, long termId)
      implements Change {
    public ChangePair(String depot, long epoch, String owner, String replica) {
      this(depot, epoch, owner, replica, 0);
    }
  }

  /** A restored log is about to be used, and has forgotten terms of epochs up to this one. */
  record ReportRestore(String depot, long epoch) implements Change {}

  /** The office begins its log anew, so no reference can be read as of this time or earlier. */
  record LoseReferences(long through) implements Change {}

  /** A purge at the office has taken a row, so the tally nodes may have such rows too. */
  record ReportEndedRows() implements Change {}

  /** The node's files have no row of a reference that was replaced or deleted by this time. */
  record ReportPurged(String node, long through) implements Change {}

  record ReportEndedFacts(String depot, EndedFacts ended) implements Change {}

  record ReportDeadlines(String depot, SiteDeadlines deadlines) implements Change {}

  record OfferJoin(String depot, JoinOffer offer) implements Change {}

  /** A new depot, which takes no facts until it is admitted. */
  record AddSite(String depot, List<String> nodes, String tokenHash, boolean isOffice)
      implements Change {
    public AddSite(String depot, List<String> nodes, String tokenHash) {
      this(depot, nodes, tokenHash, false);
    }
  }

  /**
   * The news of the depot is committed in another's log. Refused if it was admitted before, or if
   * that other depot is written off, or if too few have vouched.
   *
   * @param endedStreams the sponsor had closed these for ever, so the newcomer must begin so too
   * @param quorum what the sponsor had promised by then. It may raise the time of the join
   */
  record Admit(
      String depot, long joinedAt, String sponsor, List<Integer> endedStreams, JoinQuorum quorum)
      implements Change {
    public Admit(String depot, long joinedAt, String sponsor, List<Integer> endedStreams) {
      this(depot, joinedAt, sponsor, endedStreams, JoinQuorum.NONE);
    }

    public Admit(String depot, long joinedAt, String sponsor) {
      this(depot, joinedAt, sponsor, List.of());
    }

    /** As logs from before write-offs have it. */
    public Admit(String depot, long joinedAt) {
      this(depot, joinedAt, "");
    }
  }

  /** The news of the depot is committed in the sponsor's log, above no close later than that. */
  record Vouch(String depot, String sponsor, long at) implements Change {}

  /** A tally node says, for a depot that is to join, what it has heard of the lost sites. */
  record VouchForLostSites(String depot, String node, Vouchers.OfLostSites heard)
      implements Change {}

  /**
   * The last open depot is written off, so this one joins with no sponsor. Refused until every
   * tally node has vouched.
   */
  record AdmitSuccessor(String depot) implements Change {}

  /** The site's log lacks a point that a tally node has seen. An earlier report stands. */
  record ReportOldCopy(String depot, LogPoint lacks) implements Change {}

  /** The site has its whole log again. Refused unless this is the point that it lacked. */
  record ClearOldCopy(String depot, LogPoint found) implements Change {}

  /** The depot has committed a close ahead of the clock. A longer prefix replaces a shorter one. */
  record CloseAhead(String depot, ClosedAhead log) implements Change {}

  /**
   * The depot has committed this setting of its clock. A later revision replaces an earlier one.
   */
  record ReportClock(String depot, ClosingClock clock) implements Change {}

  /** The depot has committed these entries. A tail that ends later replaces an earlier one. */
  record ReportTail(String depot, LogTail tail) implements Change {}

  /** The depot has committed these closes. */
  record ReportCloses(String depot, SiteCloses closes) implements Change {}

  /** A depot that has closed ahead says whether it may still send anything. */
  record ReportPause(String depot, SitePause pause) implements Change {}

  /** Begins a {@link WriteOff}. Refused for a depot that has not been admitted. */
  record WriteOffSite(String depot, String reason, String by, Optional<UnknownPast> unknownPast)
      implements Change {
    public WriteOffSite(String depot, String reason, String by) {
      this(depot, reason, by, Optional.empty());
    }
  }

  /** Refused unless this is the newest round, and the first choice for that lane of the shard. */
  record ChooseTwin(long round, WriteOff.Choice choice, SortedMap<String, SurvivingCloses> survived)
      implements Change {}

  /** No node has a checkpoint that was chosen in this round any more, so another round begins. */
  record ChooseAgain(long round) implements Change {}

  /** A change of the tally nodes that run one shard. Refused if the fleet has no such shard. */
  sealed interface OfShard extends Change {
    Generation generation();

    int shard();
  }

  /** Refused unless {@code lost} runs the shard and {@code replacement} does not. */
  record ReplaceTwin(Generation generation, int shard, String lost, String replacement)
      implements OfShard {
    public ReplaceTwin(int shard, String lost, String replacement) {
      this(Generation.FOUNDING, shard, lost, replacement);
    }
  }

  /**
   * A new tally node, which keeps answers at once and runs the shards that it is given. It does not
   * vote.
   */
  record AddTally(String node) implements Change {}

  /** Refused while it runs a shard, and by the catalog if it votes. */
  record RemoveTally(String node) implements Change {}

  /** It starts a new epoch for the same pair. Refused if any node has or had the name. */
  record AddSpare(String depot, String node) implements Change {}

  /** The same. Refused unless the node is a spare just now, and not a member. */
  record RemoveSpare(String depot, String node) implements Change {}

  /** Revokes each of the node's certificates that was issued before a time of day. */
  record RevokeCertificates(String node, long issuedBefore) implements Change {}

  /**
   * Two tally nodes are to run the shard. Others that do go on, listed after them, until it is
   * settled.
   */
  record PlaceShard(Generation generation, int shard, List<String> twins) implements OfShard {
    public PlaceShard(int shard, List<String> twins) {
      this(Generation.FOUNDING, shard, twins);
    }
  }

  /**
   * The first two of these have good copies, so the rest may stop. Refused unless the shard is
   * placed just so.
   */
  record SettleShard(Generation generation, int shard, List<String> twins) implements OfShard {
    public SettleShard(int shard, List<String> twins) {
      this(Generation.FOUNDING, shard, twins);
    }
  }

  /** A twin that is lost stops counting before its move has ended. Refused unless it is leaving. */
  record ReleaseTwin(Generation generation, int shard, String lost) implements OfShard {
    public ReleaseTwin(int shard, String lost) {
      this(Generation.FOUNDING, shard, lost);
    }
  }

  /**
   * Begins a generation of shards on these tally nodes, unless the current one has that many.
   * Refused during another resharding, and during a round of a write-off.
   */
  record Reshard(List<List<String>> shards) implements Change {}

  /** The generation that was leaving is to stay, and the other is to leave. */
  record TurnResharding(Generation to) implements Change {}

  /**
   * What is to take the place of a run of the leaving generation.
   *
   * @param of the id of that run
   * @param compiled for the new shards, and for any start. Only a stranded run needs none.
   * @param suspension why the run is suspended. Its successor is then too, and takes over at once.
   */
  record Successor(long of, Optional<CompiledProgram> compiled, Optional<String> suspension) {}

  /**
   * It leaves out those whose run has changed, or whose facts are missing. Refused if that is all.
   */
  record AddSuccessors(Generation generation, List<Successor> successors) implements Change {}

  record Takeover(long run, long successor) {}

  /**
   * These successors have caught up, and two tally nodes have saved the answers from before their
   * starts. It leaves out those that have changed. Refused if that is all.
   */
  record TakeOver(List<Takeover> runs) implements Change {}

  /** These runs can move although their facts expire, so the resharding need not keep those. */
  record NoteMovable(List<Long> runs) implements Change {}

  /** The other generation's twins are good copies. Refused while this one has runs. */
  record EndResharding(Generation leaving) implements Change {}

  /** Refused unless it is the next revision, so it was compared with the schema in force. */
  record ExtendSchema(SchemaChanges changes) implements Change {}

  /**
   * Refused if the module is another's, if there is no room, or if it would import itself or a
   * module that the fleet lacks.
   */
  record PutModule(String name, ModuleText text, String by, boolean admin) implements Change {}

  /** Refused if the module is another's, or if a module imports it. */
  record RemoveModule(String name, String by, boolean admin) implements Change {}

  /** With no groups it opens the program. Refused if the program has gone. */
  record SetReaders(long origin, Optional<Groups> groups) implements Change {}

  /** With no groups it opens the stream or static relation. */
  record SetGrant(String relation, Optional<Groups> groups) implements Change {}

  /** For a fleet that was founded without a blinding key. Refused if it has another. */
  record RecordBlindingKey(long fingerprint) implements Change {}

  /** Sets or changes a {@link DisclosureCap}, or with no number removes it. */
  record CapDisclosures(String scope, OptionalLong values) implements Change {}

  /** A depot's node takes a part of the cap with that id. Refused unless so much is left. */
  record DrawDisclosures(String scope, long cap, long values, long nonce) implements Change {}

  /**
   * A person is about to run a program that has these constants among protected values. Refused if
   * the new ones would take them over their limit.
   */
  record ChargeGuesses(String author, List<Long> guesses) implements Change {}

  /** A person is about to run rules that test blinded values. Never refused. */
  record NoteInferences(InferenceAccount more) implements Change {}

  /** Empty means for ever. Refused for facts unless every shard has two twins. */
  record Retain(OptionalLong factsMillis, OptionalLong answersMillis, Call call) implements Change {
    /** Whether its caller gave a tag. Logs of formats up to 10 do not say. */
    public enum Call {
      NONE,
      UNTAGGED,
      TAGGED
    }

    public Retain(OptionalLong factsMillis, OptionalLong answersMillis) {
      this(factsMillis, answersMillis, Call.NONE);
    }
  }

  /**
   * Lets depots drop facts up to a time, and the office the rows that had ended by then. Refused
   * unless facts are still kept for so long.
   *
   * @param onlyPurges whether it is for the office alone
   */
  record Expire(long through, long factsMillis, boolean onlyPurges) implements Change {
    public Expire(long through, long factsMillis) {
      this(through, factsMillis, false);
    }
  }

  /**
   * Who asked for a change.
   *
   * @param tokenHash empty for a person who has signed in with a provider
   */
  record Caller(String name, boolean admin, Optional<String> tokenHash) {}

  /**
   * A change that someone asked for over HTTP. Refused if their token has been revoked, or if it
   * would take them over their {@link ProgramQuota}. If its precondition fails, it is refused
   * unless it is in force already.
   */
  record ByCaller(Caller caller, Optional<Precondition> precondition, Change change)
      implements Change {
    public ByCaller(Caller caller, Change change) {
      this(caller, Optional.empty(), change);
    }
  }
}
