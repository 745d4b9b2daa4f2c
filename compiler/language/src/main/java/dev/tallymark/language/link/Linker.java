package dev.tallymark.language.link;

import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.parse.Parser;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Optional;
import java.util.function.Function;

/** Appends to a program the modules that it imports, and those that they import. */
public final class Linker {
  /** A file has the version 0. */
  public record Found(int version, ModuleText text) {}

  private Linker() {}

  /** A module that is not found is left out, and checking the result reports that. */
  public static Source link(Source program, Function<String, Optional<Found>> modules) {
    var linked = new StringBuilder(LinkedText.withoutHeadings(program.text()));
    var wanted = new ArrayDeque<>(Parser.imports(program.text()));
    var seen = new HashSet<>(wanted);
    while (wanted.poll() instanceof String name) {
      if (modules.apply(name).orElse(null) instanceof Found(int version, ModuleText text)) {
        linked.append(LinkedText.section(name, version, text.qualifiedBy(name)));
        text.imports().stream().filter(seen::add).forEach(wanted::add);
      }
    }
    return new Source(program.name(), new LinkedText(linked.toString()).withMeaning().text());
  }
}
