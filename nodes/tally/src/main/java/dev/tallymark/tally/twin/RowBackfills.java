package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.seal.flow.Forward;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Fetches the past of the arrangements that the live flows have left behind. Those that are about
 * as far behind as each other share a {@link RowPass}.
 */
final class RowBackfills {
  /** They share a pass if one has at most this many times as far to go as the other. */
  private static final long LONGEST_DETOUR = 8;

  /** A depot holds the rows of a whole entry for each member at once. */
  private static final int MOST_MEMBERS = 16;

  private static final long LOOK_MILLIS = 20;

  /** A look visits every depot, so among many they are further apart. */
  private static final int DEPOTS_A_MILLI = 8;

  private final RowPass.Context context;
  private final LongSupplier numbers;
  private final Alarm turn;
  private final Alarm look;
  private final Deque<RowPass> passes = new ArrayDeque<>();

  /** {@code numbers} gives each flow's route a number that no other backfill of the twin has. */
  RowBackfills(RowPass.Context context, LongSupplier numbers, Alarm turn) {
    this.context = context;
    this.numbers = numbers;
    this.turn = turn;
    look = new Alarm(context.host().clock(), this::look);
  }

  /** A seal of some live flow has named arrangements that are far behind. */
  void reported() {
    look.within(passes.isEmpty() ? 1 : lookMillis());
  }

  void receive(long number, String from, Forward message) {
    for (RowPass pass : passes) {
      if (pass.number() == number) {
        pass.receive(from, message);
        turn.within(0);
      }
    }
  }

  void abandon(String depot) {
    passes.forEach(pass -> pass.abandon(depot));
  }

  boolean isBusy() {
    return !passes.isEmpty();
  }

  /** Lets one pass after another append a little, and says whether one did. */
  boolean work() {
    for (int left = passes.size(); left > 0; left--) {
      passes.add(passes.remove());
      if (passes.getLast().work()) {
        return true;
      }
    }
    return false;
  }

  void stop() {
    look.stop();
    passes.forEach(RowPass::stop);
  }

  private void look() {
    ProgramSet wanted = context.rows().history().wanted(context.host().clock().steadyMillis());
    ProgramSet unassigned = wanted;
    for (RowPass pass : List.copyOf(passes)) {
      unassigned = unassigned.without(pass.members());
      pass.dropSlow().forEach(slow -> start(List.of(slow)));
    }
    startByDistance(unassigned);
    passes.removeIf(pass -> !pass.review(wanted));
    if (!passes.isEmpty()) {
      turn.within(0);
    }
    if (context.rows().history().isAnyStranded() || !passes.isEmpty()) {
      look.within(lookMillis());
    }
  }

  private void startByDistance(ProgramSet arrangements) {
    var entriesLeft = new HashMap<Long, Long>();
    arrangements.forEach(id -> entriesLeft.put(id, context.rows().history().entriesLeft(id)));
    var left = new ArrayList<>(arrangements);
    left.sort(Comparator.comparing(entriesLeft::get));
    while (!left.isEmpty()) {
      long longest = LONGEST_DETOUR * requireNonNull(entriesLeft.get(left.getFirst()));
      List<Long> together =
          left.stream()
              .takeWhile(id -> requireNonNull(entriesLeft.get(id)) <= longest)
              .limit(MOST_MEMBERS)
              .toList();
      left.subList(0, together.size()).clear();
      start(together);
    }
  }

  private void start(List<Long> members) {
    passes.add(new RowPass(context, numbers.getAsLong(), ProgramSet.of(members)));
  }

  private long lookMillis() {
    return LOOK_MILLIS + context.frontier().roster().size() / DEPOTS_A_MILLI;
  }
}
