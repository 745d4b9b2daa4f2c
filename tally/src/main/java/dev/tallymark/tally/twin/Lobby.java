package dev.tallymark.tally.twin;

import dev.tallymark.seal.flow.FlowName;
import dev.tallymark.seal.flow.Forward;
import java.util.LinkedHashMap;
import java.util.function.BiConsumer;

/**
 * The depots' data that was on its way when the twin withdrew its credit. It waits here, still
 * packed, since unpacked and handed to every reader it could outgrow the memory. To the flows that
 * is a delay in the network, and their windows bound it.
 */
final class Lobby {
  private record Ticket(String from, FlowName flow, long number) {}

  private final LinkedHashMap<Ticket, Forward.Data> waiting = new LinkedHashMap<>();

  void add(String from, Forward.Data data) {
    waiting.putIfAbsent(new Ticket(from, data.flow(), data.number()), data);
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void admitFirst(BiConsumer<String, Forward> receiver) {
    var first = waiting.pollFirstEntry();
    receiver.accept(first.getKey().from, first.getValue());
  }
}
