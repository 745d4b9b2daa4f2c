package dev.tallymark.catalog;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.PlanBodies;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** The ledger as MicroRaft drives it. Operations and the snapshot's one chunk are bytes. */
final class LedgerMachine implements StateMachine {
  private static final int NOTHING = 0;
  private static final int PROPOSAL = 1;
  private static final int NEW_LEADER = 2;
  private static final int NEW_LEADER_IN_DOUBT = 3;
  private static final int NEW_LEADER_WITH_NO_COPY = 4;
  private static final int NEW_LEADER_ON_DOUBTFUL_DISKS = 5;

  /** The version that a log reaches with the entry of that index and term. */
  private record Reach(long index, int term, long version) {}

  private final Copy copy;
  private final RandomGenerator random;
  private final Consumer<Fleet> committed;
  private final Optional<Change.SkipVersions> doubt;
  private final boolean followsALoss;
  private final SnapshotSchedule snapshots;
  private final LongFunction<List<Image.Entry>> entriesAfter;
  private Ledger ledger;
  private long applied;
  private boolean mayHaveAQuestion = true;
  private Reach atStart = new Reach(0, 0, 0);

  /** {@code doubt} is present if this voter may have lost changes. */
  LedgerMachine(
      Copy copy,
      RandomGenerator random,
      Optional<Change.SkipVersions> doubt,
      boolean followsALoss,
      SnapshotSchedule snapshots,
      LongFunction<List<Image.Entry>> entriesAfter,
      Consumer<Fleet> committed) {
    this.entriesAfter = entriesAfter;
    this.snapshots = snapshots;
    this.doubt = doubt;
    this.followsALoss = followsALoss;
    this.random = random;
    this.copy = copy;
    this.committed = committed;
    ledger = new Ledger(copy.genesis());
  }

  static byte[] nothing() {
    return new byte[] {NOTHING};
  }

  static byte[] operation(Proposal proposal) {
    return Forms.bytes(proposal, (p, out) -> p.write(out.octet(PROPOSAL)));
  }

  @Override
  public Object runOperation(long index, Object operation) {
    applied = index;
    snapshots.applied(index, ((byte[]) operation).length);
    var in = new In((byte[]) operation);
    var outcome = Catalog.Outcome.ALREADY_SO;
    switch (in.octet()) {
      case PROPOSAL -> outcome = apply(Proposal.read(in));
      case NEW_LEADER -> begin(in);
      case NEW_LEADER_IN_DOUBT -> beginWith(new Change.SkipVersions(in.natural(), false), in);
      case NEW_LEADER_ON_DOUBTFUL_DISKS ->
          beginWith(new Change.SkipVersions(in.natural(), true), in);
      case NEW_LEADER_WITH_NO_COPY -> {
        begin(in);
        ledger.noteLossOfEveryCopy();
      }
      default -> {}
    }
    committed.accept(ledger.fleet());
    return outcome;
  }

  /** A question may name a customer who is erased, so it leaves the log with the next purge. */
  private Catalog.Outcome apply(Proposal proposal) {
    long erasable = ledger.fleet().retention().erasableThrough();
    mayHaveAQuestion |=
        proposal.change() instanceof Change.AddProgram add && QuestionName.isQuestion(add.name());
    Catalog.Outcome outcome = ledger.apply(proposal);
    if (mayHaveAQuestion && ledger.fleet().retention().erasableThrough() > erasable) {
      snapshots.owe();
      mayHaveAQuestion = !QuestionName.among(ledger.fleet()).isEmpty();
    }
    return outcome;
  }

  private void beginWith(Change.SkipVersions skip, In in) {
    begin(in);
    ledger.skip(skip);
  }

  private void begin(In in) {
    ledger.begin(in.fixed());
    if (in.hasMore()) {
      ledger.salvage(Delta.read(in).over(copy.genesis()));
    }
  }

  /**
   * Replays the log that it starts with, for which there is no time once it has won an election.
   */
  void foresee(Image image) {
    atStart =
        new Reach(
            image.last().index(),
            image.last().term(),
            replay(new Ledger(copy.genesis()), image, copy, random, _ -> {}));
  }

  Optional<Catalog.Outcome> outcomeOf(Proposal proposal) {
    return ledger.outcomeOf(proposal);
  }

  private boolean logReachesCopy() {
    if (ledger.fleet().version() >= copy.version()) {
      return true;
    }
    List<Image.Entry> rest = entriesAfter.apply(applied);
    return (atStart.version >= copy.version()
            && rest.stream()
                .anyMatch(entry -> entry.index() == atStart.index && entry.term() == atStart.term))
        || replay(ledger.fork(), new Image(0, Image.Entry.NONE, rest), copy, random, _ -> {})
            >= copy.version();
  }

  /** A new leader whose log has lost changes that its copy has puts the copy into the log. */
  @Override
  public Object getNewTermOperation() {
    Out out =
        doubt.isPresent()
            ? new Out()
                .octet(
                    doubt.get().followsDoubtfulDisks()
                        ? NEW_LEADER_ON_DOUBTFUL_DISKS
                        : NEW_LEADER_IN_DOUBT)
                .natural(doubt.get().after())
            : new Out()
                .octet(followsALoss && copy.version() == 0 ? NEW_LEADER_WITH_NO_COPY : NEW_LEADER);
    out.fixed(random.nextLong());
    if (!logReachesCopy()) {
      copy.whole().write(out);
    }
    return out.toBytes();
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    byte[] saved = ledger.save(copy.genesis());
    snapshots.taken(index, saved.length);
    chunks.accept(saved);
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    applied = index;
    snapshots.taken(index, ((byte[]) chunks.getFirst()).length);
    ledger = Ledger.restore(copy.genesis(), (byte[]) chunks.getFirst());
    committed.accept(ledger.fleet());
  }

  /**
   * Every plan that a Raft log holds. A plan is named by its digest, so it need not be committed.
   */
  static PlanBodies plansIn(Image image, Copy copy, RandomGenerator random) {
    var plans = new PlanBodies();
    var _ =
        replay(
            new Ledger(copy.genesis()),
            image,
            copy,
            random,
            fleet -> fleet.programs().values().forEach(plans::add));
    return plans;
  }

  /** Returns the version that it ends at. */
  private static long replay(
      Ledger from, Image image, Copy copy, RandomGenerator random, Consumer<Fleet> each) {
    var replay =
        new LedgerMachine(
            copy, random, Optional.empty(), false, new SnapshotSchedule(), _ -> List.of(), each);
    replay.ledger = from;
    if (image.snapshot().index() > 0) {
      replay.installSnapshot(image.snapshot().index(), List.of(image.snapshot().bytes()));
    }
    image.entries().forEach(entry -> replay.runOperation(entry.index(), entry.bytes()));
    return replay.ledger.fleet().version();
  }
}
