package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Program;
import java.util.List;
import java.util.Optional;

/** Evaluates a program with one output, which reads no stream and no tick. */
@FunctionalInterface
public interface TableReader {
  /**
   * Each value is a string, or the bits of a number. Empty if it takes too much work or memory, or
   * if a table is gone.
   */
  Optional<List<List<Object>>> answers(Program program);
}
