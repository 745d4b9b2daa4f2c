package dev.tallymark.tally.replace;

import dev.tallymark.language.core.Result;
import dev.tallymark.node.fleet.CompiledProgram;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The runs that a node has planned for changes which have not been made. Most that fail, as for a
 * silent node, are asked for again. Any thread may use it.
 */
final class RecentPlans {
  /** A plan is kept compressed, and is mostly a few kilobytes. */
  private static final int MOST = 256;

  private final Map<List<Object>, Result<Optional<CompiledProgram>>> plans =
      Collections.synchronizedMap(new LinkedHashMap<>());

  /** The key must hold all that the plan depends on. */
  Result<Optional<CompiledProgram>> of(
      List<Object> key, Supplier<Result<Optional<CompiledProgram>>> planning) {
    if (plans.get(key) instanceof Result<Optional<CompiledProgram>> known) {
      return known;
    }
    Result<Optional<CompiledProgram>> made = planning.get();
    if (plans.size() >= MOST) {
      forget();
    }
    plans.put(key, made);
    return made;
  }

  void forget() {
    plans.clear();
  }
}
