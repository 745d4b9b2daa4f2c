package dev.tallymark.language.link;

import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.parse.Parser;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.function.BiConsumer;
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
    return link(program, modules, modules);
  }

  /** The same, where what the program itself imports is looked up apart from what modules do. */
  public static Source link(
      Source program,
      Function<String, Optional<Found>> ofProgram,
      Function<String, Optional<Found>> ofModules) {
    var versions = new LinkedHashMap<LinkedText.Import, Integer>();
    var wanted = new ArrayDeque<String>();
    var seen = new HashSet<String>();
    BiConsumer<String, Found> add =
        (name, found) -> {
          versions.merge(found.text.importedAs(name), found.version, Math::max);
          if (found.pinned.orElse(null) instanceof LinkedText stored) {
            stored.imported().forEach((one, version) -> versions.merge(one, version, Math::max));
          } else {
            seen.add(name);
            wanted.addAll(found.text.imports());
          }
        };
    for (String name : Parser.imports(program.text())) {
      ofProgram.apply(name).ifPresent(found -> add.accept(name, found));
    }
    while (wanted.poll() instanceof String name) {
      if (seen.add(name)) {
        ofModules.apply(name).ifPresent(found -> add.accept(name, found));
      }
    }
    var text = new StringBuilder(LinkedText.withoutHeadings(program.text()));
    versions.forEach(
        (one, version) -> text.append(LinkedText.section(one.name(), version, one.text())));
    return new Source(program.name(), text.toString());
  }
}
