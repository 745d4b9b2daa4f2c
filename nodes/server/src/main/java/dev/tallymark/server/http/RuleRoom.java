package dev.tallymark.server.http;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the rules that questions keep at their node while they are under way. A short call of
 * {@code why} holds those of the whole program. Any thread may use it.
 */
final class RuleRoom {
  /** For each literal and each argument, with its analysis and its copies in probes. */
  private static final int HEAP_BYTES_PER_PART = 400;

  private static final int PARTS_FOR_ONE_ASKER = 8;
  private static final int PARTS_FOR_ALL = 6;

  /** So small a question is never kept out. The number of calls bounds those. */
  private static final int PARTS_FOR_A_SMALL_CALL = 8_192;

  private record Held(String author, long bytes) {}

  private final long heapBytes;

  /** By the call that holds them. */
  private final Map<Object, Held> held = new HashMap<>();

  RuleRoom(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  /** Adds the rules to what the call holds, unless there is no room. One call may have more. */
  boolean hold(Object call, String author, Program rules) {
    return hold(
        call,
        author,
        HEAP_BYTES_PER_PART * rules.rules().stream().mapToLong(RuleRoom::partsOf).sum());
  }

  private synchronized boolean hold(Object call, String author, long bytes) {
    long own = bytes;
    long all = bytes;
    for (Held other : held.values()) {
      all += other.bytes;
      own += other.author.equals(author) ? other.bytes : 0;
    }
    boolean fits =
        held.keySet().stream().allMatch(call::equals)
            || bytes <= heapBytes / PARTS_FOR_A_SMALL_CALL
            || (own <= heapBytes / PARTS_FOR_ONE_ASKER && all <= heapBytes / PARTS_FOR_ALL);
    if (fits) {
      held.merge(
          call, new Held(author, bytes), (was, more) -> new Held(author, was.bytes + more.bytes));
    }
    return fits;
  }

  synchronized void release(Object call) {
    held.remove(call);
  }

  private static long partsOf(Rule rule) {
    long parts = 2L + rule.head().arguments().size() + rule.body().size();
    for (Literal.Atom atom : Literals.atoms(rule.body())) {
      parts += atom.arguments().size();
    }
    return parts;
  }
}
