package dev.tallymark.language;

import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.declare.Declarations;
import dev.tallymark.language.declare.Directives;
import dev.tallymark.language.declare.Lateness;
import dev.tallymark.language.declare.Schemas;
import dev.tallymark.language.link.Imports;
import dev.tallymark.language.parse.Parser;
import dev.tallymark.language.rules.Clauses;
import dev.tallymark.language.rules.InputUnions;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.language.rules.StateOutputs;
import dev.tallymark.language.rules.Sums;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import dev.tallymark.language.text.Findings;
import java.util.List;
import java.util.Optional;

/**
 * The front of the compiler. It parses, resolves declarations, and then expands, scopes, types and
 * lowers each clause. What a rule waits for, and whether it ever can be final, is the analyzer's.
 */
public final class Language {
  private Language() {}

  /** The syntax of a schema or a program. */
  public static Result<Tree> parse(Source source) {
    var findings = new Findings();
    return findings.result(Parser.parse(source, findings));
  }

  public static Result<Schema> schema(Source source) {
    var findings = new Findings();
    return findings.result(
        Parser.parse(source, findings).map(tree -> Schemas.check(tree, findings)));
  }

  public static Result<Program> check(Schema schema, Source source) {
    var findings = new Findings();
    return findings.result(
        Parser.parse(source, findings)
            .flatMap(tree -> Imports.check(tree, schema, findings))
            .map(tree -> program(schema, tree, findings)));
  }

  /** The outputs that a program declares, whether or not its rules are accepted. */
  public static List<Relation> outputs(Schema schema, Source source) {
    return Parser.parse(source, new Findings()).stream()
        .map(tree -> program(schema, withoutRules(tree), new Findings()))
        .flatMap(program -> program.outputs().stream().map(program::relation))
        .toList();
  }

  private static Tree withoutRules(Tree tree) {
    return new Tree(
        tree.source(),
        tree.statements().stream().filter(one -> !(one instanceof Statement.Clause)).toList());
  }

  /** What has become of the sums in a text that a build before formats 11 planned. */
  public static Sums.Stored storedSums(Schema schema, Source source) {
    return written(schema, source)
        .map(written -> Sums.stored(written, new LinkedText(source.text()).hasMarkOfSums()))
        .orElse(Sums.Stored.THE_SAME);
  }

  /** See {@link Sums#countedColumns}. */
  public static long countedColumns(Schema schema, Source source) {
    return written(schema, source).map(Sums::countedColumns).orElse(0L);
  }

  private static Optional<Program> written(Schema schema, Source source) {
    var findings = new Findings();
    return Parser.parse(source, findings)
        .flatMap(tree -> Imports.check(tree, schema, findings))
        .map(tree -> written(schema, tree, findings));
  }

  private static Program program(Schema schema, Tree tree, Findings findings) {
    Program written = Sums.overEveryFact(written(schema, tree, findings), findings);
    return InputUnions.expand(LateUnions.expand(written, Lateness.check(tree, written, findings)));
  }

  private static Program written(Schema schema, Tree tree, Findings findings) {
    Declarations declarations = Declarations.ofProgram(schema, tree, findings);
    List<Directive> directives = Directives.check(tree, declarations, findings);
    Clauses.Lowered lowered = Clauses.lower(tree, declarations, findings);
    List<String> outputs =
        directives.stream()
            .filter(d -> d.kind() == Directive.Kind.OUTPUT)
            .map(Directive::relation)
            .distinct()
            .toList();
    return StateOutputs.expand(
        new Program(schema, lowered.relations(), lowered.rules(), outputs, directives),
        declarations);
  }
}
