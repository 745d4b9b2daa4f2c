package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.depot.log.FactIdentity;
import dev.tallymark.engine.AddedColumns;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.token.Blinder;
import dev.tallymark.language.core.Relation;
import dev.tallymark.seal.Out;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fact from which rows are being cut. Each of its blinded values is turned into a token at most
 * once, when the first row needs it (I1).
 */
final class OutgoingFact {
  private final LocatedFact stored = new LocatedFact();
  private final Blinder blinder;
  private @Nullable AddedColumns added;
  private long serial;
  private long position;
  private FactBatch batch = FactBatch.of(List.of());
  private int row;

  // By column: a token in the form of Values, where it ends, and the serial of its fact.
  private byte[][] tokens = {};
  private int[] ends = {};
  private long[] serials = {};
  private byte @Nullable [] blankToken;

  OutgoingFact(Blinder blinder) {
    this.blinder = blinder;
  }

  /** The facts that follow are of the entry at this position. */
  void enter(long entry, Relation stream, AddedColumns gained) {
    position = entry;
    added = gained;
    int columns = stream.columns().size();
    if (tokens.length < columns) {
      tokens = new byte[columns][0];
      ends = new int[columns];
      serials = new long[columns];
    }
  }

  /** Returns the fact with its values, for guards to look at. */
  LocatedFact open(FactBatch batch, int row) {
    stored.open(batch, row, requireNonNull(added));
    serial++;
    this.batch = batch;
    this.row = row;
    return stored;
  }

  LocatedFact stored() {
    return stored;
  }

  FactIdentity identity() {
    return batch.identity(position, row);
  }

  void writeToken(int column, Out out) {
    out.raw(tokenOf(column), 0, ends[column]);
  }

  /** That of the empty symbol. */
  void writeBlankToken(Out out) {
    if (blankToken == null) {
      blankToken = blinder.blind(Values.encode(List.of("")), new int[] {0});
    }
    out.raw(blankToken);
  }

  int shardByToken(int column, int shards) {
    return Values.shardOfValue(tokenOf(column), 0, shards);
  }

  private byte[] tokenOf(int column) {
    if (serials[column] != serial) {
      serials[column] = serial;
      int room = Blinder.roomFor(stored.length(column));
      if (tokens[column].length < room) {
        tokens[column] = new byte[room];
      }
      ends[column] = stored.blind(column, blinder, tokens[column]);
    }
    return tokens[column];
  }
}
