package dev.tallymark.tally.exchange;

import java.util.SortedMap;
import java.util.TreeMap;

/** A value for each of many programs, nearly all of which have the usual one (I6). */
public record Mostly<T>(T usual, SortedMap<Long, T> exceptions) {
  public Mostly(T usual) {
    this(usual, new TreeMap<>());
  }

  public T of(long program) {
    return exceptions.getOrDefault(program, usual);
  }
}
