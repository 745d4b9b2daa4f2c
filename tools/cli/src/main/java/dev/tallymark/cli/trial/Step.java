package dev.tallymark.cli.trial;

import java.util.List;
import java.util.SortedSet;

/** One line of a test. */
sealed interface Step {
  int line();

  /** Of a stream or a static relation. */
  record Fact(int line, Atom atom) implements Step {}

  /** With no depots or no streams named, all of them. */
  record Close(int line, List<Integer> streams, List<String> depots, long through)
      implements Step {}

  record Depots(int line, List<String> names) implements Step {}

  record Since(int line, long time) implements Step {}

  /** Lines of these that follow each other list exactly the answers that are new. */
  sealed interface Expectation extends Step {}

  record Answer(int line, Atom pattern) implements Expectation {}

  record Nothing(int line) implements Expectation {}

  record NotYet(int line, Atom pattern) implements Expectation {}

  record WaitingFor(int line, SortedSet<String> depots) implements Expectation {}
}
