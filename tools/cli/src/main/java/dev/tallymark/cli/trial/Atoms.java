package dev.tallymark.cli.trial;

import dev.tallymark.engine.files.Notation;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.syntax.Goal;
import dev.tallymark.language.syntax.Name;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the atoms and times on one line of a test, with the language's own parser. */
record Atoms(int line) {
  /** {@code what} names the kind of relation that may stand here. */
  Atom atom(String text, List<Relation> allowed, String what) {
    Goal.Atom atom = parse(text);
    Relation relation =
        allowed.stream()
            .filter(one -> one.name().equals(atom.relation().text()))
            .findFirst()
            .orElseThrow(
                () ->
                    mistake(
                        "`%s` is not %s: %s"
                            .formatted(
                                atom.relation().text(),
                                what,
                                allowed.stream()
                                    .map(Relation::name)
                                    .collect(Collectors.joining(", ")))));
    List<String> declared =
        IntStream.range(0, relation.columns().size())
            .filter(column -> Reference.isDeclared(relation, column))
            .mapToObj(relation.columnNames()::get)
            .toList();
    List<String> columns =
        Stream.concat(
                declared.stream(), Stream.of(Reference.DELETED).filter(_ -> relation.isReference()))
            .toList();
    List<String> named =
        atom.columns().map(names -> names.stream().map(Name::text).toList()).orElse(declared);
    if (named.size() != atom.arguments().size()
        || !columns.containsAll(named)
        || named.stream().distinct().count() < named.size()) {
      throw mistake("the columns of " + relation.name() + " are " + String.join(", ", columns));
    }
    var values = new ArrayList<Optional<Object>>();
    for (Column column : relation.columns()) {
      int at = named.indexOf(column.name());
      boolean open = at < 0 || atom.arguments().get(at) instanceof Expr.Wildcard;
      values.add(
          open ? Optional.empty() : Optional.of(value(atom.arguments().get(at), column.type())));
    }
    return new Atom(relation, List.copyOf(values));
  }

  long time(String text) {
    List<Expr> arguments = parse("time(" + text + "\n)").arguments();
    if (arguments.size() != 1) {
      throw mistake("one time must stand here");
    }
    return (Long) value(arguments.getFirst(), Type.TIME);
  }

  // As the body of a rule, where columns may be named and left out.
  private Goal.Atom parse(String text) {
    Result<Tree> parsed =
        Language.parse(new Source("", "x() :- " + text.replaceFirst("\\.$", "") + "\n."));
    Tree tree =
        parsed.value().orElseThrow(() -> mistake(parsed.diagnostics().getFirst().message()));
    Goal body =
        tree.statements().size() == 1
                && tree.statements().getFirst() instanceof Statement.Clause clause
            ? clause.body()
            : null;
    while (body instanceof Goal.All(var goals, _) && goals.size() == 1) {
      body = goals.getFirst();
    }
    if (body instanceof Goal.Atom atom && atom.time().isEmpty()) {
      return atom;
    }
    throw mistake("a line has one atom");
  }

  private Object value(Expr expr, Type type) {
    if (type == Type.SYMBOL) {
      if (expr instanceof Expr.Text text) {
        return text.value();
      }
      throw mistake("`" + expr.span().text() + "` is not a symbol: put it in double quotes");
    }
    OptionalLong bits =
        switch (expr) {
          case Expr.Text text when type == Type.TIME -> Notation.parse(text.value(), type);
          case Expr.Whole whole -> Notation.parse(whole.value().toString(), type);
          case Expr.Unsigned unsigned when type == Type.UNSIGNED ->
              OptionalLong.of(unsigned.bits());
          case Expr.Duration span -> Notation.parse(Long.toString(span.millis()), type);
          case Expr _ when type == Type.FLOAT -> Notation.parse(expr.span().text(), type);
          case Expr.Call(var functor, var operands, _) when functor == Functor.NEGATE ->
              OptionalLong.of(-(Long) value(operands.getFirst(), type));
          case Expr.Call(var functor, var operands, _)
              when functor == Functor.ADD || functor == Functor.SUBTRACT ->
              OptionalLong.of(
                  (Long) value(operands.getFirst(), type)
                      + (functor == Functor.ADD ? 1 : -1) * (Long) value(operands.getLast(), type));
          default -> OptionalLong.empty();
        };
    return bits.orElseThrow(
        () ->
            mistake(
                "`"
                    + expr.span().text()
                    + "` is not "
                    + (type == Type.TIME
                        ? "a time such as 25h, 1d + 1ms or \"2027-01-04T09:30:00Z\""
                        : Notation.expected(type))));
  }

  private Mistake mistake(String message) {
    return new Mistake(line, message);
  }
}
