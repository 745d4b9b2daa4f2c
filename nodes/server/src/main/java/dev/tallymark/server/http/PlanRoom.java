package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.ProgramTotal;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.StoredPlan;
import dev.tallymark.tally.Tally;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * A tally node keeps every plan on its heap, outside the programs' quota, and loads them all again
 * when it starts. The catalog counts plans compressed, which may be a sixtieth of that.
 */
final class PlanRoom {
  /** Decoded plans were measured at two to three times their encoded length. */
  private static final int HEAP_BYTES_A_BYTE = 3;

  private static final int PARTS_FOR_ONE_AUTHOR = 8;
  private static final int PARTS_FOR_ALL = 6;

  private static final int PARTS_FOR_ONE_ASKER = 16;
  private static final int PARTS_FOR_QUESTIONS = 12;

  private static final ProgramTotal PLAN_BYTES =
      new ProgramTotal(program -> program.runs().mapToLong(PlanRoom::bytesOf).sum());

  /** A plan that this node has accepted, and that the catalog may not have yet. */
  private record Pending(String author, long bytes) {}

  private final long heapBytes;

  /** By the call that brings it. */
  private final Map<Object, Pending> pending = new HashMap<>();

  /** For either programs or questions, on the node's first thread. */
  PlanRoom(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  /** Refuses an analyst's call unless there is room for one more plan, which it then holds. */
  void require(Session<Tally> session, StoredPlan plan) {
    Exchange exchange = session.exchange();
    if (exchange.bearer().isAdmin()) {
      return;
    }
    Fleet fleet = session.ask(machines -> machines.catalog().current());
    if (!fits(fleet, exchange.bearer().name(), plan, heapBytes)) {
      throw new Problem(
          409,
          "There is no room for this program's plan on the tally nodes' heap. Delete some programs first.");
    }
    if (!holdForProgram(exchange, fleet, exchange.bearer().name(), plan)) {
      throw new Problem(
          429, "The deploys under way leave no room for this one's plan. Try again shortly.");
    }
    exchange.whenFinished(() -> release(exchange));
  }

  boolean holdForProgram(Object call, Fleet fleet, String author, StoredPlan plan) {
    return hold(call, fleet, author, plan, roomAsProgram(fleet, author, heapBytes));
  }

  boolean holdForQuestion(Object call, Fleet fleet, String author, StoredPlan plan) {
    return fitsAsQuestion(fleet, author, plan, heapBytes)
        && hold(call, fleet, author, plan, roomAsQuestion(fleet, author, heapBytes));
  }

  void release(Object call) {
    pending.remove(call);
  }

  /**
   * The other tally nodes accept plans meanwhile, so each may promise only its part of the room
   * that is left. One plan may have more.
   */
  private boolean hold(Object call, Fleet fleet, String author, StoredPlan plan, Room left) {
    release(call);
    long own = plan.unpackedBytes();
    long all = own;
    for (Pending other : pending.values()) {
      all += other.bytes;
      own += other.author.equals(author) ? other.bytes : 0;
    }
    int nodes = fleet.tallies().size();
    if (!pending.isEmpty()
        && (all * nodes > left.all || (own > plan.unpackedBytes() && own * nodes > left.own))) {
      return false;
    }
    pending.put(call, new Pending(author, plan.unpackedBytes()));
    return true;
  }

  /** Questions have room of their own, so that deployed programs never keep one out. */
  static boolean fitsAsQuestion(Fleet fleet, String author, StoredPlan plan, long heapBytes) {
    return QuestionName.among(fleet).isEmpty()
        || roomAsQuestion(fleet, author, heapBytes).takes(plan);
  }

  static boolean fits(Fleet fleet, String author, StoredPlan plan, long heapBytes) {
    return roomAsProgram(fleet, author, heapBytes).takes(plan);
  }

  private static Room roomAsQuestion(Fleet fleet, String author, long heapBytes) {
    return Room.of(heapBytes, PARTS_FOR_ONE_ASKER, PARTS_FOR_QUESTIONS)
        .less(QuestionName.among(fleet), author);
  }

  private static Room roomAsProgram(Fleet fleet, String author, long heapBytes) {
    Room whole = Room.of(heapBytes, PARTS_FOR_ONE_AUTHOR, PARTS_FOR_ALL);
    return new Room(
        whole.own - PLAN_BYTES.ofAuthor(fleet, author), whole.all - PLAN_BYTES.of(fleet));
  }

  private static long bytesOf(Deployment run) {
    return run.options().plan().map(StoredPlan::unpackedBytes).orElse(0);
  }

  /** In bytes of encoded plans, for one author and for all. */
  private record Room(long own, long all) {
    static Room of(long heapBytes, int partsForOne, int partsForAll) {
      return new Room(
          heapBytes / partsForOne / HEAP_BYTES_A_BYTE, heapBytes / partsForAll / HEAP_BYTES_A_BYTE);
    }

    Room less(Collection<Deployment> runs, String author) {
      long ownLeft = own;
      long allLeft = all;
      for (Deployment run : runs) {
        long bytes = bytesOf(run);
        allLeft -= bytes;
        ownLeft -= run.author().equals(author) ? bytes : 0;
      }
      return new Room(ownLeft, allLeft);
    }

    boolean takes(StoredPlan plan) {
      return plan.unpackedBytes() <= Math.min(own, all);
    }
  }
}
