package dev.tallymark.tally.disclose;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.QuestionName;

/**
 * In whose name values are disclosed.
 *
 * @param version of the catalog, which a depot must have before it discloses any
 */
public record DisclosureAccount(
    String program, long origin, long version, Priority lane, String author) {
  public static DisclosureAccount of(Deployment program, String author) {
    return new DisclosureAccount(
        program.name(), program.origin(), program.id(), program.priority(), author);
  }

  /** For a question that the catalog does not hold. A depot need only know the fleet's caps. */
  public static DisclosureAccount ofLookup(Fleet fleet, String author) {
    long version = fleet.blinding().caps().isEmpty() ? 0 : fleet.version();
    return new DisclosureAccount(QuestionName.ASK, 0, version, Priority.BACKGROUND, author);
  }
}
