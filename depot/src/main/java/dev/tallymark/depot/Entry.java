package dev.tallymark.depot;

import dev.tallymark.seal.Mark;
import java.util.List;

/** One entry of a depot's log. */
public sealed interface Entry {
  /** Facts that the depot did not hold before, in the form of {@code Values}. */
  record Facts(int stream, List<byte[]> rows) implements Entry {}

  /** The marks of all streams after a close, by their numbers in the schema. */
  record Close(List<Mark> marks) implements Entry {}

  /**
   * The news of another depot, which will have no facts up to {@code at}. No close before this
   * entry is above that time (I7).
   */
  record Join(String depot, long at) implements Entry {}

  /**
   * A piece of a program's state after the entries before a position. It is in the log so that it
   * is on both members, and on whichever node takes the place of one (I8).
   *
   * @param program its {@code Deployment.mark}
   * @param earlier in the last piece, where the others are
   */
  record State(long program, long position, boolean last, List<Long> earlier, byte[] piece)
      implements Entry {}

  /** Facts that are not closed yet, once more, because their entry is about to expire. */
  record Carried(Facts facts) implements Entry {}

  /**
   * Once this is committed, the log starts at {@code start}. {@code Base} says what the rest mean.
   *
   * @param carries whether the entries just before it are {@link Carried}
   */
  record Expire(long start, long through, List<Long> forgotten, List<Long> facts, boolean carries)
      implements Entry {}
}
