package dev.tallymark.node.fleet;

import dev.tallymark.language.core.Schema;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * What a fleet is founded with. It is configuration, the same at every node, and never changes.
 *
 * @param statics the tuples of each static relation, in the form of {@code Values}
 * @param closeAllowanceMillis with a wall clock, how far behind it depots close by themselves
 * @param fleet version 0 of the catalog
 * @param quotas the exception: no answer depends on them, so they may change between starts
 */
public record Genesis(
    Schema schema,
    Map<String, List<byte[]>> statics,
    OptionalLong closeAllowanceMillis,
    Fleet fleet,
    Quotas quotas) {
  public Genesis(
      Schema schema,
      Map<String, List<byte[]>> statics,
      OptionalLong closeAllowanceMillis,
      Fleet fleet) {
    this(schema, statics, closeAllowanceMillis, fleet, Quotas.DEFAULT);
  }
}
