package dev.tallymark.language.declare;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.syntax.Name;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Statement.Attribute;
import dev.tallymark.language.text.Findings;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Checks a {@code .reference}, and declares the stream of its changes. */
final class ReferenceDeclarations {
  private ReferenceDeclarations() {}

  static Relation.Stream kindOf(Statement.Declaration reference) {
    return new Relation.Stream(
        OptionalLong.empty(),
        reference.columns().stream().filter(Attribute::isKey).map(it -> it.name().text()).toList());
  }

  /** With the columns that a {@link Reference} adds. Empty after an error. */
  static Optional<Statement.Declaration> asStream(
      Statement.Declaration reference, Findings findings) {
    List<Diagnostic> errors = new ArrayList<>();
    reference.columns().forEach(column -> objection(column).ifPresent(errors::add));
    Span span = reference.name().span();
    if (reference.columns().stream().noneMatch(Attribute::isKey)) {
      errors.add(
          Diagnostic.error(
                  "schema",
                  "reference `" + reference.name().text() + "` has no `key` column",
                  span,
                  "needs at least one")
              .note("a row replaces the earlier one with the same key")
              .help("mark one, as in `customer: symbol key`"));
    }
    errors.forEach(findings::add);
    var columns = new ArrayList<>(reference.columns());
    columns.add(
        added(
            Reference.DELETED, "number", Column.Role.PLAIN, new Expr.Whole(BigInteger.ZERO, span)));
    columns.add(
        added(
            Reference.REQUEST, "number", Column.Role.PLAIN, new Expr.Whole(BigInteger.ZERO, span)));
    columns.add(
        added(Reference.OWNER, "symbol", Column.Role.OWNER, new Expr.Text(Reference.OFFICE, span)));
    return Optional.of(
            new Statement.Declaration(
                reference.keyword(),
                reference.name(),
                List.copyOf(columns),
                reference.offsite(),
                reference.late(),
                reference.span()))
        .filter(_ -> errors.isEmpty());
  }

  private static Attribute added(String name, String type, Column.Role role, Expr value) {
    return new Attribute(
        new Name(name, value.span()),
        new Name(type, value.span()),
        role,
        false,
        Optional.of(value));
  }

  private static Optional<Diagnostic> objection(Attribute column) {
    String name = column.name().text();
    String why = null;
    if (Reference.ADDED.contains(name)) {
      why = "a reference cannot have a column named `" + name + "`";
    } else if (column.role() == Column.Role.OWNER) {
      why = "a reference has no `owner`, since the office holds all its rows";
    } else if (column.role() == Column.Role.PRIVATE) {
      why =
          "a reference has no `private` column, since it is read on the shards. It may be `blinded`";
    } else if (column.isKey() && column.role() == Column.Role.CLOCK) {
      why = "the clock cannot be a part of the key, since it says from when the key's row holds";
    } else if (column.isKey() && column.defaultValue().isPresent()) {
      why = "a `key` column cannot have a default";
    }
    return Optional.ofNullable(why)
        .map(message -> Diagnostic.error("schema", message, column.name().span(), "here"));
  }
}
