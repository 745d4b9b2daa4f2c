package dev.tallymark.depot;

import dev.tallymark.node.link.Saved;
import dev.tallymark.seal.Out;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Those who read a depot's log in one lane, as one who wants to shorten it sees them. */
public interface Readers {
  /** A stateful part, as it is after the entries before a position. */
  record Snapshot(long position, byte[] state) {
    /** Joins the pieces of a state that was written into a log, given the last of them. */
    public static Snapshot of(Entry.State last, LongFunction<Entry> log) {
      var whole = new Out();
      last.earlier().forEach(at -> whole.raw(((Entry.State) log.apply(at)).piece()));
      return new Snapshot(last.position(), whole.raw(last.piece()).toBytes());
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
