package dev.tallymark.language.link;

import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.parse.Parser;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import dev.tallymark.language.text.Findings;
import java.util.List;
import java.util.Optional;

/**
 * A module that has been parsed, so that linking it need not do that again.
 *
 * @param ownNames the rising offsets at which it names a relation or type that it declares
 */
public record ModuleText(String source, List<Integer> ownNames, List<String> imports) {
  /** Only its syntax is checked. The rest is checked as a part of a program. */
  public static Result<ModuleText> parse(Source written) {
    return parse(written, true);
  }

  /** The same for a text that may have outputs. An importer reads those as it does any relation. */
  public static Result<ModuleText> ofProgram(Source written) {
    return parse(written, false);
  }

  private static Result<ModuleText> parse(Source written, boolean refusesOutputs) {
    var findings = new Findings();
    var source = new Source(written.name(), LinkedText.withoutHeadings(written.text()));
    Optional<Tree> parsed = Parser.parse(source, findings);
    if (refusesOutputs) {
      parsed.ifPresent(
          tree -> tree.all(Statement.Io.class).forEach(io -> findings.add(Imports.ofModule(io))));
    }
    return findings.result(
        parsed.map(
            tree ->
                new ModuleText(
                    source.text(), OwnNames.offsetsIn(tree), Parser.imports(source.text()))));
  }

  /** As a program has it that imports it under this name. */
  public LinkedText.Import importedAs(String module) {
    return LinkedText.Import.of(module, qualifiedBy(module));
  }

  /** With the module's name before each of its own. */
  private String qualifiedBy(String module) {
    var text = new StringBuilder();
    int copied = 0;
    for (int offset : ownNames) {
      text.append(source, copied, offset).append(module).append('.');
      copied = offset;
    }
    return text.append(source, copied, source.length()).toString();
  }
}
