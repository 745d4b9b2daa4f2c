package dev.tallymark.catalog;

import dev.tallymark.node.Host;
import dev.tallymark.node.Permit;
import dev.tallymark.node.fleet.PlanBodies;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a voter does at every start, because it cannot tell whether its disk is old: it joins its
 * image with that of every other voter. Each vote and acknowledgement that it may have forgotten
 * went to one of them, who holds the term and the entries that it was about. So the result keeps
 * all its promises, and is no shorter than the leader believes.
 *
 * <p>If no voter has a log, they begin one only with a {@link Permit}.
 */
final class Rejoin {
  private static final Logger LOG = LoggerFactory.getLogger(Rejoin.class);

  private static final long PERMIT_POLL_MILLIS = 500;

  private static final long TERMS_A_LEAP = 1 << 20;
  private static final long OVERDUE_MILLIS = 90_000;
  private static final long FIRST_RETRY_MILLIS = 100;
  private static final long MAX_RETRY_MILLIS = 800;

  private final Host host;
  private final long startedAt;
  private final Wire wire;
  private final Turns turns;
  private final Store store;
  private final Copy copy;
  private final Survey survey;
  private final Consumer<Image> done;

  private final SortedSet<String> unheard = new TreeSet<>();

  /** What each other voter last said that it has. */
  private final Map<String, Permit> permits = new TreeMap<>();

  /** The voters, this one too, whose disks may have gone back in time. */
  private final Set<String> doubtful = new HashSet<>();

  /** The voters whose answers wait for a sync. */
  private final Set<String> telling = new HashSet<>();

  /** The end of its log. */
  private Image.Entry last;

  private boolean anotherHasStarted;
  private boolean anotherRuns;
  private boolean awaitsPermit;
  private Optional<String> trouble = Optional.empty();
  private boolean running;
  private boolean followsALoss;

  Rejoin(
      Host host,
      Wire wire,
      Turns turns,
      Store store,
      Copy copy,
      Survey survey,
      Consumer<Image> done) {
    this.host = host;
    startedAt = host.clock().steadyMillis();
    this.wire = wire;
    this.turns = turns;
    this.store = store;
    this.copy = copy;
    this.survey = survey;
    this.done = done;
    last = store.load().last();

    unheard.addAll(Catalogs.voters(copy.genesis()));
    unheard.remove(host.name());
    if (!host.disk().isKnownToBeCurrent()) {
      doubtful.add(host.name());
    }
    if (unheard.isEmpty()) {
      host.clock().after(0, this::allHeard);
    }
    askUntilHeard(FIRST_RETRY_MILLIS);
  }

  /** Another voter has started. It is answered even if this one is still rejoining too. */
  void asked(String from, In in) {
    boolean first = in.flag();
    Image.Entry theirLast = Image.Entry.read(in);
    long theirVersion = in.natural();
    if (!wire.isSending(from, Wire.Kind.TELL) && telling.add(from)) {
      tell(from, theirLast, theirVersion);
    }
    if (first && unheard.contains(from)) {
      ask(from, false);
    }
  }

  private void tell(String to, Image.Entry theirLast, long theirVersion) {
    boolean runs = running;
    Image image = store.load().neededAfter(theirLast);
    Delta news = copy.version() > theirVersion ? copy.whole() : copy.since(theirVersion);
    Permit permit = host.disk().permit();
    boolean isDoubtful = runs ? !host.disk().isKnownToBeCurrent() : doubtful.contains(host.name());
    // Addressed now: a later start of the asker must not take this for its own answer.
    Runnable send =
        wire.prepare(
            to,
            Wire.Kind.TELL,
            Wire.Kind.TELL,
            out -> {
              image.write(out.flag(runs));
              news.write(out);
              permit.write(out);
              out.flag(isDoubtful);
            });
    turns.take(
        () ->
            turns.whenDurable(
                () -> {
                  telling.remove(to);
                  send.run();
                }));
  }

  void told(String from, In in) {
    if (!unheard.contains(from) && !awaitsPermit) {
      return;
    }
    boolean runs = in.flag();
    anotherRuns |= runs;
    anotherHasStarted |= !runs;
    Image joined = store.load().join(Image.read(in));
    copy.learn(Delta.read(in));
    permits.put(from, Permit.read(in));
    // Formats 8 do not say.
    if (!in.hasMore() || in.flag()) {
      doubtful.add(from);
    }
    turns.take(() -> store.replace(joined));
    last = joined.last();
    unheard.remove(from);
    if (unheard.isEmpty()) {
      allHeard();
    }
  }

  /** Present while only the operator can let it go on, or if it has waited long. */
  Optional<String> trouble() {
    if (trouble.isPresent()
        || running
        || host.clock().steadyMillis() - startedAt < OVERDUE_MILLIS) {
      return trouble;
    }
    return Optional.of(
        "it has not voted in the catalog since it started, because it waits for "
            + (unheard.isEmpty()
                ? "the other nodes' copies of it"
                : String.join(" and ", unheard)));
  }

  private void allHeard() {
    Image image = store.load();
    if (!mayGoOnFrom(image)) {
      awaitPermit();
      return;
    }
    awaitsPermit = false;
    trouble = Optional.empty();
    Runnable finish =
        () -> {
          if (!mayGoOnFrom(image)) {
            awaitPermit(); // the survey has found a copy, so this fleet is not new
            return;
          }
          running = true;
          followsALoss =
              image.last().index() == 0
                  && (host.disk().permit() == Permit.LOSS_ACCEPTED
                      || permits.containsValue(Permit.LOSS_ACCEPTED));
          done.accept(image.last().index() == 0 ? startedAnew(image) : image);
        };
    // Two old disks are a majority, and a third voter that stayed up may have been cut off.
    boolean alone = Catalogs.voters(copy.genesis()).size() == 1;
    if (alone || anotherHasStarted) {
      PlanBodies logged = LedgerMachine.plansIn(image, copy, host.random());
      survey.run(image.last().index() == 0 || alone, logged, finish);
    } else {
      finish.run();
    }
  }

  private boolean mayGoOnFrom(Image image) {
    if (image.last().index() > 0 || anotherRuns) {
      return true;
    }
    Permit own = host.disk().permit();
    boolean foundsAgain = own == Permit.FOUNDING && copy.version() > 0;
    return Permit.allowsBeginning(foundsAgain ? Permit.NONE : own, permits.values());
  }

  /** Whether the voters began a log anew, by the operator's word that the old one is lost. */
  boolean followsALoss() {
    return followsALoss;
  }

  /** Each change was on most disks, so none can be lost unless most have gone back. */
  boolean hasDoubtfulDisks() {
    return last.index() > 0 && 2 * doubtful.size() > Catalogs.voters(copy.genesis()).size();
  }

  private void awaitPermit() {
    if (!awaitsPermit) {
      awaitsPermit = true;
      pollForPermit();
    }
  }

  /** The permit may be given to any voter, and any of them may get its disk back. */
  private void pollForPermit() {
    permits.keySet().forEach(voter -> ask(voter, false));
    host.clock()
        .after(
            PERMIT_POLL_MILLIS,
            () -> {
              if (awaitsPermit) {
                allHeard();
              }
              if (awaitsPermit) {
                sayThatItWaits();
                pollForPermit();
              }
            });
  }

  private void sayThatItWaits() {
    if (trouble.isEmpty()) {
      trouble =
          Optional.of(
              "every voter of the catalog has lost its disk; bring one back, restore the catalog's backup, or run `tallymark %s %s` on this machine. If the fleet is new, run `tallymark up --found` on each voter's machine instead"
                  .formatted(Permit.COMMAND, host.name()));
      LOG.warn("{} will not vote: {}", host.name(), trouble.get());
    }
  }

  /**
   * A log that follows the loss of all disks outranks the old one, which a backup may bring back.
   */
  private Image startedAnew(Image blank) {
    long leaps = copy.version() == 0 ? 0 : copy.version() / Ledger.LEAP + 1;
    return new Image(
        Math.max(blank.term(), Math.toIntExact(leaps * TERMS_A_LEAP)),
        blank.snapshot(),
        blank.entries());
  }

  private void askUntilHeard(long wait) {
    if (!unheard.isEmpty()) {
      unheard.forEach(voter -> ask(voter, wait == FIRST_RETRY_MILLIS));
      host.clock().after(wait, () -> askUntilHeard(Math.min(2 * wait, MAX_RETRY_MILLIS)));
    }
  }

  private void ask(String voter, boolean first) {
    Out out = new Out().flag(first);
    new Image.Entry(last.index(), last.term(), new byte[0]).write(out);
    wire.send(voter, Wire.Kind.ASK, out.natural(copy.version()).toBytes());
  }
}
