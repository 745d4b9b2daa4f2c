package dev.tallymark.engine.run;

import dev.tallymark.analyzer.plan.Compaction.LateRead;
import dev.tallymark.engine.RowSource;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.query.Query;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Stops a program that is about to read a reference as of a purged time (I8). It is given the
 * values of {@link LateRead#notBefore}.
 */
record PurgedReadCheck(LateRead read, RowSource rows) implements Consumer<Query> {
  @Override
  public void accept(Query asker) {
    if (Arrays.stream(asker.results()).allMatch(time -> time < rows.firstRead())) {
      throw new Runaway(
          "a fact made it read a reference as of a time that the retention has purged. Bound that"
              + " time from below by the clock of each fact that the rule joins, and replace it");
    }
  }
}
