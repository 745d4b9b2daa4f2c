package dev.tallymark.language.declare;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.syntax.Name;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import dev.tallymark.language.text.Findings;
import dev.tallymark.language.text.Limits;
import dev.tallymark.language.text.Spelling;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The types, relations and states that a source may name. */
public final class Declarations {
  private final Findings findings;
  private final Schema schema;
  private final Sorts sorts;
  private final Map<String, Signature> signatures = new LinkedHashMap<>();

  /** Declared with an error. Uses of these are not checked, and not reported again. */
  private final Set<String> broken = new HashSet<>();

  private long columnsInAll;

  Declarations(Tree tree, Schema schema, Findings findings) {
    this.findings = findings;
    this.schema = schema;
    this.sorts = new Sorts(tree, schema.types(), findings);
  }

  Map<String, Type> types() {
    return sorts.primitives();
  }

  public Schema schema() {
    return schema;
  }

  /** A program's own, after the schema's. */
  public static Declarations ofProgram(Schema schema, Tree tree, Findings findings) {
    var declarations = new Declarations(tree, schema, findings);
    Stream.concat(schema.streams().stream(), schema.statics().stream())
        .forEach(r -> declarations.signatures.put(r.name(), Signature.of(r)));
    Set<String> inputs =
        tree.all(Statement.Io.class).stream()
            .filter(io -> io.kind() == Directive.Kind.INPUT)
            .map(io -> io.relation().text())
            .collect(Collectors.toSet());
    for (var declaration : tree.all(Statement.Declaration.class)) {
      String name = declaration.name().text();
      switch (declaration.keyword()) {
        case DECL, STATE ->
            declarations.add(
                declaration, inputs.contains(name) ? new Relation.Input() : new Relation.Derived());
        case STREAM, STATIC, REFERENCE -> {
          declarations.broken.add(name);
          findings.add(
              Diagnostic.error(
                      "misplaced",
                      declaration.keyword() == Statement.Keyword.REFERENCE
                          ? "a program cannot declare a reference"
                          : "a program cannot declare streams or static relations",
                      declaration.name().span(),
                      "this belongs in the schema")
                  .note("there is one schema for the fleet, and it is the operator's")
                  .help(
                      "use `.decl` for a relation of this program; name a schema with `--schema`"));
        }
      }
    }
    return declarations;
  }

  Optional<Signature> add(Statement.Declaration declaration, Relation.Kind kind) {
    Name name = declaration.name();
    if (!isFree(name) || findings.isFull()) {
      return Optional.empty();
    }
    if (declaration.columns().size() > Limits.COLUMNS) {
      findings.add(
          Limits.exceeded(
              "`" + name.text() + "` has more than " + Limits.COLUMNS + " columns",
              name.span(),
              "split it"));
      broken.add(name.text());
      return Optional.empty();
    }
    columnsInAll += declaration.columns().size();
    if (columnsInAll > Limits.COLUMNS_IN_ALL) {
      findings.add(
          Limits.exceeded(
              "there are more than " + Limits.COLUMNS_IN_ALL + " columns in all",
              declaration.span(),
              "split the program"));
      broken.add(name.text());
      return Optional.empty();
    }
    var columns = new ArrayList<Column>();
    var columnSorts = new ArrayList<Sort>();
    var seen = new HashMap<String, Name>();
    for (var attribute : declaration.columns()) {
      checkColumn(attribute, kind, seen);
      sorts
          .find(attribute.type())
          .ifPresent(
              sort -> {
                columnSorts.add(sort);
                columns.add(
                    new Column(attribute.name().text(), sort.primitive(), attribute.role()));
              });
    }
    if (columns.size() < declaration.columns().size()) {
      broken.add(name.text());
      return Optional.empty();
    }
    var relation = new Relation(name.text(), List.copyOf(columns), kind, name.span());
    var signature =
        new Signature(
            relation, List.copyOf(columnSorts), declaration.keyword() == Statement.Keyword.STATE);
    signatures.put(name.text(), signature);
    return Optional.of(signature);
  }

  private boolean isFree(Name name) {
    String quoted = "`" + name.text() + "`";
    if (name.text().equals("match") || name.text().equals("contains")) {
      findings.add(
          Diagnostic.error(
              "duplicate", quoted + " is a built-in test", name.span(), "choose another name"));
      return false;
    }
    Signature first = signatures.get(name.text());
    if (first != null) {
      findings.add(
          Diagnostic.error("duplicate", quoted + " is declared twice", name.span(), "again here")
              .label(first.relation().span(), "first here"));
    }
    return first == null;
  }

  private void checkColumn(
      Statement.Attribute attribute, Relation.Kind kind, Map<String, Name> seen) {
    Name name = attribute.name();
    Name first = seen.putIfAbsent(name.text(), name);
    if (first != null) {
      findings.add(
          Diagnostic.error(
                  "duplicate",
                  "there are two columns named `" + name.text() + "`",
                  name.span(),
                  "the second")
              .label(first.span(), "the first"));
    }
    if (attribute.defaultValue().isPresent()
        && !(kind instanceof Relation.Stream || kind instanceof Relation.Static)) {
      findings.add(
          Diagnostic.error(
              "misplaced",
              "only the schema's columns can have defaults",
              attribute.defaultValue().get().span(),
              "remove this"));
    }
    if (attribute.isKey() && !(kind instanceof Relation.Stream stream && !stream.key().isEmpty())) {
      findings.add(
          Diagnostic.error(
                  "misplaced",
                  "only a reference's columns can be `key`",
                  name.span(),
                  "not in a reference")
              .help("remove `key`"));
    }
    if (attribute.role() != Column.Role.PLAIN && !(kind instanceof Relation.Stream)) {
      String role = attribute.role().name().toLowerCase(Locale.ROOT);
      findings.add(
          Diagnostic.error(
                  "misplaced",
                  "only a stream's columns can be `" + role + "`",
                  name.span(),
                  "not in a stream")
              .help("remove `" + role + "`"));
    }
  }

  public ColumnLayout layout(Signature signature) {
    return schema.layout(signature.relation());
  }

  /** False of a reference's companion. */
  public boolean isDeclaredReference(Signature signature) {
    return schema.references().contains(signature.relation());
  }

  public Sorts sorts() {
    return sorts;
  }

  public Collection<Signature> all() {
    return signatures.values();
  }

  public boolean declares(String name) {
    return signatures.containsKey(name) || broken.contains(name);
  }

  /** Empty after an error, here or in the declaration. */
  public Optional<Signature> find(Name name) {
    if (!declares(name.text()) && !findings.isFull()) {
      boolean hasSchema = !signatures.isEmpty() && all().iterator().next().isFromSchema();
      findings.add(
          Spelling.suggest(
              Diagnostic.error(
                  "unknown-relation",
                  "unknown relation `" + name.text() + "`",
                  name.span(),
                  "not declared"),
              name.text(),
              signatures.keySet(),
              name.text().contains(".")
                  ? "its module declares no such relation"
                  : "declare it with `.decl "
                      + name.text()
                      + "(...)`"
                      + (hasSchema ? "" : ", or name the schema that has it with `--schema`")));
    }
    return Optional.ofNullable(signatures.get(name.text()));
  }
}
