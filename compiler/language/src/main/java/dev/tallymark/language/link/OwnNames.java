package dev.tallymark.language.link;

import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.syntax.Goal;
import dev.tallymark.language.syntax.Name;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the names of relations and types in a text, and not those of variables or functions. */
final class OwnNames {
  private OwnNames() {}

  /** Where the text names something that it declares itself. */
  static List<Integer> offsetsIn(Tree tree) {
    Set<String> own =
        tree.statements().stream()
            .flatMap(OwnNames::declaredBy)
            .map(Name::text)
            .collect(Collectors.toSet());
    return tree.statements().stream()
        .flatMap(statement -> Stream.concat(declaredBy(statement), usedBy(statement)))
        .filter(name -> own.contains(name.text()) && name.span().text().equals(name.text()))
        .map(name -> name.span().start())
        .distinct()
        .sorted()
        .toList();
  }

  static Stream<Name> declaredBy(Statement statement) {
    return switch (statement) {
      case Statement.Declaration one -> Stream.of(one.name());
      case Statement.Subtype one -> Stream.of(one.name());
      case Statement.Union one -> Stream.of(one.name());
      default -> Stream.empty();
    };
  }

  static Stream<Name> usedBy(Statement statement) {
    return switch (statement) {
      case Statement.Declaration one -> one.columns().stream().map(Statement.Attribute::type);
      case Statement.Subtype one -> Stream.of(one.parent());
      case Statement.Union one -> one.members().stream();
      case Statement.Io one -> Stream.of(one.relation());
      case Statement.Clause one ->
          Stream.concat(one.heads().stream().flatMap(head -> in(head.atom())), in(one.body()));
      default -> Stream.empty();
    };
  }

  private static Stream<Name> in(Goal goal) {
    return switch (goal) {
      case Goal.Atom atom ->
          Stream.concat(
              Stream.of(atom.relation()),
              in(Stream.concat(atom.arguments().stream(), atom.time().stream())));
      case Goal.Comparison test -> in(Stream.of(test.left(), test.right()));
      case Goal.All all -> all.goals().stream().flatMap(OwnNames::in);
      case Goal.Any any -> any.goals().stream().flatMap(OwnNames::in);
      case Goal.Not not -> in(not.goal());
      case Goal.NoneOf none -> in(none.body());
    };
  }

  private static Stream<Name> in(Stream<Expr> expressions) {
    return expressions.flatMap(
        expr ->
            switch (expr) {
              case Expr.Call call -> in(call.arguments().stream());
              case Expr.Range range ->
                  in(Stream.concat(Stream.of(range.from(), range.to()), range.step().stream()));
              case Expr.Cast cast ->
                  Stream.concat(Stream.of(cast.type()), in(Stream.of(cast.value())));
              case Expr.Aggregate fold ->
                  Stream.concat(in(fold.target().stream()), in(fold.body()));
              default -> Stream.empty();
            });
  }
}
