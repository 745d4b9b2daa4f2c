package dev.tallymark.depot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Machine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Clients that send new, repeated and late facts to any node, and hold each reply to its word. */
final class Scanners {
  private final Rig rig;
  private final boolean closeByCall;
  private final RandomGenerator random;
  private final Nemesis nemesis;
  private final List<List<byte[]>> batches = new ArrayList<>();
  private final List<byte[]> acked = new ArrayList<>();
  private final List<byte[]> late = new ArrayList<>();
  private final List<Runnable> unanswered = new ArrayList<>();
  private boolean stopped;

  Scanners(Rig rig, Nemesis nemesis, boolean closeByCall) {
    this.rig = rig;
    this.nemesis = nemesis;
    this.closeByCall = closeByCall;
    random = rig.world.random();
  }

  void run() {
    if (stopped) {
      return;
    }
    Machine<DepotNode> at = rig.site.get(random.nextInt(rig.site.size()));
    int choice = random.nextInt(20);
    if (choice == 0) {
      audit(at);
    } else if (choice < 3 && closeByCall) {
      close(at);
    } else if (choice < 7 && !batches.isEmpty()) {
      send(
          at,
          batches.get(batches.size() - 1 - random.nextInt(Math.min(batches.size(), 100))),
          () -> {});
    } else {
      sendNew(at);
    }
    rig.world.after(random.nextInt(120), this::run);
  }

  void stop() {
    stopped = true;
  }

  int ackedFacts() {
    return acked.size();
  }

  /** Once all is quiet. */
  void check() {
    unanswered.forEach(Runnable::run);
    rig.history.checkCloses();
    assertThat(acked).allMatch(rig.history::holds, "is in the log");
    assertThat(late).noneMatch(rig.history::holds);
    Set<List<Object>> kept =
        rig.history.facts(Scans.SCAN_LATE).stream()
            .map(row -> row.subList(0, 3))
            .collect(Collectors.toSet());
    for (List<byte[]> batch : batches) {
      assertThat(
              batch.stream()
                  .map(row -> rig.history.holds(row) || kept.contains(Values.decode(row)))
                  .distinct())
          .as("a batch is all or nothing")
          .hasSize(1);
    }
  }

  private void sendNew(Machine<DepotNode> at) {
    var rows = new ArrayList<byte[]>();
    for (int i = random.nextInt(4); i >= 0; i--) {
      long age = random.nextInt(random.nextInt(10) == 0 ? 6000 : 500);
      rows.add(Scans.scan("P" + batches.size() + "-" + i, rig.world.wallMillis() - age));
    }
    if (random.nextInt(5) == 0) {
      rows.add(rows.getFirst());
    }
    batches.add(rows);
    send(at, rows, nemesis.onceCommitted());
  }

  private void send(Machine<DepotNode> at, List<byte[]> rows, Runnable onAck) {
    boolean keepLate = random.nextBoolean();
    Consumer<Depot.Reply> done =
        once(
            at,
            reply -> {
              if (reply instanceof Depot.Acked(int count, List<Integer> lines, _, _)) {
                assertThat(count).isEqualTo(rows.size());
                assertThat(rig.copiesOf(rows)).isGreaterThanOrEqualTo(nemesis.copiesDue());
                IntStream.range(0, count)
                    .forEach(i -> (lines.contains(i) ? late : acked).add(rows.get(i)));
                onAck.run();
              } else if (reply instanceof Depot.Late(List<Integer> lines)) {
                lines.forEach(line -> late.add(rows.get(line)));
              }
            });
    at.call(node -> node.append(Scans.SCAN, rows, keepLate, done));
  }

  private void close(Machine<DepotNode> at) {
    long through = rig.world.wallMillis() - 1000 - random.nextInt(3000);
    Consumer<Depot.Reply> done =
        once(
            at,
            reply -> {
              if (reply instanceof Depot.Closed) {
                assertThat(rig.copiesOfClose(through)).isGreaterThanOrEqualTo(nemesis.copiesDue());
                rig.history.expectClose(through);
              }
            });
    at.call(node -> node.close(through, Scans.ALL, done));
  }

  private void audit(Machine<DepotNode> at) {
    int before = acked.size();
    Consumer<Optional<Depot.Page>> done =
        once(
            at,
            page ->
                page.ifPresent(
                    whole -> {
                      assertThat(whole.next()).as("these logs fit one page").isEmpty();
                      var rows = new HashSet<>(Scans.decoded(whole.rows()));
                      assertThat(rows.containsAll(Scans.decoded(acked.subList(0, before))))
                          .as("an audit has all that was acked")
                          .isTrue();
                    }));
    at.call(node -> node.facts(Scans.SCAN, Optional.empty(), done));
  }

  /** A node that stays up answers once. */
  private <T> Consumer<T> once(Machine<DepotNode> at, Consumer<T> done) {
    int start = at.isUp() ? at.starts() : -1;
    var answers = new ArrayList<T>();
    unanswered.add(() -> assertThat(answers).hasSizeBetween(at.starts() == start ? 1 : 0, 1));
    return answer -> {
      answers.add(answer);
      done.accept(answer);
    };
  }
}
