package dev.tallymark.depot.pair;

import dev.tallymark.depot.OfficeRestart;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.parse.OutsideRelations;
import dev.tallymark.node.Permit;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.link.LostLog;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.SeenPoints;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Reply;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Lets an office whose log is lost go on, by the operator's word. A member asks every tally node
 * how much of the log it has seen, has the catalog bar the reads of that past, and makes its own
 * copy an {@link OfficeRestart}. From there on that is a restored log like any other. See
 * journal/a-lost-office-is-a-purge-that-keeps-nothing.md.
 */
final class LostOffice {
  /** A reference that is closed further than this beyond the depots was closed ahead by hand. */
  private static final long NEAR_MILLIS = Duration.ofDays(1).toMillis();

  /** How often it greets the twins, whose replies only refine what the tally nodes say. */
  private static final int GREETINGS = 10;

  private final Self self;
  private final Runnable endSession;
  private final Map<String, SeenPoints> replies = new HashMap<>();

  /** The furthest that any twin has come, as they say when greeted or their nodes remember. */
  private Reach twins = Reach.START;

  /** The programs whose answers may rest on a close that the new log would take back. */
  private List<String> inTheWay = List.of();

  /** Names the question to the tally nodes, while one is asked. */
  private long round = SeenPoints.UNASKED;

  private boolean catalogIsFresh;
  private boolean awaitsCatalog;
  private int greetings;

  LostOffice(Self self, Runnable endSession) {
    this.self = self;
    this.endSession = endSession;
  }

  /** What health says to do, after "or". */
  String remedy() {
    if (!inTheWay.isEmpty()) {
      return "delete the programs %s, since the loss is accepted: they read a reference that was closed far ahead of the depots, and could get second answers. If it is the depots that are behind, let them close instead"
          .formatted(inTheWay);
    }
    return round == SeenPoints.UNASKED
        ? "run `tallymark %s %s` on this machine %s"
            .formatted(Permit.COMMAND, self.name(), Permit.GIVES_UP_REFERENCES)
        : "wait, since the loss is accepted: the office begins anew once the catalog and the tally nodes %s have replied"
            .formatted(unheard());
  }

  void receive(String from, SeenPoints seen) {
    if (round != SeenPoints.UNASKED && seen.round() == round) {
      replies.put(from, seen);
      noteReach(seen.sealed());
    }
  }

  void receive(String from, Route route, Reply fromTwin) {
    if (round != SeenPoints.UNASKED && fromTwin instanceof Reply.Ack ack) {
      // It says what it has only once its flow from the lost log has ended.
      RestoreCheck.endFlow(self, from, route, ack);
    } else if (self.site().isOffice() && fromTwin instanceof Reply.Open open) {
      Order order = Order.decode(open.have());
      Stream.concat(order.have().reaches(), order.rows().have().reaches()).forEach(this::noteReach);
    }
  }

  private void noteReach(Reach reach) {
    twins = reach.isAfter(twins) ? reach : twins;
  }

  /** The pair has a log again, so the operator's word must not lie there for the next loss. */
  void forget() {
    round = SeenPoints.UNASKED;
    replies.clear();
    twins = Reach.START;
    greetings = 0;
    inTheWay = List.of();
    catalogIsFresh = false;
    if (self.site().isOffice() && self.host.disk().permit() == Permit.REFERENCES_LOST) {
      self.host.disk().usePermit();
    }
  }

  /** To be called often, while this is a member and neither member's copy will do. */
  void tick() {
    if (!self.site().isOffice() || self.site().log().isEmpty() || awaitsCatalog) {
      return;
    }
    if (self.host.disk().permit() != Permit.REFERENCES_LOST) {
      return;
    }
    if (round == SeenPoints.UNASKED) {
      round = Self.freshName(self.host);
    }
    if (!catalogIsFresh) {
      awaitsCatalog = true;
      self.catalog.refresh(
          fresh -> {
            awaitsCatalog = false;
            catalogIsFresh = fresh && round != SeenPoints.UNASKED;
          });
      return;
    }
    List<String> unheard = unheard();
    byte[] question = SeenPoints.question(round).encode();
    unheard.forEach(node -> self.host.network().send(node, Topic.SEEN, question));
    RestoreCheck.greetTwins(self);
    if (unheard.isEmpty() && ++greetings > GREETINGS) {
      goOn(self.catalog.current());
    }
  }

  private List<String> unheard() {
    return self.catalog.current().tallies().stream()
        .filter(node -> !replies.containsKey(node))
        .toList();
  }

  /**
   * All references begin anew at one time. A calendar that was closed a year ahead must not bar the
   * readers of the others for that year, so it is opened again from the present.
   */
  private long lastClose() {
    long furthest = furthestClose();
    long present = replies.values().stream().mapToLong(SeenPoints::present).max().orElseThrow();
    long near = present == Time.NEVER ? present : Saturating.add(present, NEAR_MILLIS);
    if (furthest <= near || (present == Time.NEVER && furthest != Time.FOR_EVER)) {
      return furthest;
    }
    return twins.marks().stream()
        .map(Mark::through)
        .filter(close -> close <= near && close >= Saturating.subtract(present, NEAR_MILLIS))
        .max(Long::compare)
        .orElse(present);
  }

  private long furthestClose() {
    return replies.values().stream().mapToLong(SeenPoints::horizon).max().orElseThrow();
  }

  /** A node may know of more of the log than of its seals, as it does after an upgrade. */
  private boolean twinsHaveTheLastClose() {
    return replies.values().stream()
            .allMatch(it -> it.of(self.depot).position() <= twins.position())
        && twins.marks().stream().anyMatch(mark -> mark.through() == furthestClose());
  }

  /** If no twin says which reference was closed furthest, it may be any. */
  private List<String> readersOfClosesAfter(long time, Fleet fleet) {
    long furthest = furthestClose();
    if (furthest <= time) {
      return List.of();
    }
    boolean isKnown = twinsHaveTheLastClose();
    Schema schema = self.log.streams().known().newest();
    return fleet
        .runs()
        .filter(run -> !QuestionName.isQuestion(run.name()))
        .filter(
            run ->
                OutsideRelations.of(new LinkedText(run.source())).stream()
                    .map(schema::streamNumber)
                    .filter(stream -> stream >= 0 && schema.isReference(stream))
                    .anyMatch(stream -> !isKnown || twins.mark(stream).through() > time))
        .map(Deployment::name)
        .distinct()
        .toList();
  }

  private void goOn(Fleet fleet) {
    long seen = self.log.length();
    for (SeenPoints reply : replies.values()) {
      seen = Math.max(seen, reply.of(self.depot).position());
    }
    seen = Math.max(seen, self.oldCopies.required().map(LogPoint::position).orElse(0L));
    boolean isKnown =
        twinsHaveTheLastClose() && LostLog.eraOf(twins.position()) == LostLog.eraOf(seen);
    var restart =
        new OfficeRestart(
            self.site().log().orElseThrow(),
            seen,
            lastClose(),
            isKnown ? twins.marks() : List.of());
    inTheWay = readersOfClosesAfter(restart.closed(), fleet);
    if (!inTheWay.isEmpty()) {
      // The depots may close meanwhile, so it asks again.
      replies.clear();
      greetings = 0;
      return;
    }
    if (fleet.retention().purgedThrough() < restart.lostThrough()) {
      awaitsCatalog = true;
      self.catalog.propose(
          new Change.LoseReferences(restart.lostThrough()), _ -> awaitsCatalog = false);
      return;
    }
    endSession.run();
    self.belongTo(restart.name(), true);
    // If it stops between the writes, what it has written does not pass for a whole log.
    self.save(self.standing().unsynced());
    restart.writeInto(self.log, self.site().status().clock());
    self.markRestored(true);
    self.save(self.standing().syncedIn(SiteBackup.WEAKEST_TERM, Ancestry.NONE));
    self.warn("has given up the references' rows, and closes none before it has a snapshot");
    forget();
  }
}
