package dev.tallymark.language.declare;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import dev.tallymark.language.text.Findings;
import dev.tallymark.language.text.Spelling;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Checks {@code .input}, {@code .output} and {@code .printsize}. */
public final class Directives {
  private static final List<String> OPTIONS = List.of("IO", "filename", "delimiter", "headers");

  private Directives() {}

  public static List<Directive> check(Tree tree, Declarations declarations, Findings findings) {
    var directives = new ArrayList<Directive>();
    for (var io : tree.all(Statement.Io.class)) {
      var options = options(io, findings);
      declarations
          .find(io.relation())
          .ifPresent(
              signature -> {
                boolean input = io.kind() == Directive.Kind.INPUT;
                if (signature.isState() && io.kind() == Directive.Kind.OUTPUT) {
                  clash(io, signature).ifPresent(findings::add);
                }
                if ((signature.isState() && io.kind() != Directive.Kind.OUTPUT)
                    || (signature.relation().isReference() && !input)
                    || (signature.isFromSchema() && input)) {
                  findings.add(misplaced(io, signature));
                } else {
                  directives.add(new Directive(io.kind(), signature.name(), options, io.span()));
                }
              });
    }
    return List.copyOf(directives);
  }

  private static Optional<Diagnostic> clash(Statement.Io io, Signature state) {
    return state.columnNames().stream()
        .filter(List.of(StateOutput.AT, StateOutput.CHANGE)::contains)
        .findFirst()
        .map(
            column ->
                Diagnostic.error(
                        "duplicate",
                        "the output of state `%s` would have two columns `%s`"
                            .formatted(state.name(), column),
                        io.relation().span(),
                        "this adds `at` and `change`")
                    .help("give the state's column another name"));
  }

  private static Diagnostic misplaced(Statement.Io io, Signature signature) {
    String name = "`" + signature.name() + "`";
    Span span = io.relation().span();
    boolean input = io.kind() == Directive.Kind.INPUT;
    if (signature.relation().isReference() && !input) {
      return Diagnostic.error(
              "misplaced",
              "reference " + name + " cannot be an output",
              span,
              "this changes over time")
          .help(
              "output a relation that reads it at given times, with `"
                  + signature.name()
                  + "{...} @ t`");
    }
    if (signature.isState()) {
      return Diagnostic.error(
              "misplaced",
              "state " + name + (input ? " cannot be an input" : " has no one size"),
              span,
              "this changes over time")
          .help(
              input
                  ? "read a relation from the file, and insert from it with `+"
                      + signature.outline()
                      + " @ t :- ...`"
                  : "output a relation that reads it at given times, with `"
                      + signature.outline()
                      + " @ t`");
    }
    return Diagnostic.warning(
            "ignored", name + " is an input already", span, "declared by the schema")
        .help("remove this directive");
  }

  private static Map<String, String> options(Statement.Io io, Findings findings) {
    var options = new LinkedHashMap<String, String>();
    for (var option : io.options()) {
      String key = option.key().text();
      String value = option.value();
      boolean supported =
          switch (key) {
            case "IO" ->
                value.equals("file")
                    || (value.equals("stdout") && io.kind() != Directive.Kind.INPUT);
            case "filename", "delimiter" -> !value.isEmpty() && value.indexOf('\0') < 0;
            case "headers" -> value.equals("true") || value.equals("false");
            default -> false;
          };
      if (!supported) {
        var error =
            Diagnostic.error(
                "not-supported",
                "the option `" + key + "=" + value + "` is not supported",
                option.key().span(),
                "here");
        findings.add(
            Spelling.suggest(
                error,
                key,
                OPTIONS,
                "the options are IO=file, IO=stdout, filename, delimiter and headers"));
      }
      options.put(key, value);
    }
    return Collections.unmodifiableMap(options);
  }
}
