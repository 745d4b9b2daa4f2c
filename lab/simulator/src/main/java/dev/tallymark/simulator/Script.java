package dev.tallymark.simulator;

import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One depot's day: facts, some repeated and some late, closes, and perhaps its leaving. */
final class Script {
  private record Step(long at, Consumer<Runnable> call) {}

  private final World world;
  private final DepotRecord site;
  private final Deque<Step> steps = new ArrayDeque<>();

  Script(World world, Dice dice, Shape shape, Workload workload, Scanner scanner) {
    this.world = world;
    site = scanner.depot();
    String depot = site.name();
    // The first depot stays, since a newcomer needs a sponsor that is still open.
    boolean leaves = !depot.equals(SmallFleet.depot(0)) && dice.percent(15);
    int last = leaves ? dice.between(0, Workload.LAST) : Workload.LAST;
    int eagerness = shape.depots() > 50 ? 15 : dice.among(List.of(0, 15, 50, 50, 100, 100));
    int lag = dice.upToOneOf(0, 3, 8);
    int allowance = dice.upToOneOf(0, 3);
    var due = new TreeMap<Long, List<Fact>>();
    workload
        .facts(depot)
        .forEach(
            (time, facts) -> {
              for (Fact fact : facts) {
                for (int copies = dice.percent(15) ? 2 : 1; copies > 0; copies--) {
                  long moment =
                      time
                          + (dice.percent(workload.hasLateness() ? 40 : 10)
                              ? dice.between(-3, 8)
                              : dice.between(0, allowance));
                  due.computeIfAbsent(Math.max(0, moment), _ -> new ArrayList<>()).add(fact);
                }
              }
            });
    for (long moment = 0; moment <= last; moment++) {
      long at = (moment + lag) * shape.millis() / (Workload.LAST + (shape.wallClock() ? 0 : 8));
      var byStream =
          due.getOrDefault(moment, List.of()).stream()
              .collect(Collectors.groupingBy(Fact::stream, TreeMap::new, Collectors.toList()));
      for (List<Fact> batch : byStream.values()) {
        boolean keepLate = dice.percent(70);
        steps.add(new Step(at, then -> scanner.append(batch, keepLate, _ -> then.run())));
      }
      if (moment >= allowance && dice.percent(eagerness)) {
        long through = workload.eventTime(moment - allowance);
        List<Integer> streams =
            dice.percent(50)
                ? Scanner.ALL_STREAMS
                : Scanner.ALL_STREAMS.stream().filter(_ -> dice.percent(60)).toList();
        steps.add(new Step(at, then -> scanner.close(through, streams, then)));
      }
    }
    if (leaves) {
      steps.add(new Step(0, then -> scanner.close(Time.FOR_EVER, Scanner.ALL_STREAMS, then)));
    }
    next();
  }

  DepotRecord depot() {
    return site;
  }

  boolean isDone() {
    return steps.isEmpty() || site.isLost();
  }

  private void next() {
    Step step = steps.peek();
    if (step != null) {
      world.after(
          step.at - world.now(),
          () ->
              step.call.accept(
                  () -> {
                    steps.remove();
                    next();
                  }));
    }
  }
}
