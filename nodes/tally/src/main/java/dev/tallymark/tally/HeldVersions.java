package dev.tallymark.tally;

import dev.tallymark.node.fleet.Deployment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Puts together the held rows of the versions of a program that still owe answers, oldest first. As
 * among its answers, no row comes twice, and a report's key keeps its first total.
 */
final class HeldVersions {
  /** Each is a preview at every shard. With more, the reply says that it is incomplete. */
  private static final int MAX_RUNS = 16;

  private static final int NONE = Integer.MAX_VALUE;

  private final Deployment program;
  private final List<Deployment> runs;
  private final BiConsumer<Deployment, Consumer<Optional<Tally.Held>>> ofOne;
  private final BiConsumer<List<Tally.Total>, Consumer<BitSet>> findSecondTotals;
  private final Consumer<Optional<Tally.Held>> done;
  private final Set<List<Object>> identities = new HashSet<>();
  private final List<Tally.HeldRow> rows = new ArrayList<>();
  private final List<Tally.Total> totals = new ArrayList<>();
  private int firstIncomplete = NONE;

  HeldVersions(
      Deployment program,
      List<Deployment> runs,
      BiConsumer<Deployment, Consumer<Optional<Tally.Held>>> ofOne,
      BiConsumer<List<Tally.Total>, Consumer<BitSet>> findSecondTotals,
      Consumer<Optional<Tally.Held>> done) {
    this.program = program;
    this.runs = runs;
    this.ofOne = ofOne;
    this.findSecondTotals = findSecondTotals;
    this.done = done;
  }

  void gather() {
    if (program.tenure().version() == 1) {
      ofOne.accept(runs.getFirst(), done);
    } else {
      gather(0);
    }
  }

  private void gather(int next) {
    if (next == runs.size() || next == MAX_RUNS) {
      finish(next == runs.size());
    } else {
      ofOne.accept(runs.get(next), held -> take(next, held));
    }
  }

  private void take(int index, Optional<Tally.Held> reply) {
    if (reply.isEmpty() ? index == 0 : reply.get().capped().isPresent()) {
      done.accept(reply);
    } else if (reply.isEmpty()) {
      finish(false);
    } else {
      int version = runs.get(index).tenure().version();
      // Without all of an earlier version's rows, nothing says which totals are the first.
      Set<String> unsure = firstIncomplete < version ? reportsOf(version) : Set.of();
      reply.get().rows().stream()
          .filter(row -> !unsure.contains(row.relation().name()))
          .forEach(row -> add(row, version));
      if (!reply.get().complete()) {
        firstIncomplete = Math.min(firstIncomplete, version);
      }
      gather(index + 1);
    }
  }

  private Set<String> reportsOf(int version) {
    return program.history().stream()
        .filter(one -> one.number() == version)
        .flatMap(one -> one.handover().keys().keySet().stream())
        .collect(Collectors.toSet());
  }

  private void add(Tally.HeldRow row, int version) {
    String relation = row.relation().name();
    if (identities.add(List.of(relation, ByteBuffer.wrap(row.values())))) {
      rows.add(row);
      totals.add(new Tally.Total(relation, row.values(), version));
    }
  }

  private void finish(boolean hasAskedAll) {
    boolean complete = hasAskedAll && firstIncomplete == NONE;
    findSecondTotals.accept(
        totals,
        seconds -> {
          IntStream firsts = IntStream.range(0, rows.size()).filter(row -> !seconds.get(row));
          done.accept(Optional.of(new Tally.Held(firsts.mapToObj(rows::get).toList(), complete)));
        });
  }
}
