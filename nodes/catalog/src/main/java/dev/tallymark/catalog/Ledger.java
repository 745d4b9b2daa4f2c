package dev.tallymark.catalog;

import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.LostChanges;
import dev.tallymark.node.fleet.Transition;
import dev.tallymark.node.fleet.VersionGap;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/** The state that Raft replicates: the fleet, and what keeps a proposal from acting twice. */
final class Ledger {
  /** Versions leap by this after a salvage, past any that were lost, so that none is used twice. */
  static final long LEAP = VersionGap.LEAP;

  private static final int KEPT = 1024;

  private final Fleet genesis;
  private Fleet fleet;
  private final LinkedHashMap<Long, Outcome> outcomes = new LinkedHashMap<>();
  private final LinkedHashMap<String, Long> undoneAt = new LinkedHashMap<>();

  /** Any subject may have been undone as late as this. */
  private long forgottenThrough;

  private long reign;

  private boolean lostEveryCopy;

  private final List<String> voters;

  Ledger(Fleet genesis) {
    voters = Catalogs.voters(genesis);
    this.genesis = genesis;
    fleet = genesis;
  }

  Optional<Outcome> outcomeOf(Proposal proposal) {
    return Optional.ofNullable(outcomes.get(proposal.id()));
  }

  Ledger fork() {
    var fork = new Ledger(genesis);
    fork.fleet = fleet;
    fork.outcomes.putAll(outcomes);
    fork.undoneAt.putAll(undoneAt);
    fork.forgottenThrough = forgottenThrough;
    fork.reign = reign;
    fork.lostEveryCopy = lostEveryCopy;
    return fork;
  }

  Fleet fleet() {
    return fleet;
  }

  Outcome apply(Proposal proposal) {
    Outcome outcome = outcomes.get(proposal.id());
    if (outcome == null) {
      outcome = decide(proposal);
      outcomes.put(proposal.id(), outcome);
      if (outcomes.size() > KEPT) {
        outcomes.pollFirstEntry();
      }
    }
    return outcome;
  }

  /**
   * Each leader's first entry. One leader's log never forks, so no id is given twice in a reign.
   */
  void begin(long newReign) {
    reign = newReign;
  }

  /** Goes on from a committed fleet that the log should have had. Mostly it does have it. */
  void salvage(Fleet found) {
    if (found.version() > fleet.version()) {
      forgottenThrough = found.version() + LEAP;
      fleet =
          new Fleet(
              forgottenThrough,
              found.sites(),
              found.tallies(),
              found.shards(),
              found.programs(),
              found.tokens(),
              found.retention(),
              found.schema(),
              found.blinding(),
              found.revisions(),
              found.membership(),
              found.generations());
      noteGapAfter(found, false);
    }
  }

  /**
   * That loss leaves its gap only with the first change. Until then the catalog is empty, and must
   * not outrank a disk that comes back.
   */
  void noteLossOfEveryCopy() {
    lostEveryCopy = true;
  }

  /** For a leader that could not ask every node before it went on. */
  void skip(Change.SkipVersions doubt) {
    var _ = change(new Proposal(0, doubt.after(), doubt));
  }

  private Outcome decide(Proposal proposal) {
    if (lostEveryCopy && fleet.version() == 0 && fork().change(proposal) == Outcome.CHANGED) {
      salvage(genesis.with(1, genesis.retention()));
      // The gap changes nothing that a caller has read from the empty catalog.
      if (proposal.basis() == 0) {
        return change(proposal);
      }
    }
    return isOvertaken(proposal) ? Outcome.UNKNOWN : change(proposal);
  }

  /** Whether it, or its caller's second try, may have happened and been undone already. */
  private boolean isOvertaken(Proposal proposal) {
    // The change of this pair that won may be among those that were lost.
    if (proposal.rules() != Proposal.Rules.FORMAT_2
        && proposal.change() instanceof Change.ChangePair
        && proposal.basis() < forgottenThrough) {
      return true;
    }
    return Proposal.subject(proposal.change())
        .filter(
            subject ->
                proposal.basis() < Math.max(forgottenThrough, undoneAt.getOrDefault(subject, 0L)))
        .isPresent();
  }

  private Outcome change(Proposal proposal) {
    Change change = proposal.change();
    Change inner = change instanceof Change.ByCaller asked ? asked.change() : change;
    if (inner instanceof Change.RemoveTally(String node) && voters.contains(node)) {
      return Outcome.REFUSED;
    }
    Fleet before = fleet;
    Transition transition =
        switch (proposal.rules()) {
          case FORMAT_2 -> Transition.withHistoryCounted(before, change, reign);
          case FORMAT_3 -> Transition.withoutStamps(before, change, reign);
          case FORMAT_10 -> Transition.withoutImportRules(before, change, reign);
          case CURRENT -> Transition.of(before, change, reign);
        };
    fleet = transition.fleet();
    if (transition.outcome() == Outcome.CHANGED) {
      fleet = LostChanges.notingWhatIsUndone(before, inner, fleet);
      switch (inner) {
        case Change.RemoveProgram(long id) ->
            before
                .withOrigin(id)
                .forEach(program -> undone(Proposal.programSubject(program.name())));
        case Change.ReplaceTwin _, Change.PlaceShard _, Change.Retain _ ->
            Proposal.subject(change).ifPresent(this::undone);
        case Change.PutModule _, Change.RemoveModule _, Change.SetReaders _, Change.SetGrant _ ->
            Proposal.subject(change).ifPresent(this::undone);
        case Change.RevokeToken(String hash) -> undone(Proposal.tokenSubject(hash));
        case Change.SkipVersions skip -> {
          forgottenThrough = fleet.version();
          noteGapAfter(before, skip.followsDoubtfulDisks());
        }
        case Change.AddTally(String node) -> fleet = fleet.withTallyAddedIn(node, reign);
        default -> {}
      }
    }
    return transition.outcome();
  }

  private void noteGapAfter(Fleet last, boolean followsDoubtfulDisks) {
    fleet =
        fleet.withGap(
            VersionGap.between(genesis, last, fleet.version(), reign)
                .afterDoubtfulDisks(followsDoubtfulDisks));
  }

  private void undone(String subject) {
    undoneAt.putLast(subject, fleet.version());
    if (undoneAt.size() > KEPT) {
      forgottenThrough = Math.max(forgottenThrough, undoneAt.pollFirstEntry().getValue());
    }
  }

  byte[] save(Fleet genesis) {
    var out = new Out();
    Delta.whole(genesis, fleet).write(out);
    return out.natural(forgottenThrough)
        .fixed(reign)
        .list(
            outcomes.entrySet(),
            (entry, o) -> o.fixed(entry.getKey()).octet(entry.getValue().ordinal()))
        .list(undoneAt.entrySet(), (entry, o) -> o.text(entry.getKey()).natural(entry.getValue()))
        .flag(lostEveryCopy)
        .toBytes();
  }

  static Ledger restore(Fleet genesis, byte[] saved) {
    var in = new In(saved);
    var ledger = new Ledger(genesis);
    ledger.fleet = Delta.read(in).over(genesis);
    ledger.forgottenThrough = in.natural();
    ledger.reign = in.fixed();
    for (int left = in.index(); left > 0; left--) {
      ledger.outcomes.put(in.fixed(), Forms.readOutcome(in));
    }
    for (int left = in.index(); left > 0; left--) {
      ledger.undoneAt.put(in.text(), in.natural());
    }
    // Formats 8 end here.
    ledger.lostEveryCopy = in.hasMore() && in.flag();
    return ledger;
  }
}
