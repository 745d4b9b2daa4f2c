package dev.tallymark.node.fleet;

import static java.util.Collections.emptySortedSet;
import static java.util.Collections.unmodifiableSortedSet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A fleet has one generation of shards, and two while it is being resharded.
 *
 * @param current the one that new runs are planned for. {@link Fleet#shards} says where it runs.
 * @param leaving the one whose runs are being taken over
 * @param leavingShards where that runs
 * @param movable the ids of runs that are known to be able to move once their facts have expired
 */
public record Generations(
    Generation current,
    Optional<Generation> leaving,
    List<List<String>> leavingShards,
    SortedSet<Long> movable) {
  public static final Generations FOUNDING = only(Generation.FOUNDING);

  static Generations only(Generation generation) {
    return new Generations(generation, Optional.empty(), List.of(), emptySortedSet());
  }

  /** The present one, which runs on those shards, becomes the one that leaves. */
  Generations turningTo(Generation next, List<List<String>> presentShards) {
    return new Generations(next, Optional.of(current), presentShards, movable);
  }

  Generations withMovable(List<Long> runs) {
    var all = new TreeSet<>(movable);
    all.addAll(runs);
    return new Generations(current, leaving, leavingShards, unmodifiableSortedSet(all));
  }

  /** The current one first. */
  public List<Generation> all() {
    return Stream.concat(Stream.of(current), leaving.stream()).toList();
  }

  public boolean has(Generation generation) {
    return current.equals(generation) || leaving.filter(generation::equals).isPresent();
  }

  /** Whether the runs are on their way back to the older one. */
  public boolean isCancelled() {
    return leaving.filter(other -> other.id() > current.id()).isPresent();
  }

  public void write(Out out) {
    new TaggedFields()
        .put(1, current, Generation::write)
        .putIfPresent(2, leaving, Generation::write)
        .put(
            3,
            leavingShards,
            (all, o) -> o.list(all, (twins, p) -> p.list(twins, (node, q) -> q.text(node))))
        .putIfPresent(
            4,
            Optional.of(movable).filter(all -> !all.isEmpty()),
            (all, o) -> o.list(all, (run, p) -> p.natural(run)))
        .write(out);
  }

  public static Generations read(In in) {
    TaggedFields fields = TaggedFields.read(in);
    return new Generations(
        fields.get(1, Generation::read).orElse(Generation.FOUNDING),
        fields.get(2, Generation::read),
        fields
            .get(3, all -> List.copyOf(all.list(twins -> List.copyOf(twins.list(In::text)))))
            .orElse(List.of()),
        unmodifiableSortedSet(
            new TreeSet<>(fields.get(4, all -> all.list(In::natural)).orElse(List.of()))));
  }
}
