package dev.tallymark.oracle.change;

import dev.tallymark.oracle.Case;
import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.naive.Derivations;

/**
 * One text with one set of tables.
 *
 * @param model what it derives alone, from all the facts
 */
public record Version(String text, Derivations model, Beginning beginning) {
  public static Version of(Case alone, Beginning beginning) {
    Derivations model = alone.oracle().derivations(alone.facts(), Event.horizon(alone.history()));
    return new Version(alone.program(), model, beginning);
  }

  /** Comments and layout are no edit. */
  boolean hasTheRulesOf(Version other) {
    return bare(text).equals(bare(other.text));
  }

  private static String bare(String text) {
    return text.replaceAll("//.*|\\s", "");
  }
}
