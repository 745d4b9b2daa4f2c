package dev.tallymark.engine.query;

/** One step without choices: it tests registers, or computes one and fails if it has no value. */
@FunctionalInterface
public interface Check {
  boolean holds(long[] registers);

  static boolean all(Check[] checks, long[] registers) {
    for (Check check : checks) {
      if (!check.holds(registers)) {
        return false;
      }
    }
    return true;
  }
}
