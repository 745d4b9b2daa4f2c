package dev.tallymark.tally.copy;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.exchange.Verdict;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Asks the other tally nodes what they have of one shard, or of the answers. */
public final class Search {
  private static final long PATIENCE_MILLIS = 10_000;

  private final Host host;
  private final LaneShard part;
  private final Map<String, Note.Offer> offers = new TreeMap<>();
  private final Set<String> damaged = new TreeSet<>();
  private long name;
  private long since;
  private long reason = -1;

  public Search(Host host, LaneShard part) {
    this.host = host;
    this.part = part;
    restart();
  }

  /** Only what nodes say from now on counts. */
  public void restart() {
    offers.clear();
    damaged.clear();
    name = host.random().nextLong();
    since = host.clock().steadyMillis();
  }

  /** An offer that is older than the want may be too little, though its node has more by now. */
  public void restartUnlessFor(long want) {
    if (want != reason) {
      reason = want;
      restart();
    }
  }

  public void ask(List<String> nodes) {
    nodes.stream()
        .filter(node -> !node.equals(host.name()))
        .forEach(node -> new Note.Ask(name).send(host, node, part));
  }

  /** False if it answers an earlier question. */
  public boolean heard(String from, Note.Offer offer) {
    if (offer.name() == name) {
      offers.put(from, offer);
    }
    return offer.name() == name;
  }

  /** That counts for no verdict, since the damage may pass. */
  public void heard(String from, Note.Damaged note) {
    if (note.name() == name) {
      offers.remove(from);
      damaged.add(from);
    }
  }

  /** Whether each has made an offer, or said that its copy is damaged. */
  public boolean haveReplied(List<String> nodes) {
    return hasHeard(nodes.stream().filter(node -> !damaged.contains(node)).toList());
  }

  public Map<String, Note.Offer> offers() {
    return offers;
  }

  public long millis() {
    return host.clock().steadyMillis() - since;
  }

  public boolean hasHeard(List<String> nodes) {
    return nodes.stream().allMatch(node -> node.equals(host.name()) || offers.containsKey(node));
  }

  /** A node with a newer catalog may know of tally nodes that have not been asked. */
  public Verdict verdict(Fleet fleet) {
    if (hasHeard(fleet.tallies())
        && offers.values().stream().allMatch(offer -> offer.version() <= fleet.version())) {
      return Verdict.NOBODY_HAS_IT;
    }
    return millis() > PATIENCE_MILLIS ? Verdict.TIMED_OUT : Verdict.OPEN;
  }
}
