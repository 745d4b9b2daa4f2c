package dev.tallymark.bench.run;

import java.util.List;
import java.util.Map;

/**
 * When half of a group had finished, when nine tenths had, and when the last one had. The time from
 * nine tenths to the last is the long tail.
 */
public record Finishes(long half, long nineTenths, long last, String lastName) {
  /** From each member's time, of which there is at least one. */
  static Finishes of(Map<String, Long> times) {
    List<Map.Entry<String, Long>> sorted =
        times.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
    return new Finishes(
        sorted.get(Math.ceilDiv(sorted.size(), 2) - 1).getValue(),
        sorted.get(Math.ceilDiv(9 * sorted.size(), 10) - 1).getValue(),
        sorted.getLast().getValue(),
        sorted.getLast().getKey());
  }
}
