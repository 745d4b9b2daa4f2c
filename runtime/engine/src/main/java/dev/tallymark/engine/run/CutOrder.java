package dev.tallymark.engine.run;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.seal.Cut;
import java.util.List;
import java.util.stream.Stream;

/** Whether one cut includes another, as far as the waits of a stage can tell. */
final class CutOrder {
  private final boolean namesDepots;

  CutOrder(Stage stage) {
    Stream<Wait> keeping =
        stage.tables().stream()
            .flatMap(table -> Stream.concat(table.complete().stream(), table.spent().stream()));
    Stream<Wait> needs =
        stage.strata().stream()
            .flatMap(List::stream)
            .flatMap(step -> step instanceof Step.Decide d ? d.need().stream() : Stream.empty());
    namesDepots =
        Stream.concat(keeping, needs)
            .anyMatch(wait -> wait instanceof Wait.Close c && !(c.owners() instanceof Wait.Every));
  }

  boolean includes(Cut cut, Cut other) {
    for (int stream = 0; stream < other.streams(); stream++) {
      if (cut.through(stream) < other.through(stream)) {
        return false;
      }
    }
    return namesDepots ? cut.includes(other) : cut.ticksKnownThrough() >= other.ticksKnownThrough();
  }
}
