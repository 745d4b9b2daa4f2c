package dev.tallymark.tally;

import dev.tallymark.node.fleet.Deployment;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Puts together the held rows of the versions of a program that still owe answers. */
final class HeldVersions {
  /** Each is a preview at every shard. With more, the reply says that it is incomplete. */
  private static final int MAX_RUNS = 16;

  private HeldVersions() {}

  static void gather(
      List<Deployment> runs,
      BiConsumer<Deployment, Consumer<Optional<Tally.Held>>> ofOne,
      Consumer<Optional<Tally.Held>> done) {
    gather(runs, 0, new Tally.Held(List.of(), true), ofOne, done);
  }

  private static void gather(
      List<Deployment> runs,
      int next,
      Tally.Held soFar,
      BiConsumer<Deployment, Consumer<Optional<Tally.Held>>> ofOne,
      Consumer<Optional<Tally.Held>> done) {
    if (next == runs.size()) {
      done.accept(Optional.of(soFar));
      return;
    }
    Optional<Tally.Held> inPart = Optional.of(new Tally.Held(soFar.rows(), false));
    if (next == MAX_RUNS) {
      done.accept(inPart);
      return;
    }
    ofOne.accept(
        runs.get(next),
        held -> {
          if (held.isEmpty()) {
            done.accept(next == 0 ? held : inPart);
          } else if (held.get().capped().isPresent()) {
            done.accept(held);
          } else {
            gather(runs, next + 1, next == 0 ? held.get() : union(soFar, held.get()), ofOne, done);
          }
        });
  }

  private static Tally.Held union(Tally.Held earlier, Tally.Held later) {
    var rows = new LinkedHashMap<List<Object>, Tally.HeldRow>();
    Stream.concat(earlier.rows().stream(), later.rows().stream())
        .forEach(
            row ->
                rows.putIfAbsent(
                    List.of(row.relation().name(), ByteBuffer.wrap(row.values())), row));
    return new Tally.Held(List.copyOf(rows.values()), earlier.complete() && later.complete());
  }
}
