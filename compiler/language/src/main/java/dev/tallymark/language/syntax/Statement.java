package dev.tallymark.language.syntax;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.Span;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** A declaration, directive or clause. One that lists several relations is repeated for each. */
public sealed interface Statement {
  Span span();

  /** Only a stream has an {@code offsite} limit or a lateness. Both are in milliseconds. */
  record Declaration(
      Keyword keyword,
      Name name,
      List<Attribute> columns,
      OptionalLong offsite,
      OptionalLong late,
      Span span)
      implements Statement {}

  enum Keyword {
    DECL,
    STATE,
    STREAM,
    STATIC,
    REFERENCE
  }

  record Attribute(
      Name name, Name type, Column.Role role, boolean isKey, Optional<Expr> defaultValue) {}

  /** {@code .type name <: parent} */
  record Subtype(Name name, Name parent, Span span) implements Statement {}

  /** {@code .type name = a | b}; with one member, an alias. */
  record Union(Name name, List<Name> members, Span span) implements Statement {}

  record Io(Directive.Kind kind, Name relation, List<Option> options, Span span)
      implements Statement {}

  /** {@code .import parcels} */
  record Import(Name module, Span span) implements Statement {}

  /** {@code .late scan 15m} */
  record Late(Name stream, long millis, Span span) implements Statement {}

  record Option(Name key, String value) {}

  /** A rule, or a fact, whose body is an empty {@link Goal.All}. */
  record Clause(List<Head> heads, Goal body, Span span) implements Statement {}

  /** For a state, the atom has a time. */
  record Head(Effect effect, Goal.Atom atom) {}

  enum Effect {
    DERIVE,
    INSERT,
    DELETE
  }
}
