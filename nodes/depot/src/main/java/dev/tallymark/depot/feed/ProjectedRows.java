package dev.tallymark.depot.feed;

import dev.tallymark.seal.Out;
import org.jspecify.annotations.Nullable;

/** The rows of one arrangement from one chunk of facts, until each shard's twins have had them. */
final class ProjectedRows {
  private static final int BYTES_A_SHARD = 32;

  /** The rows of one shard. */
  record Part(int count, SharedBlock rows) {}

  /** Takes the rows as the facts go by. */
  static final class Builder {
    private final RowProjection projection;
    private final long since;
    private final @Nullable Out[] rows;
    private final int[] counts;

    Builder(RowProjection projection, long since, int shards) {
      this.since = since;
      this.projection = projection;
      rows = new Out[shards];
      counts = new int[shards];
    }

    void offer(OutgoingFact outgoing, long clock) {
      if (clock >= since && projection.selects(outgoing.stored(), clock)) {
        int shard = projection.shardOf(outgoing, counts.length);
        Out out = rows[shard];
        if (out == null) {
          out = new Out();
          rows[shard] = out;
        }
        projection.write(outgoing, clock, out);

        counts[shard]++;
      }
    }

    ProjectedRows build() {
      var built = new ProjectedRows(counts.length);
      for (int shard = 0; shard < counts.length; shard++) {
        if (rows[shard] instanceof Out out) {
          built.parts[shard] = new Part(counts[shard], new SharedBlock(out.toBytes()));
        }
      }
      return built;
    }
  }

  private final @Nullable Part[] parts;
  private final int[] claims;
  private final boolean[] released;
  private int held;

  private ProjectedRows(int shards) {
    parts = new Part[shards];
    claims = new int[shards];
    released = new boolean[shards];
    held = shards;
  }

  boolean has(int shard) {
    return !released[shard];
  }

  /** Null if the shard gets no rows. */
  @Nullable Part of(int shard) {
    return parts[shard];
  }

  /** A twin has had its shard's rows. They are let go once so many twins have. */
  void release(int shard, int twins) {
    if (!released[shard] && ++claims[shard] >= twins) {
      parts[shard] = null;
      released[shard] = true;
      held--;
    }
  }

  boolean isSpent() {
    return held == 0;
  }

  long weight() {
    long bytes = (long) BYTES_A_SHARD * parts.length;
    for (Part part : parts) {
      bytes += part == null ? 0 : part.rows.weight();
    }
    return bytes;
  }
}
