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
}
