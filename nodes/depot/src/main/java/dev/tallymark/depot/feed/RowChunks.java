package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one twin the rows of chunks of facts. The first twin to come to a chunk projects it for
 * every shard, and the others find their rows {@link Unclaimed}, without reading the log.
 */
final class RowChunks {
  /** In place of the first fact of the next chunk. */
  static final int END_OF_ENTRY = -1;

  /** An entry is sent in chunks of about this many public bytes. Every flow cuts it alike. */
  private static final int CHUNK_BYTES = 128 << 10;

  private static final int PROJECTIONS_PER_FUEL = 8;

  /** One of the twin's arrangements. */
  static final class Target {
    final long id;
    final RowProjection projection;
    final long since;

    /** Present while a chunk is being projected for it. */
    private ProjectedRows.@Nullable Builder builder;

    private @Nullable ProjectedRows rows;

    private Target(long id, RowProjection projection, long since) {
      this.id = id;
      this.projection = projection;
      this.since = since;
    }

    /** For facts with no clock before the least. Its {@code since} counts only if it cuts them. */
    private Identity identity(long leastClock) {
      return new Identity(projection, since <= leastClock ? Time.NEVER : since);
    }
  }

  /** Equal identities have equal rows, whichever twins have ordered them. */
  private record Identity(RowProjection projection, long since) {}

  private record ChunkName(int firstFact) {}

  /** The rows that some arrangements have of one chunk. */
  private static final class Chunk {
    final Map<Identity, ProjectedRows> projected = new HashMap<>();
    long leastClock = Time.FOR_EVER;
    int next;

    long weight() {
      long bytes = 0;
      for (ProjectedRows rows : projected.values()) {
        bytes += rows.weight();
      }
      return bytes;
    }
  }

  private final Works works;
  private final int shard;
  private final OutgoingFact outgoing;

  /** The targets that want only facts with certain values, so that others cost them nothing. */
  private final GuardIndex<Target> guarded;

  RowChunks(Works works, int shard) {
    this.works = works;
    this.shard = shard;
    outgoing = new OutgoingFact(works.blinder());
    guarded = new GuardIndex<>(works.streams());
  }

  Target add(RowOrder.Wanted wanted) {
    RowProjection projection = works.projections().of(wanted);
    var target = new Target(wanted.id(), projection, wanted.since());
    if (projection.isGuarded()) {
      guarded.add(projection.guard(), target);
    }
    return target;
  }

  void remove(Target target) {
    if (target.projection.isGuarded()) {
      guarded.remove(target.projection.guard(), target);
    }
  }

  /**
   * Sends one chunk of an entry to targets that all read its stream.
   *
   * @return the first fact of the next chunk, or {@link #END_OF_ENTRY}
   */
  int send(long position, int firstFact, List<Target> targets, FlowWriter writer, Fuel fuel) {
    Unclaimed unclaimed = works.unclaimed();
    var name = new ChunkName(firstFact);
    Chunk chunk = unclaimed.find(name, position) instanceof Chunk kept ? kept : new Chunk();
    boolean isNew = chunk.projected.isEmpty();
    var lacking = new ArrayList<Target>();
    for (Target target : targets) {
      target.rows = chunk.projected.get(target.identity(chunk.leastClock));
      if (target.rows == null || !target.rows.has(shard)) {
        lacking.add(target);
      }
    }
    if (!lacking.isEmpty()) {
      project(position, firstFact, lacking, chunk, fuel);
    }
    fuel.spend(targets.size() / PROJECTIONS_PER_FUEL);

    // A twin may have equal arrangements, so nothing is let go until all have been sent theirs.
    for (Target target : targets) {
      if (requireNonNull(target.rows).of(shard) instanceof ProjectedRows.Part part) {
        writer.addRows(target.id, position, firstFact, part.count(), part.rows());
      }
    }
    for (Target target : targets) {
      ProjectedRows rows = requireNonNull(target.rows);
      target.rows = null;
      rows.release(shard, Math.ceilDiv(unclaimed.twins(), works.shards()));
      if (rows.isSpent()) {
        chunk.projected.remove(target.identity(chunk.leastClock), rows);
      }
    }
    long bytes = chunk.weight();
    if (chunk.projected.isEmpty()) {
      unclaimed.drop(name, position, chunk);
    } else if (isNew) {
      unclaimed.keep(name, position, chunk, bytes);
    } else {
      unclaimed.reweigh(name, position, chunk, bytes);
    }
    return chunk.next;
  }

  private void project(long position, int first, List<Target> targets, Chunk chunk, Fuel fuel) {
    var entry = (Entry.Facts) works.log().read(position);
    Relation stream = works.genesis().schema().streams().get(entry.stream());
    int clockColumn = stream.indexOf(Column.Role.CLOCK);
    int[] privateColumns = stream.columnsWith(Column.Role.PRIVATE);
    outgoing.enter(position, stream, works.added().get(entry.stream()));
    var unguarded = new ArrayList<ProjectedRows.Builder>();
    for (Target target : targets) {
      target.builder = new ProjectedRows.Builder(target.projection, target.since, works.shards());
      if (!target.projection.isGuarded()) {
        unguarded.add(target.builder);
      }
    }
    ProjectedRows.Builder[] always = unguarded.toArray(ProjectedRows.Builder[]::new);
    boolean anyGuarded = always.length < targets.size();
    long[] matches = {0};
    Consumer<Target> offer =
        target -> {
          matches[0]++;
          if (target.builder != null) {
            target.builder.offer(outgoing, outgoing.stored().number(clockColumn));
          }
        };

    FactBatch facts = FactBatch.of(entry.rows());
    int next = first;
    for (int bytes = 0; next < facts.size() && bytes < CHUNK_BYTES; next++) {
      LocatedFact fact = outgoing.open(facts, next);
      bytes += fact.sizeWithout(privateColumns);
      long clock = fact.number(clockColumn);
      chunk.leastClock = Math.min(chunk.leastClock, clock);
      for (ProjectedRows.Builder builder : always) {
        builder.offer(outgoing, clock);
      }
      if (anyGuarded) {
        guarded.find(entry.stream(), fact, offer, _ -> fuel.spend(1));
      }
    }
    fuel.spend(
        (next - first) * (1L + always.length / PROJECTIONS_PER_FUEL)
            + matches[0] / PROJECTIONS_PER_FUEL);

    chunk.next = next < facts.size() ? next : END_OF_ENTRY;
    for (Target target : targets) {
      target.rows = requireNonNull(target.builder).build();
      target.builder = null;
      chunk.projected.put(target.identity(chunk.leastClock), target.rows);
    }
  }
}
