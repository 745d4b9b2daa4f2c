package dev.tallymark.tally.twin;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.LineLimits;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Inlink;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Forward;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of one depot's pass for some programs or arrangements. What its seals claim
 * takes effect only once all that came before them has been handed out (I3).
 */
final class BackfillFlow implements Inlink.Receiver, OldestFirst.Flow {
  /** The {@link BackfillCohort} or {@link RowPass}, whose members the flow is for. */
  interface Owner {
    /** By member. */
    Coverage coverage(String depot);

    Order order(String depot, ProgramSet members);

    /** The other flows wait this long for one that sends nothing. */
    default long stallMillis() {
      return FlowQueue.PATIENCE_MILLIS;
    }

    void take(BackfillFlow flow, byte[] body);

    void publish(String depot, ProgramSet members, Coverage claimed);

    /** Runs the task once all that has been taken so far has been handed out. */
    void afterTaken(Runnable task);

    /** The flow has progress to publish. */
    void moved(BackfillFlow flow);
  }

  private final Clock clock;
  private final Frontier frontier;
  private final Owner owner;
  private final String depot;

  private final FlowQueue queue;
  private final Inlink link;
  private ProgramSet members;
  private @Nullable Coverage unpublished;
  private long horizon;
  private Reach reach;
  private long heardAt;
  private boolean isAnswered;
  private boolean ended;

  BackfillFlow(
      Host host, Route route, Frontier frontier, Owner owner, String depot, ProgramSet programs) {
    clock = host.clock();
    this.frontier = frontier;
    this.owner = owner;
    this.depot = depot;
    members = programs;
    heardAt = clock.steadyMillis();
    queue = new FlowQueue(heardAt, owner.stallMillis());
    Coverage.Cursor coverage = owner.coverage(depot).cursor();
    horizon = programs.stream().mapToLong(id -> coverage.of(id).horizon()).min().orElseThrow();
    Coverage.Cursor again = owner.coverage(depot).cursor();
    reach =
        programs.stream()
            .map(again::of)
            .min(Comparator.comparingLong(Reach::position))
            .orElseThrow();
    link = new Inlink(host, route, this);
  }

  /** The part of the log that the twin has taken from it. */
  Reach reach() {
    return reach;
  }

  String depot() {
    return depot;
  }

  /** The programs that it was opened for, and that are still in the cohort. */
  ProgramSet members() {
    return members;
  }

  void retain(ProgramSet cohort) {
    members = members.intersection(cohort);
  }

  void receive(String from, Forward message) {
    if (FlowQueue.isOrdered(message)) {
      if (!queue.add(from, (Forward.InFlow) message, clock.steadyMillis())) {
        link.busy(from, (Forward.InFlow) message);
      }
    } else {
      link.receive(from, message);
    }
    // A depot that refuses the order goes on greeting. The live flow will be told why.
    if (!(message instanceof Forward.Hello) || link.isOpen() || !isAnswered) {
      heardAt = clock.steadyMillis();
    }
    isAnswered = true;
  }

  void takeNext() {
    FlowQueue.Message message = queue.remove(clock.steadyMillis());
    link.receive(message.from(), message.body());
  }

  /** Tells the frontier how far its members have come. */
  void publish() {
    if (unpublished instanceof Coverage claimed) {
      unpublished = null;
      owner.publish(depot, members, claimed);
    }
  }

  /** Whether the pass has reached the end of the log, or the depot has stopped serving it. */
  boolean isOver() {
    return ended || isGivenUp();
  }

  /**
   * A depot greets for as long as it serves a pass, however full its line is. Until it has answered
   * the order, only its silence on the live flow shows that it will not.
   */
  boolean isGivenUp() {
    return !ended
        && queue.isEmpty()
        && clock.steadyMillis() - heardAt > LineLimits.USUAL.passSilenceMillis()
        && (isAnswered || frontier.isSilent(depot));
  }

  long factsLeft() {
    Coverage coverage = owner.coverage(depot);
    return members.isEmpty()
        ? 0
        : coverage.usual().closedFacts() - coverage.of(members.id(0)).closedFacts();
  }

  void stop() {
    link.stop();
  }

  @Override
  public FlowQueue queue() {
    return queue;
  }

  @Override
  public long horizon() {
    return horizon;
  }

  @Override
  public byte[] have() {
    return owner.order(depot, members).encode();
  }

  @Override
  public List<String> speakers() {
    return frontier.speakers(depot);
  }

  @Override
  public void followsFrom(byte[] logEnd) {
    frontier.followsFrom(depot, logEnd);
  }

  @Override
  public boolean take(byte[] body) {
    owner.take(this, body);
    return true;
  }

  @Override
  public void sealed(byte[] bytes) {
    DepotClaim claim = frontier.decode(bytes);
    horizon = claim.current() ? Time.FOR_EVER : claim.coverage().usual().horizon();
    reach = claim.coverage().usual();
    owner.afterTaken(() -> apply(claim));
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  private void apply(DepotClaim claim) {
    unpublished = claim.coverage();
    ended |= claim.current();
    owner.moved(this);
  }
}
