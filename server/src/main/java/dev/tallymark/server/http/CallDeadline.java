package dev.tallymark.server.http;

import dev.tallymark.node.fleet.AnswerFence;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.StaticTable;
import java.util.List;
import java.util.Optional;

/**
 * When a caller gives a try up. After that it may have the change made at another node, and go on
 * to a later one, which this try must not undo. The time is by this node's own clock, which the
 * caller has read from its health.
 */
record CallDeadline(long millis) {
  static final String TIME_HEADER = "Tallymark-Time";

  private static final String HEADER = "Tallymark-Deadline";

  static Optional<CallDeadline> of(Exchange exchange) {
    return exchange
        .header(HEADER)
        .map(
            text -> {
              if (!text.matches("\\d{1,18}")) {
                throw new Problem(400, "`" + HEADER + "` must be milliseconds since 1970.");
              }
              return new CallDeadline(Long.parseLong(text));
            });
  }

  boolean hasPassed() {
    return System.currentTimeMillis() >= millis;
  }

  void require() {
    if (hasPassed()) {
      throw Problem.cutShort("the time in `" + HEADER + "` has passed");
    }
  }

  /**
   * Whether this is a step of a replacement whose programs or table have had another version since.
   * A replacement may be slow, and so goes on past the deadline while they have not.
   */
  static boolean isSuperseded(Change change, Fleet then, Fleet now) {
    return switch (change) {
      case Change.FenceAnswers fence -> differ(fence.relation(), fence.origins(), then, now);
      case Change.ScheduleRuns runs when runs.fence().orElse(null) instanceof AnswerFence fence ->
          differ(fence.relation(), fence.origins(), then, now);
      default -> false;
    };
  }

  private static boolean differ(String relation, List<Long> origins, Fleet then, Fleet now) {
    return relation.isEmpty()
        ? !versions(then, origins).equals(versions(now, origins))
        : !tables(then, relation).equals(tables(now, relation));
  }

  private static List<Integer> versions(Fleet fleet, List<Long> origins) {
    return fleet.programs().values().stream()
        .filter(program -> origins.contains(program.origin()))
        .map(program -> program.tenure().version())
        .toList();
  }

  private static List<Integer> tables(Fleet fleet, String relation) {
    return fleet.revisions().tablesOf(relation).stream().map(StaticTable::version).toList();
  }
}
