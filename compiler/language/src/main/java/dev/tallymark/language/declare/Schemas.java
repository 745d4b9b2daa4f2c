package dev.tallymark.language.declare;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.syntax.Name;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import dev.tallymark.language.text.Findings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Checks a schema, and gives each stream its late companion. */
public final class Schemas {
  private static final String RECORDED = "recorded";

  private final Findings findings;
  private final Map<String, ColumnLayout> layouts = new HashMap<>();

  private Schemas(Findings findings) {
    this.findings = findings;
  }

  public static Schema check(Tree tree, Findings findings) {
    return new Schemas(findings).schema(tree);
  }

  private Schema schema(Tree tree) {
    var declarations = new Declarations(tree, Schema.EMPTY, findings);
    var streams = new ArrayList<Relation>();
    var statics = new ArrayList<Relation>();
    var lateness = new HashMap<String, Long>();
    for (Statement statement : tree.statements()) {
      switch (statement) {
        case Statement.Declaration d when d.keyword() == Statement.Keyword.STREAM -> {
          declarations
              .add(d, new Relation.Stream(d.offsite()))
              .ifPresent(s -> streams.add(checked(withDefaults(s.relation(), d), d)));
          if (d.late().isPresent()) {
            Lateness.checkLength(d.late().getAsLong(), d.name().span(), findings);
            lateness.put(d.name().text(), d.late().getAsLong());
          }
        }
        case Statement.Declaration written when written.keyword() == Statement.Keyword.REFERENCE ->
            ReferenceDeclarations.asStream(written, findings)
                .flatMap(
                    d ->
                        declarations
                            .add(d, ReferenceDeclarations.kindOf(d))
                            .map(s -> checked(withDefaults(s.relation(), d), d)))
                .ifPresent(streams::add);
        case Statement.Declaration d when d.keyword() == Statement.Keyword.STATIC ->
            declarations
                .add(d, new Relation.Static())
                .ifPresent(s -> statics.add(withDefaults(s.relation(), d)));
        case Statement.Subtype _, Statement.Union _ -> {}
        default ->
            findings.add(
                Diagnostic.error(
                    "misplaced",
                    "a schema holds only `.stream`, `.reference`, `.static` and `.type`",
                    statement.span(),
                    "this belongs in a program"));
      }
    }
    var withCompanions = new ArrayList<Relation>();
    for (Relation stream : streams) {
      Relation late = late(stream);
      if (declarations.declares(late.name())) {
        declarations
            .find(new Name(late.name(), stream.span()))
            .ifPresent(
                taken ->
                    findings.add(
                        Diagnostic.error(
                                "duplicate",
                                "the name `" + late.name() + "` is taken",
                                taken.relation().span(),
                                "choose another")
                            .label(stream.span(), "it holds the late facts of this stream")));
      }
      withCompanions.addAll(List.of(stream, late));
      if (layouts.get(stream.name()) instanceof ColumnLayout layout) {
        layouts.put(late.name(), ColumnLayout.of(late.columns().size(), layout.defaults()));
      }
    }
    return new Schema(
        List.copyOf(withCompanions),
        List.copyOf(statics),
        declarations.types(),
        Map.copyOf(layouts),
        Map.copyOf(lateness),
        0);
  }

  private Relation withDefaults(Relation relation, Statement.Declaration declaration) {
    Map<Integer, Term> defaults = ColumnDefaults.of(declaration, relation, findings);
    if (!defaults.isEmpty()) {
      layouts.put(relation.name(), ColumnLayout.of(relation.columns().size(), defaults));
    }
    return relation;
  }

  private Relation checked(Relation stream, Statement.Declaration declaration) {
    checkRole(
        stream,
        declaration,
        Column.Role.OWNER,
        Type.SYMBOL,
        "it names the depot that holds the fact",
        "depot");
    checkRole(
        stream,
        declaration,
        Column.Role.CLOCK,
        Type.TIME,
        "a depot closes the stream through a value of it",
        "at");
    for (int blinded : stream.columnsWith(Column.Role.BLINDED)) {
      if (stream.columns().get(blinded).type() != Type.SYMBOL) {
        findings.add(
            Diagnostic.error(
                    "schema",
                    "a `blinded` column must be a `symbol`",
                    declaration.columns().get(blinded).type().span(),
                    "wrong type")
                .note("tokens have no order and no arithmetic")
                .help("declare an identifier as a `symbol`, or make a quantity `private`"));
      }
    }
    for (var column : declaration.columns()) {
      if (column.isKey()
          && stream.columns().get(stream.columnNames().indexOf(column.name().text())).type()
              == Type.FLOAT) {
        findings.add(
            Diagnostic.error(
                "schema",
                "a `key` column cannot be a `float`",
                column.type().span(),
                "wrong type"));
      }
      if (column.name().text().equals(RECORDED)) {
        findings.add(
            Diagnostic.error(
                    "schema",
                    "a stream cannot have a column named `recorded`",
                    column.name().span(),
                    "choose another name")
                .note("`" + stream.name() + "_late` adds a column of that name"));
      }
    }
    return stream;
  }

  private void checkRole(
      Relation stream,
      Statement.Declaration declaration,
      Column.Role role,
      Type type,
      String why,
      String example) {
    String word = role.name().toLowerCase(Locale.ROOT);
    int first = stream.indexOf(role);
    if (first < 0) {
      findings.add(
          Diagnostic.error(
                  "schema",
                  "stream `" + stream.name() + "` has no `" + word + "` column",
                  stream.span(),
                  "needs exactly one")
              .note(why)
              .help("mark one, as in `" + example + ": " + Sort.nameOf(type) + " " + word + "`"));
      return;
    }
    var column = declaration.columns().get(first);
    if (stream.columns().get(first).type() != type) {
      findings.add(
          Diagnostic.error(
                  "schema",
                  "the `" + word + "` column must be a `" + Sort.nameOf(type) + "`",
                  column.type().span(),
                  "wrong type")
              .note(why));
    }
    declaration.columns().stream()
        .filter(c -> c.role() == role)
        .skip(1)
        .forEach(
            c ->
                findings.add(
                    Diagnostic.error(
                            "schema",
                            "stream `"
                                + stream.name()
                                + "` has more than one `"
                                + word
                                + "` column",
                            c.name().span(),
                            "another")
                        .label(column.name().span(), "the first")));
  }

  private static Relation late(Relation stream) {
    var columns = new ArrayList<Column>();
    for (Column c : stream.columns()) {
      columns.add(
          c.role() == Column.Role.CLOCK ? new Column(c.name(), c.type(), Column.Role.PLAIN) : c);
    }
    columns.add(new Column(RECORDED, Type.TIME, Column.Role.CLOCK));
    return new Relation(
        Schema.companionOf(stream.name()), List.copyOf(columns), stream.kind(), stream.span());
  }
}
