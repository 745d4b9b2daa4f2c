package dev.tallymark.depot.feed;

import dev.tallymark.node.Clock;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps one author's extracts from holding up the other authors of a lane. A pack moves only as
 * fast as all its extracts are evaluated, and thousands of cheap ones can make that very slow. So
 * when it has worked for long without catching up, that work is charged to the programs, and an
 * author who is over a limit has the costliest ones set aside. For a while those go on as strays,
 * at their own pace. That affects only when their answers come.
 */
final class CostlyPrograms {
  /** Some tenths of a second. */
  private static final long WORK_BEFORE_REVIEW = 3_000_000;

  /** At this cost a depot's thread still gets through some thousand facts a second. */
  private static final long AUTHOR_WORK_A_FACT = 1_000;

  private static final long ASIDE_MILLIS = 60_000;

  private final Clock clock;
  private final Extracts extracts;
  private final Collection<Program> running;

  /** Until when each is set aside, earliest first. */
  private final LinkedHashMap<Program, Long> aside = new LinkedHashMap<>();

  /** {@code running} is a live view. */
  CostlyPrograms(Clock clock, Extracts extracts, Collection<Program> running) {
    this.clock = clock;
    this.extracts = extracts;
    this.running = running;
  }

  /** No pack may pass an entry of facts with one of these among its members. */
  Set<Program> setAside() {
    return aside.keySet();
  }

  /** May change which programs are set aside, and so which extracts a pack is sent. */
  void review() {
    long now = clock.steadyMillis();
    while (!aside.isEmpty() && aside.firstEntry().getValue() <= now) {
      extracts.setAside(aside.pollFirstEntry().getKey(), false);
    }
    ExtractCosts costs = extracts.costs();
    if (costs.work() >= WORK_BEFORE_REVIEW) {
      if (hasSeveralAuthors()) {
        setAsideBeyond(AUTHOR_WORK_A_FACT * costs.facts(), costs.byProgram(), now);
      }
      costs.clear();
    }
  }

  void forget(Program program) {
    aside.remove(program);
  }

  /** A lone author holds up nobody else, and is served fastest by the pack. */
  private boolean hasSeveralAuthors() {
    return running.stream().map(Program::author).distinct().limit(2).count() > 1;
  }

  private void setAsideBeyond(long allowance, Map<Program, Long> costs, long now) {
    List<Map.Entry<Program, Long>> cheapestFirst =
        costs.entrySet().stream().sorted(Comparator.comparingLong(Map.Entry::getValue)).toList();
    var byAuthor = new HashMap<String, Long>();
    for (Map.Entry<Program, Long> cost : cheapestFirst) {
      Program program = cost.getKey();
      if (byAuthor.merge(program.author(), cost.getValue(), Long::sum) > allowance) {
        aside.put(program, now + ASIDE_MILLIS);
        extracts.setAside(program, true);
      }
    }
  }
}
