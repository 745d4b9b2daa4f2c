package dev.tallymark.tally;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Relation;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.answers.DifferenceForecast;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Puts together the held rows of the versions of a program that still owe answers, oldest first. As
 * among its answers, no row comes twice, a report's key keeps its first total, and a state has its
 * difference.
 */
final class HeldVersions {
  /** Each is a preview at every shard. With more, the reply says that it is incomplete. */
  private static final int MAX_RUNS = 16;

  private static final int NONE = Integer.MAX_VALUE;

  private final Deployment program;
  private final List<Deployment> runs;
  private final BiConsumer<Deployment, Consumer<Optional<Tally.Held>>> ofOne;
  private final Tally tally;
  private final Answers answers;
  private final Consumer<Optional<Tally.Held>> done;
  private final Map<List<Object>, Tally.HeldRow> rows = new HashMap<>();
  private final List<Tally.Total> totals = new ArrayList<>();
  private int firstIncomplete = NONE;
  private long supposed = Time.FOR_EVER;

  HeldVersions(
      Deployment program,
      List<Deployment> runs,
      BiConsumer<Deployment, Consumer<Optional<Tally.Held>>> ofOne,
      Tally tally,
      Answers answers,
      Consumer<Optional<Tally.Held>> done) {
    this.program = program;
    this.runs = runs;
    this.ofOne = ofOne;
    this.tally = tally;
    this.answers = answers;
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
      supposed = Math.min(supposed, reply.get().supposed());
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
    var total = new Tally.Total(row.relation().name(), row.values(), version);
    if (rows.putIfAbsent(identityOf(total), row) == null) {
      totals.add(total);
    }
  }

  private void finish(boolean hasAskedAll) {
    boolean complete = hasAskedAll && firstIncomplete == NONE;
    answers.findSecondTotals(
        program,
        totals,
        seconds -> {
          IntStream firsts = IntStream.range(0, totals.size()).filter(row -> !seconds.get(row));
          var coming =
              new DifferenceForecast.Result(firsts.mapToObj(totals::get).toList(), complete);
          answers.foretellDifferences(program, coming, supposed, this::findWhomTheyAwait);
        });
  }

  /** A row that the log itself adds waits for the progress, and so for all who hold that back. */
  private void findWhomTheyAwait(DifferenceForecast.Result found) {
    if (found.rows().stream().map(HeldVersions::identityOf).allMatch(rows::containsKey)) {
      reply(found, List.of());
    } else {
      tally.waiting(program, behind -> reply(found, behind.orElse(List.of())));
    }
  }

  private void reply(DifferenceForecast.Result found, List<Tally.Waiting> behind) {
    List<String> depots = behind.stream().map(Tally.Waiting::depot).distinct().sorted().toList();
    Map<String, Relation> outputs =
        tally.outputs(program).stream().collect(Collectors.toMap(Relation::name, one -> one));
    List<Tally.HeldRow> held =
        found.rows().stream()
            .map(
                row ->
                    rows.get(identityOf(row)) instanceof Tally.HeldRow previewed
                        ? previewed
                        : new Tally.HeldRow(
                            requireNonNull(outputs.get(row.relation())), row.values(), depots))
            .toList();
    done.accept(Optional.of(new Tally.Held(held, found.isWhole(), supposed)));
  }

  private static List<Object> identityOf(Tally.Total row) {
    return List.of(row.relation(), ByteBuffer.wrap(row.values()));
  }
}
