package dev.tallymark.oracle.change;

import dev.tallymark.oracle.Case;
import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.naive.Derivations;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * One text with one set of tables.
 *
 * @param model what it derives alone, from all the facts
 * @param tables none if they are not known
 */
public record Version(
    String text, Derivations model, Beginning beginning, Map<String, List<List<Object>>> tables) {
  private static final Pattern LATENESS = Pattern.compile("\\.late \\w+ \\w+");
  private static final Pattern FILTER = Pattern.compile("status: (\"\\w+\"|_)");
  private static final Pattern CALENDAR =
      Pattern.compile("\\b(start|end)_of\\([^\"]*\"(?!hour|minute|second)");

  public Version(String text, Derivations model, Beginning beginning) {
    this(text, model, beginning, Map.of());
  }

  public static Version of(Case alone, Beginning beginning) {
    Derivations model = alone.oracle().derivations(alone.facts(), Event.horizon(alone.history()));
    return new Version(alone.program(), model, beginning, alone.statics());
  }

  /** Comments and layout are no edit. */
  boolean hasTheRulesOf(Version other) {
    return bare(text).equals(bare(other.text));
  }

  boolean differsAtMostInItsLateness(Version other) {
    return bare(LATENESS.matcher(text).replaceAll(""))
        .equals(bare(LATENESS.matcher(other.text).replaceAll("")));
  }

  /** A filter here is the status that an atom asks for, or its wildcard. */
  boolean hasOtherTablesAndFiltersOnly(Version other) {
    return !tables.equals(other.tables)
        && bare(FILTER.matcher(text).replaceAll(""))
            .equals(bare(FILTER.matcher(other.text).replaceAll("")));
  }

  boolean readsTheCalendar() {
    return CALENDAR.matcher(text).find();
  }

  private static String bare(String text) {
    return text.replaceAll("//.*|\\s", "");
  }
}
