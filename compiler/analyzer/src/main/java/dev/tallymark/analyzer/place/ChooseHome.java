package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.rewrite.Steps;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.CRC32;

/**
 * Chooses the shard on which a plan's tuples meet if they have no key. A hash of its rules spreads
 * such programs over the shards.
 */
final class ChooseHome {
  private ChooseHome() {}

  static void apply(List<Outline> outlines, int shards) {
    var hash = new CRC32();
    outlines.stream()
        .flatMap(outline -> outline.steps.stream())
        .forEach(
            step ->
                hash.update(Printer.print(Steps.asRule(step)).getBytes(StandardCharsets.UTF_8)));
    moveTo((int) (hash.getValue() % shards), outlines);
  }

  /** Programs that gather one stream by one key meet on one shard, to share its arrangement. */
  static int of(ArrangementSpec gathered, int shards) {
    return (gathered.stream() + gathered.key()) % shards;
  }

  static void moveTo(int home, List<Outline> outlines) {
    for (Outline outline : outlines) {
      List<Send> sends = List.copyOf(outline.sends);
      outline.sends.clear();
      for (Send send : sends) {
        outline.sends.add(
            send instanceof Send.ByKey(var relation, int stage, var key, _, _) && key.isEmpty()
                ? new Send.ByKey(relation, stage, key, home)
                : send);
      }
    }
  }
}
