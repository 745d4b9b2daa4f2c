package dev.tallymark.tally.question;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Relation;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** One run of a question's plan, as a lookup or deployed. It is for the thread of its caller. */
public interface QuestionRun {
  /** Which answers it gives. */
  StartPoint covered();

  List<Relation> outputs();

  /** Whether it may lack rows that its rules, as written, would have given. */
  boolean mayWaitLonger();

  /** Waits a few seconds at most. Throws {@link QuestionFailed} instead of giving a failure. */
  Question.Batch next();

  /** Empty unless it is deployed. */
  Optional<Tally.Usage> usage();

  /** For one that is complete, and not yet closed. Empty if some shard did not say. */
  OptionalLong undefinedResults();

  /** Returns once nothing is left of it. */
  void close();
}
