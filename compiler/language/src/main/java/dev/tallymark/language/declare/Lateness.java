package dev.tallymark.language.declare;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.syntax.Name;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import dev.tallymark.language.text.Findings;
import dev.tallymark.language.text.Spelling;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Checks {@code .late}, and says how late each stream's facts may be and still count. */
public final class Lateness {
  /** A clock plus this much cannot overflow. */
  private static final Duration LONGEST = Duration.ofDays(36_500);

  private Lateness() {}

  /** In milliseconds, for each stream that has one from the program or else from the schema. */
  public static SortedMap<String, Long> check(Tree tree, Program program, Findings findings) {
    Schema schema = program.schema();
    var lateness = new TreeMap<>(schema.lateness());
    var stated = new HashMap<String, Span>();
    for (Statement.Late late : tree.all(Statement.Late.class)) {
      String stream = late.stream().text();
      checkLength(late.millis(), late.span(), findings);
      if (schema.find(stream).filter(Relation::isReference).isPresent()) {
        findings.add(
            Diagnostic.error(
                "misplaced", "a reference has no late rows", late.span(), "remove this"));
      } else if (schema.streamNumber(stream) < 0 || schema.sourceOf(stream).isPresent()) {
        findings.add(notAStream(late.stream(), schema));
      } else if (stated.putIfAbsent(stream, late.span()) instanceof Span first
          && !Long.valueOf(late.millis()).equals(lateness.get(stream))) {
        findings.add(
            Diagnostic.error(
                    "duplicate",
                    "`" + stream + "` has two different `.late`",
                    late.span(),
                    "again here")
                .label(first, "first here")
                .help("keep one: it holds for the whole program"));
      } else {
        lateness.put(stream, late.millis());
      }
    }
    lateness.forEach(
        (stream, millis) -> {
          if (!stated.containsKey(stream)) {
            firstUse(Schema.companionOf(stream), program)
                .ifPresent(use -> findings.add(unstated(stream, use)));
          }
          if (millis > 0) {
            directivesOn(stream, program)
                .forEach(output -> findings.add(punctualOnly(stream, output)));
          }
        });
    return lateness;
  }

  static void checkLength(long millis, Span span, Findings findings) {
    if (millis > LONGEST.toMillis()) {
      findings.add(
          Diagnostic.error("out-of-range", "this lateness is too long", span, "out of range")
              .help(
                  "answers that wait come that much later. Write at most `%dd`"
                      .formatted(LONGEST.toDays())));
    }
  }

  private static Optional<Span> firstUse(String relation, Program program) {
    return Stream.concat(
            program.rules().stream().flatMap(rule -> uses(relation, rule.body())),
            directivesOn(relation, program))
        .findFirst();
  }

  private static Stream<Span> directivesOn(String relation, Program program) {
    return program.directives().stream()
        .filter(directive -> directive.relation().equals(relation))
        .map(Directive::span);
  }

  private static Stream<Span> uses(String relation, List<Literal> body) {
    return body.stream()
        .flatMap(
            literal ->
                switch (literal) {
                  case Literal.Atom atom when atom.relation().equals(relation) ->
                      Stream.of(atom.span());
                  case Literal.Point point -> uses(relation, point.body());
                  default -> Stream.empty();
                });
  }

  private static Diagnostic notAStream(Name name, Schema schema) {
    var error =
        Diagnostic.error(
            "unknown-relation",
            "`.late` takes a stream that the schema declares, and `" + name.text() + "` is none",
            name.span(),
            "not such a stream");
    if (schema.sourceOf(name.text()).orElse(null) instanceof Relation source) {
      return error.help("write `.late " + source.name() + "`");
    }
    List<String> streams =
        schema.streams().stream()
            .map(Relation::name)
            .filter(stream -> schema.sourceOf(stream).isEmpty())
            .toList();
    return Spelling.suggest(
        error,
        name.text(),
        streams,
        streams.isEmpty()
            ? "name the schema that has it with `--schema`"
            : "the streams are " + String.join(", ", streams));
  }

  private static Diagnostic unstated(String stream, Span use) {
    return Diagnostic.error(
            "unstated-lateness",
            "a program that reads `%s` must state `.late %s`"
                .formatted(Schema.companionOf(stream), stream),
            use,
            "these facts would count twice")
        .note(
            "the schema declares `%s` as `late`, so in a rule it has the late facts too"
                .formatted(stream))
        .help(
            "add the line `.late %s 0s` to read the two apart, or read only `%s`"
                .formatted(stream, stream));
  }

  private static Diagnostic punctualOnly(String stream, Span output) {
    return Diagnostic.warning(
            "late-facts-left-out",
            "this output lacks the late facts of `" + stream + "`",
            output,
            "only a rule reads them with the others")
        .help(
            "output a relation that a rule copies from it, or add `.late %s 0s`".formatted(stream));
  }
}
