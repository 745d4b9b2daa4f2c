package dev.tallymark.catalog;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.transport.Transport;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member of the Raft group. It is deaf to Raft until it has been through {@link Rejoin}. */
final class Voter implements Transport {

  private static final long ASK_AGAIN_MILLIS = 200;
  private static final long LOOK_MILLIS = 1000;

  /** For the receiver of a long message to store it and answer. */
  private static final long DIGEST_MILLIS = 1000;

  /** Callers give up on a change that takes a few such rounds. */
  private static final long SLOW_VOTE_MILLIS = 3000;

  /** Of two that stand in one term, the lesser gives way in the next. */
  private static final Comparator<VoteRequest> RANK =
      Comparator.comparingInt(VoteRequest::getLastLogTerm)
          .thenComparingLong(VoteRequest::getLastLogIndex)
          .thenComparing(request -> (String) request.getSender().getId());

  private static final Logger LOG = LoggerFactory.getLogger(Voter.class);

  /** By our clock: a heartbeat every 200 ms at most, and an election after 800 ms without one. */
  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderHeartbeatPeriodSecs(Turns.HEARTBEAT_SECONDS)
          .setLeaderHeartbeatTimeoutSecs(4)
          .setLeaderElectionTimeoutMillis(500 * Turns.SPEED)
          .setCommitCountToTakeSnapshot(SnapshotSchedule.MOST_ENTRIES)
          .setMaxPendingLogEntryCount(1024)
          .setAppendEntriesRequestBatchSize(SnapshotSchedule.FEWEST_ENTRIES)
          .setTransferSnapshotsFromFollowersEnabled(false)
          .setRaftNodeReportPublishPeriodSecs(3600)
          .build();

  private final Host host;
  private final CatalogTransport transport;
  private final Copy copy;
  private final Survey survey;
  private final CatalogAnnouncer announcer;
  private final Catalog catalog;
  private final Turns turns;
  private final Store store;
  private final RaftForms forms;
  private final Wire wire;
  private final SnapshotSchedule snapshots = new SnapshotSchedule();
  private final Rejoin rejoin;
  private final VoteTime voteTime;

  /** Requests that Raft is working on, so that a resent one does not take another log entry. */
  private final Set<Long> underWay = new HashSet<>();

  private @Nullable RaftNode raft;
  private Function<Proposal, Optional<Catalog.Outcome>> outcomes = _ -> Optional.empty();
  private boolean hasUsedPermit;
  private long votedAt = Long.MIN_VALUE;
  private @Nullable VoteRequest candidacy;
  private long movedAt = Long.MIN_VALUE;

  /** The newest fleet that is committed and durable here. The copy may have refused it. */
  private Fleet committed;

  Voter(
      Host host,
      CatalogTransport transport,
      Copy copy,
      Survey survey,
      CatalogAnnouncer announcer,
      Catalog catalog) {
    this.announcer = announcer;
    this.survey = survey;
    this.catalog = catalog;
    this.host = host;
    this.copy = copy;
    committed = copy.genesis();
    turns = new Turns(host);
    store = new Store(host.disk(), turns);
    forms = new RaftForms(Catalogs.voters(copy.genesis()));
    this.transport = transport;
    wire = new Wire(host, transport, this::receive);
    List<String> others =
        Catalogs.voters(copy.genesis()).stream().filter(name -> !name.equals(host.name())).toList();
    voteTime = new VoteTime(host.clock(), wire, turns.syncs(), others);
    rejoin = new Rejoin(host, wire, turns, store, copy, survey, this::start);
    transport.watch(
        () -> {
          if (transport.isMoving(Topic.RAFT)) {
            fitTimeouts();
          }
        });
  }

  static String describe(byte[] body) {
    var in = new In(body);
    Wire.Kind kind = Wire.Header.read(in).kind();
    String name =
        kind == Wire.Kind.RAFT
            ? new RaftForms(List.of())
                .read("", in)
                .getClass()
                .getSimpleName()
                .replaceAll("^Default|OrBuilder$", "")
            : kind.name();
    return name + "[" + body.length + " bytes]";
  }

  Optional<String> trouble() {
    long millis = voteTime.millis();
    return millis < SLOW_VOTE_MILLIS
        ? rejoin.trouble()
        : Optional.of(
            "a vote of the catalog takes %d ms: the voters' disks or lines are slow"
                .formatted(millis));
  }

  /**
   * Fits the timeouts to the time that a vote takes, or slow voters would never end an election.
   */
  private void look(RaftNode node, int lastTerm) {
    fitTimeouts();
    int term = node.getTerm().getTerm();
    if (term != lastTerm || node.getTerm().getLeaderEndpoint() == null || turns.isStretched()) {
      voteTime.ping();
    }
    turns.retimeSlowDisk();
    host.clock().after(LOOK_MILLIS, () -> look(node, term));
  }

  /** No heartbeat passes a long message, so its parts stand in for them. */
  private void fitTimeouts() {
    long now = host.clock().steadyMillis();
    movedAt = transport.isMoving(Topic.RAFT) ? now : movedAt;
    turns.allowForVotesOf(movedAt > now - DIGEST_MILLIS ? Integer.MAX_VALUE : voteTime.millis());
  }

  /** A request that cannot be served is dropped. Its origin tries the next voter. */
  void serve(String from, Message.Request request) {
    RaftNode node = raft;
    RaftEndpoint leader = node == null ? null : node.getTerm().getLeaderEndpoint();
    if (node == null || leader == null) {
      return;
    }
    if (leader.equals(node.getLocalEndpoint())) {
      if (underWay.add(request.id())) {
        turns.take(() -> submit(node, request));
        snapshotIfDue(node);
      } else {
        host.network()
            .send(request.origin(), Topic.CATALOG, new Message.Working(request.id()).encode());
      }
    } else if (from.equals(request.origin())) {
      transport.send((String) leader.getId(), Topic.CATALOG, request.id(), request::encode);
    }
  }

  @Override
  public void send(@Nullable RaftEndpoint target, RaftMessage message) {
    if (message instanceof VoteRequest
        || (message instanceof VoteResponse vote && vote.isGranted())) {
      votedAt = host.clock().steadyMillis();
    } else if (wouldUpsetAnElection(message)) {
      return;
    }
    if (message instanceof VoteRequest own) {
      candidacy = own;
    } else if (message instanceof PreVoteResponse vote && vote.isGranted()) {
      turns.giveWay();
    }
    // MicroRaft acknowledges a deposed leader's snapshot to the present leader, even if there is
    // none.
    if (target == null) {
      return;
    }
    String to = (String) target.getId();
    Runnable send =
        () ->
            wire.prepare(
                    to,
                    Wire.Kind.RAFT,
                    RaftForms.subject(message),
                    out -> RaftForms.write(message, out))
                .run();
    if (isPreVote(message)) {
      send.run();
    } else {
      turns.whenDurable(send);
    }
  }

  /** It promises nothing, so it need not wait for a sync, behind which it would grow stale. */
  private static boolean isPreVote(RaftMessage message) {
    return message instanceof PreVoteRequest || message instanceof PreVoteResponse;
  }

  /**
   * MicroRaft would stand, or let another stand, before this voter's vote has been counted. It also
   * takes the late answer to an earlier pre-vote for a new one.
   */
  private boolean wouldUpsetAnElection(RaftMessage message) {
    return isPreVote(message)
        && votedAt
            > host.clock().steadyMillis()
                - 3 * Math.max(voteTime.millis(), 2 * turns.syncs().usualMillis());
  }

  private boolean outranksThisCandidate(VoteRequest rival) {
    return candidacy != null
        && rival.getTerm() == candidacy.getTerm()
        && RANK.compare(rival, candidacy) > 0;
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  private void submit(RaftNode node, Message.Request request) {
    Optional<Proposal> proposal = request.proposal();
    // A late repeat of a long change must not go through the log again.
    Optional<Catalog.Outcome> earlier = proposal.flatMap(outcomes);
    CompletableFuture<Ordered<Catalog.Outcome>> result =
        proposal.isPresent() && earlier.isEmpty()
            ? node.replicate(LedgerMachine.operation(proposal.get()))
            : node.query(
                LedgerMachine.nothing(),
                QueryPolicy.LINEARIZABLE,
                Optional.empty(),
                Optional.empty());
    var _ =
        result.whenComplete(
            (ordered, failure) -> {
              if (failure != null) {
                underWay.remove(request.id());
                return;
              }
              turns.whenDurable(
                  () -> {
                    underWay.remove(request.id());
                    reply(request, earlier.orElse(ordered.getResult()));
                  });
            });
  }

  private void learn(Fleet fleet) {
    if (!hasUsedPermit) {
      hasUsedPermit = true;
      host.disk().usePermit();
    }
    committed = fleet;
    copy.learn(fleet);
  }

  /** The origin believes the outcome only if it takes the news, so the news must be the newest. */
  private Delta newsFor(Message.Request request) {
    if (copy.version() >= committed.version()) {
      return copy.since(request.version(), request.origin());
    }
    Delta whole = Delta.whole(copy.genesis(), committed);
    return committed.tallies().contains(request.origin()) ? whole : whole.forDepots();
  }

  private void reply(Message.Request request, Catalog.Outcome outcome) {
    // Calls that would all bring the same long news are answered when they are repeated.
    transport.reply(
        request.origin(),
        List.of(request.version(), committed.version()),
        () -> replyTo(request, outcome).encode());
  }

  private Message.Reply replyTo(Message.Request request, Catalog.Outcome outcome) {
    long newest = Math.max(copy.version(), committed.version());
    Delta news =
        announcer.forReply(request.origin(), request.version(), newest, () -> newsFor(request));
    return new Message.Reply(request.id(), outcome, news);
  }

  private void start(Image image) {
    LOG.info(
        "{} votes in the catalog, from term {} and entry {}",
        host.name(),
        image.term(),
        image.last().index());
    Optional<Change.SkipVersions> doubt =
        survey.doubtfulAfter().stream()
            .mapToObj(version -> new Change.SkipVersions(version, rejoin.hasDoubtfulDisks()))
            .findAny();
    var machine =
        new LedgerMachine(
            copy,
            host.random(),
            doubt,
            rejoin.followsALoss(),
            snapshots,
            store::entriesAfter,
            fleet -> turns.whenDurable(() -> learn(fleet)));
    machine.foresee(image);
    outcomes = machine::outcomeOf;
    RaftNode node =
        RaftNode.newBuilder()
            .setGroupId(RaftForms.GROUP)
            .setRestoredState(forms.restored(host.name(), image))
            .setConfig(CONFIG)
            .setExecutor(turns)
            .setClock(turns.clock())
            .setRandom(new Random(host.random().nextLong()))
            .setTransport(this)
            .setStore(store)
            .setStateMachine(machine)
            .build();
    raft = node;
    turns.take(node::start);
    host.clock().after(LOOK_MILLIS, () -> look(node, node.getTerm().getTerm()));
    checkAlive(node);
    doubt.ifPresent(this::skip);
  }

  /**
   * A leader that shares the doubt does so in its first entry. One that stayed up has to be asked.
   */
  private void skip(Change.SkipVersions doubt) {
    if (copy.version() < doubt.after() + Change.SkipVersions.COUNT) {
      catalog.propose(doubt, _ -> host.clock().after(ASK_AGAIN_MILLIS, () -> skip(doubt)));
    }
  }

  private void receive(String from, Wire.Kind kind, In in) {
    switch (kind) {
      case RAFT -> {
        RaftNode node = raft;
        if (node != null) {
          RaftMessage message = forms.read(from, in);
          if (wouldUpsetAnElection(message)) {
            return;
          }
          if (message instanceof VoteRequest rival && outranksThisCandidate(rival)) {
            turns.giveWay();
          }
          turns.take(() -> node.handle(message));
          snapshotIfDue(node);
          checkAlive(node);
        }
      }
      case ASK -> rejoin.asked(from, in);
      case TELL -> rejoin.told(from, in);
      case PING -> {
        if (raft != null) {
          voteTime.pinged(from, in);
        }
      }
      case PONG -> voteTime.answered(from, in);
      case HELLO -> {}
    }
  }

  private void snapshotIfDue(RaftNode node) {
    int padding = snapshots.takePadding();
    if (node.getLocalEndpoint().equals(node.getTerm().getLeaderEndpoint())) {
      for (int entry = 0; entry < padding; entry++) {
        turns.take(() -> pad(node));
      }
    }
    if (snapshots.isDue()) {
      turns.take(node::takeSnapshot);
    }
  }

  private static void pad(RaftNode node) {
    var _ = node.replicate(LedgerMachine.nothing());
  }

  private static void checkAlive(RaftNode raft) {
    Invariant.check(raft.getStatus() != RaftNodeStatus.TERMINATED, "Raft is running");
  }
}
