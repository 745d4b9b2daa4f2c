package dev.tallymark.catalog;

import dev.tallymark.node.Host;
import dev.tallymark.node.Network;
import dev.tallymark.node.Pace;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Membership;
import dev.tallymark.node.fleet.Restrictions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The catalog as every node has it: a copy that takes news, and requests to the voters. */
final class Follower implements Catalog {
  private static final long FIRST_POLL_MILLIS = 250;
  private static final long IDLE_POLL_MILLIS = 10_000;
  private static final long RESEND_MILLIS = 200;

  /** Long enough to sit out an election. */
  private static final long READ_MILLIS = 2_000;

  private static final long CHANGE_MILLIS = 3_000;

  /** The most that slow replies add to those. */
  private static final long MAX_EXTRA_MILLIS = 120_000;

  /** A leader that says for longer that it is working on a request may have a disk that hangs. */
  private static final long MAX_WORKING_MILLIS = 30_000;

  private static final long SYNC_MILLIS = 1_000;
  private static final int MAX_PENDING = 10_000;

  /** A request must fit a message. The catalog has no room for a larger change anyway. */
  private static final int MAX_CHANGE_BYTES = Network.MAX_BODY_BYTES - (64 << 10);

  private record Asked(long at, Pace kind) {}

  private final Host host;
  private final CatalogTransport transport;
  private final Copy copy;
  private final Offers offers;
  private final List<String> tallies;
  private final List<String> voters;
  private final Map<Long, Consumer<Outcome>> pending = new HashMap<>();

  /** The requests that the leader has said it is working on, since their last attempt. */
  private final Set<Long> worked = new HashSet<>();

  /** When each request was made. It outlasts the wait, since a late reply shows a false alarm. */
  private final Map<Long, Asked> askedAt = new HashMap<>();

  // Timed apart, since a read needs no sync.
  private final Pace reads = new Pace();
  private final Pace changes = new Pace();
  private long repliedAt;

  /** By node: the reign that it last said had added it. */
  private final Map<String, Long> saidAddedIn = new HashMap<>();

  private Map<String, Bearer> tokens;
  private Restrictions restrictions;
  private Membership membership;
  private int likelyLeader;
  private int polled;
  private long expected;
  private boolean syncDue;
  private Supplier<Optional<String>> voterTrouble = Optional::empty;

  Follower(Host host, CatalogTransport transport, Copy copy, Offers offers) {
    this.transport = transport;
    this.offers = offers;
    this.host = host;
    this.copy = copy;
    tallies = copy.genesis().tallies().stream().filter(name -> !name.equals(host.name())).toList();
    voters = Catalogs.voters(copy.genesis());
    tokens = copy.fleet().tokens();
    restrictions = copy.fleet().revisions().restrictions();
    membership = copy.fleet().membership();
    copy.watch(this::changed);
    if (!tallies.isEmpty()) {
      // They may remember a newer version than this disk does.
      tallies.forEach(this::sayVersion);
      polled = host.random().nextInt(tallies.size());
      pollAfter(FIRST_POLL_MILLIS);
    }
  }

  @Override
  public Fleet current() {
    return copy.fleet();
  }

  @Override
  public void watch(Consumer<Fleet> watcher) {
    copy.watch(watcher);
  }

  @Override
  public void propose(Change change, Consumer<Outcome> done) {
    propose(change, Proposal.subject(change).isPresent(), done);
  }

  /**
   * For a change that was decided on this copy. It is void if its subject has been undone since.
   */
  void proposeOnThisVersion(Change change, Consumer<Outcome> done) {
    propose(change, false, done);
  }

  private void propose(Change change, boolean readsFirst, Consumer<Outcome> done) {
    if (Forms.bytes(change, Forms::writeChange).length > MAX_CHANGE_BYTES) {
      host.clock().after(0, () -> done.accept(Outcome.REFUSED));
      return;
    }
    long versionAtCall = copy.version();
    long calledAt = host.clock().steadyMillis();
    Runnable submit =
        () -> {
          // After a pause the caller may have given up, had it done elsewhere, and undone it.
          boolean overdue = host.clock().steadyMillis() - calledAt > CHANGE_MILLIS + extraMillis();
          long basis = overdue ? versionAtCall : copy.version();
          ask(
              Optional.of(new Proposal(host.random().nextLong(), basis, change)),
              CHANGE_MILLIS,
              done);
        };
    if (!readsFirst) {
      submit.run();
      return;
    }
    // It is void if its subject was undone after its basis, so the basis had better be fresh.
    ask(
        Optional.empty(),
        CHANGE_MILLIS,
        read -> {
          if (read == Outcome.UNKNOWN) {
            done.accept(read);
          } else {
            submit.run();
          }
        });
  }

  @Override
  public void refresh(Consumer<Boolean> done) {
    ask(Optional.empty(), READ_MILLIS, outcome -> done.accept(outcome != Outcome.UNKNOWN));
  }

  @Override
  public void expect(long version) {
    if (version > Math.max(expected, copy.version())) {
      expected = version;
      askForNews(version, 0);
    }
  }

  /** Asks the announcers in the order of their turns. */
  private void askForNews(long version, int turn) {
    if (version == expected && version > copy.version() && turn < tallies.size()) {
      send(
          tallies.get(Math.floorMod((long) host.name().hashCode() + turn, tallies.size())),
          new Message.Notice(version));
      host.clock().after(RESEND_MILLIS, () -> askForNews(version, turn + 1));
    }
  }

  @Override
  public Optional<String> trouble() {
    return voterTrouble.get().or(copy::trouble);
  }

  void reportTroubleOfVoter(Supplier<Optional<String>> trouble) {
    voterTrouble = trouble;
  }

  @Override
  public boolean sharesHistoryWith(String node) {
    Membership known = copy.fleet().membership();
    return known.reignThatAdded(node) == 0
        || node.equals(host.name())
        || (saidAddedIn.get(node) instanceof Long reign && !known.wasAddedAgain(node, reign));
  }

  void heard(String from, Message.Have have) {
    saidAddedIn.put(from, have.addedIn());
  }

  /** A depot's node has a copy too, but is not believed unasked. */
  void receiveFromTally(String from, Message message) {
    if (copy.fleet().tallies().contains(from)) {
      receive(from, message);
    }
  }

  void receive(String from, Message message) {
    switch (message) {
      case Message.Notice(long version) -> say(from, copy.have(version));
      case Message.News(Delta delta) -> {
        copy.learn(delta);
        say(from, copy.have(delta.to()).asReceipt());
      }
      case Message.Working(long id) -> {
        if (pending.containsKey(id)) {
          worked.add(id);
        }
      }
      case Message.Pull pull ->
          transport.send(
              from, Topic.CATALOG, Message.News.class, () -> offers.answer(pull).encode());
      case Message.Reply(long id, Outcome outcome, Delta delta) -> {
        copy.learn(delta);
        if (askedAt.remove(id) instanceof Asked asked) {
          repliedAt = host.clock().steadyMillis();
          asked.kind.note(asked.at, repliedAt);
        }
        if (pending.containsKey(id) && copy.version() >= delta.to()) {
          likelyLeader = Math.max(0, voters.indexOf(from));
          finish(id, outcome);
        }
      }
      case Message.Have _,
          Message.Request _,
          Message.Offer _,
          Message.PullPage _,
          Message.Page _ -> {}
    }
  }

  private void ask(Optional<Proposal> proposal, long patience, Consumer<Outcome> done) {
    if (pending.size() >= MAX_PENDING) {
      host.clock().after(0, () -> done.accept(Outcome.UNKNOWN));
      return;
    }
    long id = host.random().nextLong();
    pending.put(id, done);
    askedAt.put(id, new Asked(host.clock().steadyMillis(), proposal.isEmpty() ? reads : changes));
    attempt(id, proposal, likelyLeader, (patience + extraMillis()) / RESEND_MILLIS);
  }

  /** Voters that have been answering slowly of late are waited for. */
  private long extraMillis() {
    long usual = Math.max(reads.usualMillis(), changes.usualMillis());
    boolean isSlow =
        usual > READ_MILLIS / 2 && host.clock().steadyMillis() - repliedAt < 10 * usual;
    return isSlow ? Math.min(2 * usual, MAX_EXTRA_MILLIS) : 0;
  }

  /** Counts attempts instead of time, so that a pause of this node does not use them up. */
  private void attempt(long id, Optional<Proposal> proposal, int voter, long tries) {
    boolean waitsOn =
        worked.remove(id)
            && askedAt.get(id) instanceof Asked asked
            && host.clock().steadyMillis() - asked.at < MAX_WORKING_MILLIS;
    long left = waitsOn ? Math.max(tries, READ_MILLIS / RESEND_MILLIS) : tries;
    if (left == 0) {
      if (askedAt.containsKey(id)) {
        host.clock().after(MAX_EXTRA_MILLIS, () -> askedAt.remove(id));
      }
      finish(id, Outcome.UNKNOWN);
    } else if (pending.containsKey(id)) {
      transport.send(
          voters.get(voter % voters.size()),
          Topic.CATALOG,
          id,
          new Message.Request(host.name(), id, copy.version(), proposal)::encode);
      host.clock().after(RESEND_MILLIS, () -> attempt(id, proposal, voter + 1, left - 1));
    }
  }

  private void finish(long id, Outcome outcome) {
    worked.remove(id);
    Consumer<Outcome> done = pending.remove(id);
    if (done != null) {
      done.accept(outcome);
    }
  }

  /**
   * News is repeated until it is acknowledged. This only corrects what a sender wrongly believes.
   */
  private void pollAfter(long millis) {
    host.clock()
        .after(
            millis,
            () -> {
              polled = (polled + 1) % tallies.size();
              sayVersion(tallies.get(polled));
              pollAfter(Math.min(2 * millis, IDLE_POLL_MILLIS));
            });
  }

  /** A revocation or a restriction is synced at once, so that a crash does not undo it. */
  private void changed(Fleet fleet) {
    if ((fleet.tokens() != tokens && !fleet.tokens().keySet().containsAll(tokens.keySet()))
        || fleet.revisions().restrictions().mayBeStricterThan(restrictions)
        || !fleet.membership().equals(membership)) {
      host.disk().sync(() -> {});
    }
    tokens = fleet.tokens();
    restrictions = fleet.revisions().restrictions();
    membership = fleet.membership();
    syncSoon();
  }

  /** The copy is the catalog's last resort, but not worth a sync for each change in a burst. */
  private void syncSoon() {
    if (!syncDue) {
      syncDue = true;
      host.clock()
          .after(
              SYNC_MILLIS,
              () -> {
                syncDue = false;
                host.disk().sync(() -> {});
              });
    }
  }

  private void sayVersion(String to) {
    say(to, copy.have());
  }

  private void say(String to, Message.Have have) {
    if (!copy.fleet().membership().removed().contains(to)) {
      send(to, have);
    }
  }

  private void send(String to, Message message) {
    host.network().send(to, Topic.CATALOG, message.encode());
  }
}
