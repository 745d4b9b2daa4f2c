package dev.tallymark.tally.twin;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.SurvivingCloses;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Need;
import dev.tallymark.tally.copy.FencedState;
import dev.tallymark.tally.copy.Holdings;
import dev.tallymark.tally.copy.TwinStore;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A twin's part in writing a site off. It stops hearing the site and the other shards, saves under
 * a fresh token, and waits. If the catalog chooses that token, the site counts as closed for ever.
 * Otherwise this twin is replaced by a copy of the one that was chosen. {@code
 * lab/models/write-off.pml} has the protocol.
 */
final class WriteOffFence {
  /** The parts of the twin that it acts on. */
  interface Parts {
    /** Nothing more is taken from these depots, not even what has already arrived. */
    void fence(List<String> depots);

    /** Tuples pass only between twins that have won the same round; with none, not at all. */
    void exchangeIn(OptionalLong round);

    void saveNow();

    /** The programs that would go on without facts that they have had are not to go on. */
    void suspendThoseThatForgot(WrittenOffSites lost);

    /** Nor are those that were changed, and have not had them again. */
    void suspendThoseThatMissed(WrittenOffSites lost);
  }

  private final Host host;
  private final LaneShard place;
  private final Frontier frontier;
  private final TwinStore store;
  private final Parts parts;
  private FencedState state = FencedState.NONE;
  private WrittenOffSites closed = WrittenOffSites.NONE;
  private boolean settled = true;

  /** The programs of the checkpoint that the twin started from. It forgot nothing of later ones. */
  private List<Long> restored = List.of();

  WriteOffFence(Host host, LaneShard place, Frontier frontier, TwinStore store, Parts parts) {
    this.host = host;
    this.place = place;
    this.frontier = frontier;
    this.store = store;
    this.parts = parts;
  }

  /** Before the twin follows the catalog, whose copy here may be older than the checkpoint. */
  void restore(FencedState saved) {
    state = saved;
    restored = frontier.programs();
    if (saved.round() > 0) {
      unsettle(List.copyOf(saved.survived().keySet()));
    }
  }

  /**
   * After the frontier has enrolled this version's depots, which replace any news of the site's.
   */
  void follow(Fleet fleet) {
    WrittenOffSites lost = WrittenOffSites.of(fleet);
    if (!(lost.newest().orElse(null) instanceof WriteOff last) || last.round() < state.round()) {
      return;
    }
    if (last.round() > state.round()) {
      unsettle(lost.depots());
      state = survey(last.round(), lost.depots());
      parts.saveNow();
    }
    boolean chosen =
        last.chosen(place.lane(), place.shard()).equals(OptionalLong.of(state.token()));
    if (!settled && chosen && lost.haveEnded(state.round())) {
      settled = true;
      WrittenOffSites newlyLost = lost.without(closed.depots());
      closed = lost;
      parts.suspendThoseThatForgot(lost);
      // Only once for a site, since what an earlier build has let pass may be long past it.
      if (state.lastWon() < state.round()) {
        parts.suspendThoseThatMissed(newlyLost);
      }
      state = state.won();
      frontier.cuts().closeForEver(lost.closing());
      parts.exchangeIn(OptionalLong.of(state.round()));
    } else if (settled && !lost.closing().stream().allMatch(frontier.cuts()::isWrittenOff)) {
      frontier.cuts().closeForEver(lost.closing()); // A successor has joined.
    }
  }

  FencedState state() {
    return state;
  }

  /** False from a fence until this twin's state has been chosen. */
  boolean isSettled() {
    return settled;
  }

  /** Whether it has gone back to a kept checkpoint, and has again all that it forgot by that. */
  boolean hasRegainedAll() {
    return store
        .forgotten()
        .filter(had -> frontier.roster().names().containsAll(had.depots().keySet()))
        .filter(had -> !hasLessThan(had, List.copyOf(had.depots().keySet())))
        .isPresent();
  }

  /** The need of an answer that is leaving, with the sites whose write-off it rests on. */
  Need label(long program, Need need) {
    List<String> named =
        closed.sites().isEmpty() ? List.of() : closed.namedBy(need, place.lane(), program);
    return named.isEmpty() ? need : new Need(need.parts(), named);
  }

  private void unsettle(List<String> depots) {
    settled = false;
    parts.fence(depots);
    parts.exchangeIn(OptionalLong.empty());
  }

  private FencedState survey(long round, List<String> depots) {
    var survived = new TreeMap<String, SurvivingCloses>();
    long entries = 0;
    for (String depot : depots) {
      var behind = new TreeSet<Long>();
      Reach usual = frontier.coverage(depot).usual();
      for (long program : frontier.programs()) {
        Reach reach = frontier.sealed(depot, program);
        entries += reach.position();
        if (reach.position() < usual.position() && !reach.marks().equals(usual.marks())) {
          behind.add(program);
        }
      }
      List<Long> closes = usual.marks().stream().map(Mark::through).toList();
      survived.put(depot, new SurvivingCloses(closes, round, behind, frontier.newestFact(depot)));
    }
    if (store.forgotten().filter(had -> hasLessThan(had, depots)).isPresent()) {
      // It has more programs than the twin that it relied on, which must not make up for that.
      entries = depots.stream().mapToLong(this::leastPosition).sum();
    }
    return new FencedState(round, host.random().nextLong(), state.lastWon(), entries, survived);
  }

  private boolean hasLessThan(Holdings had, List<String> depots) {
    return depots.stream()
        .filter(depot -> !closed.depots().contains(depot))
        .anyMatch(depot -> leastPosition(depot) < had.usualPosition(depot));
  }

  private long leastPosition(String depot) {
    return restored.stream()
        .filter(frontier.programs()::has)
        .mapToLong(program -> frontier.sealed(depot, program).position())
        .min()
        .orElseGet(() -> frontier.coverage(depot).usual().position());
  }
}
