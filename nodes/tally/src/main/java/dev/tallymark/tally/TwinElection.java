package dev.tallymark.tally;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.copy.FencedState;
import dev.tallymark.tally.copy.Holdings;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.copy.Search;
import dev.tallymark.tally.exchange.Verdict;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Has the catalog choose one twin's state for a lane of a shard when a site is written off, and
 * finds that state for the twins that were not chosen. Any choice keeps the twins alike. It waits
 * for both, and takes the one that has more, because what the lost site sent cannot be sent again.
 */
final class TwinElection {
  private static final long PROPOSE_MILLIS = 1_000;

  private final Host host;
  private final LaneShard shard;
  private final Consumer<Change> propose;
  private final Search search;
  private long proposeAt = Long.MIN_VALUE;

  TwinElection(Host host, LaneShard shard, Consumer<Change> propose) {
    this.host = host;
    this.shard = shard;
    this.propose = propose;
    search = new Search(host, shard);
  }

  void heard(String from, Note.Offer offer) {
    search.heard(from, offer);
  }

  /**
   * For a twin that is not settled. Goes by the offers so far, and asks again.
   *
   * @param own what this node's durable checkpoint has
   * @return the node to copy the chosen state from
   */
  Optional<String> look(Fleet fleet, FencedState own) {
    WriteOff last = WrittenOffSites.of(fleet).newest().orElse(null);
    if (last == null || last.round() < own.round()) {
      return Optional.empty();
    }
    OptionalLong chosen = last.chosen(shard.lane(), shard.shard());
    // An offer from before the choice may lack a state that its node has saved since.
    search.restartUnlessFor(chosen.orElse(last.round()));
    search.ask(fleet.tallies());
    if (chosen.isEmpty()) {
      if (own.round() == last.round() && isBest(fleet, own)) {
        var choice = new WriteOff.Choice(shard.lane(), shard.shard(), own.token());
        proposeNowAndThen(new Change.ChooseTwin(own.round(), choice, own.survived()));
      }
      return Optional.empty();
    }
    if (own.token() == chosen.getAsLong()) {
      return Optional.empty();
    }
    Optional<String> lender =
        search.offers().keySet().stream()
            .filter(node -> stateAt(node).token() == chosen.getAsLong())
            .findFirst();
    if (lender.isPresent()) {
      search.restart();
    } else if (search.verdict(fleet) == Verdict.NOBODY_HAS_IT) {
      proposeNowAndThen(new Change.ChooseAgain(last.round()));
    }
    return lender;
  }

  private boolean isBest(Fleet fleet, FencedState own) {
    List<String> twins = fleet.shards().get(shard.shard());
    for (String node : twins) {
      FencedState other = node.equals(host.name()) ? own : stateAt(node);
      // A node that is handing the shard over may be dead, and nothing would replace it.
      boolean excused =
          twins.indexOf(node) >= 2
              && !search.offers().containsKey(node)
              && search.verdict(fleet) == Verdict.TIMED_OUT;
      if (other.round() == own.round() ? FencedState.MERIT.compare(other, own) > 0 : !excused) {
        return false;
      }
    }
    return true;
  }

  private FencedState stateAt(String node) {
    return search.offers().get(node) instanceof Note.Offer offer && offer.summary().length > 0
        ? Holdings.decode(offer.summary()).fenced()
        : FencedState.NONE;
  }

  private void proposeNowAndThen(Change change) {
    if (host.clock().steadyMillis() >= proposeAt) {
      proposeAt = host.clock().steadyMillis() + PROPOSE_MILLIS;
      propose.accept(change);
    }
  }
}
