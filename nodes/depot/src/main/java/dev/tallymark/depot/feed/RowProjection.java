package dev.tallymark.depot.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.ValueFlag;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;

/**
 * Cuts facts down to the rows of one arrangement. It compares and copies encoded bytes, so it needs
 * no engine and no budget.
 */
final class RowProjection {
  /** Projections with equal identities give equal rows, whichever twins have ordered them. */
  record Identity(int hash, long since, ArrangementSpec spec) {
    @Override
    public int hashCode() {
      return hash;
    }
  }

  private final int stream;
  private final int key;
  private final long since;
  private final int[] guardedColumns;
  private final byte[][] guardValues;

  /** The shard that gets every row, or -1. */
  private final int home;

  /** Each run of adjacent columns is copied at once: its first column, and the one after it. */
  private final int[] runFirsts;

  private final int[] runEnds;
  private final ValueFlag[] flags;
  private final byte[][] flagTexts;

  private final Identity whole;
  private final Identity fromSince;

  RowProjection(Schema schema, ArrangementSpec spec, long since) {
    Invariant.check(spec.isAllowedBy(schema), "no arrangement has a private column");
    this.since = since;
    home = spec.home().orElse(-1);
    stream = spec.stream();
    key = spec.key();
    List<Integer> columns = spec.columns();
    runFirsts = columns.stream().filter(c -> !columns.contains(c - 1)).mapToInt(c -> c).toArray();
    runEnds = columns.stream().filter(c -> !columns.contains(c + 1)).mapToInt(c -> c + 1).toArray();
    guardedColumns = spec.guards().stream().mapToInt(ArrangementSpec.Guard::column).toArray();
    guardValues =
        spec.guards().stream()
            .map(guard -> Values.encode(List.of(guard.value())))
            .toArray(byte[][]::new);
    flags = spec.flags().toArray(ValueFlag[]::new);
    flagTexts =
        spec.flags().stream().map(flag -> flag.text().getBytes(UTF_8)).toArray(byte[][]::new);
    whole = new Identity(spec.hashCode(), Time.NEVER, spec);
    fromSince = new Identity(whole.hash + Long.hashCode(since), since, spec);
  }

  ArrangementSpec spec() {
    return whole.spec;
  }

  int stream() {
    return stream;
  }

  boolean isGuarded() {
    return guardedColumns.length > 0;
  }

  /** For facts with no clock before the least. Its {@code since} counts only if it cuts them. */
  Identity identity(long leastClock) {
    return since <= leastClock ? whole : fromSince;
  }

  /** Whether the arrangement has a row for the fact, on some shard. */
  boolean selects(LocatedFact fact, long clock) {
    for (int i = 0; i < guardedColumns.length; i++) {
      if (!fact.has(guardedColumns[i], guardValues[i])) {
        return false;
      }
    }
    return clock >= since;
  }

  int shardOf(LocatedFact fact, int shards) {
    return home >= 0 ? home : fact.shardBy(key, shards);
  }

  /** The fact has tokens in its blinded columns. */
  void write(LocatedFact fact, Out out) {
    for (int run = 0; run < runFirsts.length; run++) {
      fact.copy(runFirsts[run], runEnds[run], out);
    }
  }

  /** Ends a row with what its flags say of the fact's blinded values. */
  void writeFlags(LocatedFact stored, Out out) {
    for (int i = 0; i < flags.length; i++) {
      Values.writeNumber(out, stored.has(flags[i], flagTexts[i]) ? 1 : 0);
    }
  }
}
