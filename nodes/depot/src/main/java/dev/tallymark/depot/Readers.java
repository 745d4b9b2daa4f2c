package dev.tallymark.depot;

import dev.tallymark.node.link.Saved;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Enumeration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongFunction;

/** Those who read a depot's log in one lane, as one who wants to shorten it sees them. */
public interface Readers {
  /** Those of a lane that has ended, or is not known yet. They vouch for nothing. */
  Readers NONE =
      new Readers() {
        @Override
        public void inquire() {}

        @Override
        public Saved saved() {
          return Saved.NOTHING;
        }

        @Override
        public long position() {
          return 0;
        }

        @Override
        public boolean keepsState(long program) {
          return true;
        }

        @Override
        public void snapshot(long program, Consumer<Optional<Snapshot>> done) {
          done.accept(Optional.empty());
        }
      };

  /**
   * A stateful part, as it is after the entries before a position. It may be as large as the heap,
   * so it is never in memory as a whole.
   *
   * @param pieces none if the part has no state
   * @param piece reads one by its number. It gives nothing if the program has gone meanwhile.
   */
  record Snapshot(long position, int pieces, IntFunction<Optional<byte[]>> piece) {
    /** A state that was written into a log, given the last of its pieces. */
    public static Snapshot of(Entry.State last, LongFunction<Entry> log) {
      List<Long> earlier = last.earlier();
      return new Snapshot(
          last.position(),
          earlier.isEmpty() && last.piece().length == 0 ? 0 : earlier.size() + 1,
          number ->
              Optional.of(
                  number == earlier.size()
                      ? last.piece()
                      : ((Entry.State) log.apply(earlier.get(number))).piece()));
    }

    public InputStream open() {
      return new SequenceInputStream(
          new Enumeration<InputStream>() {
            private int next;

            @Override
            public boolean hasMoreElements() {
              return next < pieces;
            }

            @Override
            public InputStream nextElement() {
              return new ByteArrayInputStream(piece.apply(next++).orElseThrow());
            }
          });
    }
  }

  /** Asks every twin of every shard what it has saved. Earlier answers are forgotten. */
  void inquire();

  /** The least of their answers, each of which is nothing until it has come. */
  Saved saved();

  /** The depot's own parts have read the entries before this one. */
  long position();

  /** Whether a program keeps state at this depot. If that is not known yet, it does. */
  boolean keepsState(long program);

  /** Calls back later, with nothing if it cannot be had just now. */
  void snapshot(long program, Consumer<Optional<Snapshot>> done);
}
