package dev.tallymark.tally.share;

import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.engine.Tuple;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Item;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Takes each tuple of an extract once, and offers it to the programs of a twin that read it. */
public final class Sharing {
  private record Reader(long program, int send, long since) {}

  private final Map<Long, List<Reader>> readers = new HashMap<>();

  public void add(Planned planned) {
    for (Extract extract : planned.extracts()) {
      readers
          .computeIfAbsent(extract.id(), _ -> new ArrayList<>())
          .add(new Reader(planned.id(), extract.send(), planned.program().since()));
    }
  }

  public void remove(long program) {
    readers.values().forEach(list -> list.removeIf(reader -> reader.program == program));
    readers.values().removeIf(List::isEmpty);
  }

  public void take(Item.Shared shared, Consumer<Item.Derived> taker) {
    for (Reader reader : readers.getOrDefault(shared.extract(), List.of())) {
      for (Tuple tuple : shared.tuples()) {
        if (tuple.stamp() >= reader.since) {
          taker.accept(new Item.Derived(reader.program, 0, reader.send, tuple));
        }
      }
    }
  }
}
