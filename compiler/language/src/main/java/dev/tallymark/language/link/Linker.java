package dev.tallymark.language.link;

import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.parse.Parser;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.function.Function;

/** Appends to a program the modules and programs that it imports, and those that they import. */
public final class Linker {
  /**
   * @param version 0 for a file
   * @param pinned for a deployed program, its stored text, whose sections stand for its imports
   */
  public record Found(int version, ModuleText text, Optional<LinkedText> pinned) {
    public Found(int version, ModuleText text) {
      this(version, text, Optional.empty());
    }
  }

  private Linker() {}

  /** A module that is not found is left out, and checking the result reports that. */
  public static Source link(Source program, Function<String, Optional<Found>> modules) {
    var sections = new LinkedHashSet<String>();
    var wanted = new ArrayDeque<>(Parser.imports(program.text()));
    var seen = new HashSet<>(wanted);
    while (wanted.poll() instanceof String name) {
      if (modules.apply(name).orElse(null) instanceof Found found) {
        sections.add(LinkedText.section(name, found.version, found.text.qualifiedBy(name)));
        found.pinned.ifPresentOrElse(
            stored -> sections.addAll(stored.sectionTexts()),
            () -> found.text.imports().stream().filter(seen::add).forEach(wanted::add));
      }
    }
    var linked =
        new LinkedText(LinkedText.withoutHeadings(program.text()) + String.join("", sections));
    return new Source(program.name(), linked.withMeaning().text());
  }
}
