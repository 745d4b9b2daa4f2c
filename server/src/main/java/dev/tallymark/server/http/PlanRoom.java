package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.StoredPlan;
import dev.tallymark.tally.Tally;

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

  private PlanRoom() {}

  /** Refuses an analyst's call unless there is room for one more plan. */
  static void require(Session<Tally> session, StoredPlan plan) {
    if (session.exchange().bearer().isAdmin()) {
      return;
    }
    Fleet fleet = session.ask(machines -> machines.catalog().current());
    if (!fits(fleet, session.exchange().bearer().name(), plan, Runtime.getRuntime().maxMemory())) {
      throw new Problem(
          409,
          "There is no room for this program's plan on the tally nodes' heap. Delete some programs first.");
    }
  }

  /** Questions have room of their own, so that deployed programs never keep one out. */
  static boolean fitsAsQuestion(Fleet fleet, String author, StoredPlan plan, long heapBytes) {
    long own = 0;
    long all = 0;
    for (Deployment question : QuestionName.among(fleet)) {
      long bytes = question.options().plan().map(StoredPlan::unpackedBytes).orElse(0);
      all += bytes;
      own += question.author().equals(author) ? bytes : 0;
    }
    return all == 0
        || (HEAP_BYTES_A_BYTE * (own + plan.unpackedBytes()) <= heapBytes / PARTS_FOR_ONE_ASKER
            && HEAP_BYTES_A_BYTE * (all + plan.unpackedBytes()) <= heapBytes / PARTS_FOR_QUESTIONS);
  }

  static boolean fits(Fleet fleet, String author, StoredPlan plan, long heapBytes) {
    long own = plan.unpackedBytes();
    long all = own;
    for (Deployment run : fleet.runs().toList()) {
      long bytes = run.options().plan().map(StoredPlan::unpackedBytes).orElse(0);
      all += bytes;
      own += run.author().equals(author) ? bytes : 0;
    }
    return HEAP_BYTES_A_BYTE * own <= heapBytes / PARTS_FOR_ONE_AUTHOR
        && HEAP_BYTES_A_BYTE * all <= heapBytes / PARTS_FOR_ALL;
  }
}
