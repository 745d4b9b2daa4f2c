package dev.tallymark.server.http;

import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.link.Linker;
import dev.tallymark.language.link.ModuleText;
import dev.tallymark.node.fleet.Deployment;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;

/** Deployed programs, as others import them. Any thread may use it. */
final class ImportedPrograms {
  /** By stored text, so that the thread which serves calls parses a version only once. */
  private static final Map<String, Optional<ModuleText>> PARSED =
      Collections.synchronizedMap(new WeakHashMap<>());

  private ImportedPrograms() {}

  /** Its newest version. Empty if this build cannot read that text. */
  static Optional<Linker.Found> of(Deployment program) {
    var stored = new LinkedText(program.source());
    Optional<ModuleText> text = PARSED.get(program.source());
    if (text == null) {
      text = ModuleText.ofProgram(new Source(program.name(), stored.ownText())).value();
      // A value that held its own key would stay for ever.
      PARSED.put(program.source(), text.map(ImportedPrograms::copy));
    }
    int version = program.history().getLast().number();
    return text.map(parsed -> new Linker.Found(version, parsed, Optional.of(stored)));
  }

  private static ModuleText copy(ModuleText text) {
    return new ModuleText(
        String.valueOf(text.source().toCharArray()), text.ownNames(), text.imports());
  }
}
