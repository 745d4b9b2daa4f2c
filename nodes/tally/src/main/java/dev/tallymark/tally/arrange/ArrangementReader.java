package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.engine.arrange.ArrangedEngine;
import dev.tallymark.engine.arrange.ArrangedInput;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import org.jspecify.annotations.Nullable;

/** Ties one arranged table of one program to the arrangement that it reads. */
final class ArrangementReader {
  /** Names the table in a checkpoint. */
  record Name(long program, int stage, String relation) {
    void write(Out out) {
      out.natural(program).natural(stage).text(relation);
    }

    static Name read(In in) {
      return new Name(in.natural(), in.index(), in.text());
    }
  }

  final Name name;
  final String author;
  final ArrangedEngine engine;
  final ArrangedInput input;
  final InputOwner owner;
  SharedArrangement current;

  /** A broader or newer arrangement, to which the table moves as soon as that has all it needs. */
  @Nullable SharedArrangement successor;

  /** The bytes that its arrangements have received while it read them, less the current one's. */
  private long bytesBefore;

  ArrangementReader(
      Name name,
      String author,
      ArrangedEngine engine,
      ArrangedInput input,
      InputOwner owner,
      SharedArrangement current) {
    this.name = name;
    this.author = author;
    this.engine = engine;
    this.input = input;
    this.owner = owner;
    this.current = current;
    bytesBefore = -current.bytesReceived;
    current.readers.add(this);
  }

  /** A reader whose floor never rises can never move to one that begins later. */
  boolean mayReach(SharedArrangement other) {
    return input.read().windowMillis() != RetentionLag.UNBOUNDED
        || other.equals(current)
        || other.floor <= input.floor();
  }

  long bytesReceived() {
    return bytesBefore + current.bytesReceived;
  }

  /**
   * The successor must be no further back than the present arrangement. Otherwise the engine would
   * hold a cut under which it searches rows that have yet to come.
   */
  void moveIfReady() {
    if (successor instanceof SharedArrangement next
        && next.floor <= input.floor()
        && next.hasCaughtUpWith(current)
        && !current.mayHaveLostRowsFrom(input.floor())
        && !next.mayHaveLostRowsFrom(input.floor())
        && owner.isAtRest()) {
      bytesBefore = bytesReceived() - next.bytesReceived;
      current.readers.remove(this);
      current = next;
      successor = null;
      next.readers.add(this);
      engine.move(input, next.rows);
      owner.wake();
    }
  }
}
