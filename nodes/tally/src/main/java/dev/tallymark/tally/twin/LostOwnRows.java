package dev.tallymark.tally.twin;

import dev.tallymark.analyzer.OwnCopies;
import dev.tallymark.analyzer.OwnCopies.Copy;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LostLog;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Need;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Does for a program's own rows of references what {@code LostKeys} does for an arrangement. It
 * makes the tuples that the office would send if it deleted every key at the time of its snapshot.
 */
final class LostOwnRows {
  private LostOwnRows() {}

  /**
   * At rest. Empty unless the program has just what the lost log had closed.
   *
   * @param reach how far the program has come in that log
   */
  static Optional<List<Item>> deletions(Evaluation program, Reach reach, Reach restart) {
    return OwnCopies.of(program.planned().plan())
        .filter(copies -> copies.stream().allMatch(one -> isClosed(program, one, reach, restart)))
        .map(
            copies -> {
              var items = new ArrayList<Item>();
              for (Copy copy : copies) {
                delete(program, copy, restart.mark(copy.stream()).through() + 1, items);
              }
              return items;
            });
  }

  private static boolean isClosed(Evaluation program, Copy copy, Reach reach, Reach restart) {
    long closed = reach.mark(copy.stream()).through();
    return LostLog.leadsTo(reach, restart, copy.stream())
        && columnOf(program, copy, copy.clock()).stream().allMatch(at -> (Long) at <= closed);
  }

  private static void delete(Evaluation program, Copy copy, long time, List<Item> items) {
    if (copy.hasDeletions()) {
      items.add(sent(program, copy.send(), List.of(time), time));
    }
    if (!(copy.ends().orElse(null) instanceof Compaction.Superseded ends)) {
      return;
    }
    List<Send> sends = sendsOf(program);
    int send = sends.stream().map(Send::relation).toList().indexOf(ends.by());
    List<List<Object>> columns =
        ends.columns().stream().map(column -> columnOf(program, copy, column)).toList();
    IntStream.range(0, columns.getFirst().size())
        .mapToObj(
            row -> {
              var change = new ArrayList<>(columns.stream().map(all -> all.get(row)).toList());
              change.set(ends.columns().indexOf(copy.clock()), time);
              return change;
            })
        .distinct()
        .forEach(change -> items.add(sent(program, send, change, time)));
  }

  private static List<Object> columnOf(Evaluation program, Copy copy, int column) {
    Send send = sendsOf(program).get(copy.send());
    var values = new ArrayList<Object>();
    program
        .engine(TallyStage.targetOf(send))
        .forEachValue(send.relation(), column, value -> values.addAll(Values.decode(value)));
    return values;
  }

  private static List<Send> sendsOf(Evaluation program) {
    return program.planned().plan().stages().getFirst().sends();
  }

  private static Item sent(Evaluation program, int send, List<Object> values, long stamp) {
    return new Item.Derived(
        program.id(), 0, send, new Tuple(Values.encode(values), stamp, Need.NOTHING));
  }
}
