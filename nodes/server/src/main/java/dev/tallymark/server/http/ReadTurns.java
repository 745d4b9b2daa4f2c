package dev.tallymark.server.http;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Lets one call at a time gather what it will reply with. {@link ReplyMemory} can count that only
 * once it is there, so calls that came together would all have gathered theirs first.
 */
final class ReadTurns {
  private final SequencedMap<Exchange, Runnable> waiting = new LinkedHashMap<>();

  /** Once for each exchange, before its first turn. */
  void join(Exchange exchange) {
    exchange.whenFinished(() -> end(exchange));
  }

  /** The turn lasts until {@link #end}, or until the exchange is over. */
  void take(Exchange exchange, Runnable read) {
    waiting.put(exchange, read);
    if (waiting.size() == 1) {
      exchange.later(read);
    }
  }

  /** The next turn begins after the present step. */
  void end(Exchange exchange) {
    boolean wasItsTurn = !waiting.isEmpty() && waiting.firstEntry().getKey().equals(exchange);
    waiting.remove(exchange);
    if (wasItsTurn && waiting.firstEntry() instanceof Map.Entry<Exchange, Runnable> next) {
      next.getKey().later(next.getValue());
    }
  }
}
