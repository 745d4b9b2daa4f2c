package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.language.core.Literal;
import java.util.List;
import java.util.Map;

/**
 * Relations that feed each other, and so share a stage, with the routes that their steps need.
 *
 * @param entries where the depots must send what they derive of each relation
 * @param keys for each relation that has one, the key by which its tuples lie when derived: each is
 *     on the shard that it hashes to and on no other. Those of the others are on some shard or
 *     more.
 */
record Unit(
    List<String> relations,
    List<Routed> steps,
    Map<String, Route> entries,
    Map<String, List<Integer>> keys) {

  /** A step, and a route for each atom that its stage does not compute for itself. */
  record Routed(Step step, Map<Literal.Atom, Route> routes) {}
}
