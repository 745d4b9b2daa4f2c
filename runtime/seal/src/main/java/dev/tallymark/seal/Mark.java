package dev.tallymark.seal;

import java.util.List;
import java.util.stream.IntStream;

/** A depot's close of one stream, and how many distinct facts it holds up to that time. */
public record Mark(long through, long count) {
  public static final Mark NONE = new Mark(Time.NEVER, 0);

  public void write(Out out) {
    out.signed(through).natural(count);
  }

  public static Mark read(In in) {
    return new Mark(in.signed(), in.natural());
  }

  /**
   * A stream's mark in a depot's list of them. A stream that the list lacks was added to the schema
   * later. It begins closed as far as all the others are, with no facts, so a depot that has closed
   * everything has closed that too, whether or not it has heard of it.
   */
  public static Mark of(List<Mark> marks, int stream) {
    if (stream < marks.size()) {
      return marks.get(stream);
    }
    return marks.isEmpty()
        ? NONE
        : new Mark(marks.stream().mapToLong(Mark::through).min().orElse(Time.NEVER), 0);
  }

  /** The marks of at least so many streams. */
  public static List<Mark> ofStreams(List<Mark> marks, int streams) {
    return marks.size() >= streams
        ? marks
        : IntStream.range(0, streams).mapToObj(stream -> of(marks, stream)).toList();
  }
}
