package dev.tallymark.language.rules;

import dev.tallymark.language.syntax.Expr;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Finds and renames the variables of items. */
record Variables(Budget budget) {

  /** The expressions of the item itself, without those of a body or a target. */
  static List<Expr> expressions(Item item) {
    return switch (item) {
      case Item.Read r -> Stream.concat(r.arguments().stream(), r.time().stream()).toList();
      case Item.Test t -> List.of(t.left(), t.right());
      case Item.Each e -> Stream.concat(Stream.<Expr>of(e.value()), e.bounds().stream()).toList();
      case Item.Absent _ -> List.of();
      case Item.Fold f -> List.of(f.result());
    };
  }

  /** The variable, if the expression is one, perhaps in casts. */
  static Optional<String> bare(Expr expr) {
    return switch (expr) {
      case Expr.Variable v -> Optional.of(v.name());
      case Expr.Cast c -> bare(c.value());
      default -> Optional.empty();
    };
  }

  void visit(Expr expr, Consumer<Expr.Variable> visitor) {
    budget.visit(1, expr.span());
    switch (expr) {
      case Expr.Variable v -> visitor.accept(v);
      case Expr.Cast c -> visit(c.value(), visitor);
      case Expr.Call c -> c.arguments().forEach(a -> visit(a, visitor));
      default -> {}
    }
  }

  Set<String> of(List<Expr> exprs) {
    var names = new LinkedHashSet<String>();
    exprs.forEach(e -> visit(e, v -> names.add(v.name())));
    return names;
  }

  /** The variables of a point's target and body, however deep. */
  Set<String> within(Item point) {
    var names = new LinkedHashSet<String>();
    List<Item> body = List.of();
    if (point instanceof Item.Fold fold) {
      names.addAll(of(fold.target().stream().toList()));
      body = fold.body();
    } else if (point instanceof Item.Absent absent) {
      body = absent.body();
    }
    for (Item item : body) {
      names.addAll(of(expressions(item)));
      names.addAll(within(item));
    }
    budget.visit(names.size(), point.span());
    return names;
  }

  /** The first occurrence of each variable that the body must bind, outside its braces. */
  Map<String, Expr.Variable> surface(List<Item> body, List<Expr> results) {
    var first = new LinkedHashMap<String, Expr.Variable>();
    Consumer<Expr.Variable> note = v -> first.putIfAbsent(v.name(), v);
    results.forEach(e -> visit(e, note));
    for (Item item : body) {
      expressions(item).forEach(e -> visit(e, note));
      if (item instanceof Item.Absent absent && !absent.braced()) {
        surface(absent.body(), List.of()).values().stream()
            .filter(v -> !Names.isWildcard(v.name()))
            .forEach(note);
      }
    }
    return first;
  }

  Expr rename(Expr expr, UnaryOperator<String> to) {
    budget.make(1, expr.span());
    return switch (expr) {
      case Expr.Variable v -> rename(v, to);
      case Expr.Cast c -> new Expr.Cast(rename(c.value(), to), c.type(), c.span());
      case Expr.Call c -> new Expr.Call(c.functor(), rename(c.arguments(), to), c.span());
      default -> expr;
    };
  }

  static Expr.Variable rename(Expr.Variable variable, UnaryOperator<String> to) {
    return new Expr.Variable(to.apply(variable.name()), variable.span());
  }

  private List<Expr> rename(List<Expr> exprs, UnaryOperator<String> to) {
    var renamed = new ArrayList<Expr>();
    for (Expr expr : exprs) {
      renamed.add(rename(expr, to));
    }
    return renamed;
  }

  Item.Read rename(Item.Read read, UnaryOperator<String> to) {
    return new Item.Read(
        read.signature(),
        rename(read.arguments(), to),
        read.time().map(t -> rename(t, to)),
        read.span());
  }

  Item rename(Item item, UnaryOperator<String> to) {
    budget.make(1, item.span());
    return switch (item) {
      case Item.Read r -> rename(r, to);
      case Item.Test t ->
          new Item.Test(t.operator(), rename(t.left(), to), rename(t.right(), to), t.span());
      case Item.Each e -> new Item.Each(rename(e.value(), to), rename(e.bounds(), to), e.span());
      case Item.Absent a -> new Item.Absent(renameAll(a.body(), to), a.braced(), a.span());
      case Item.Fold f -> renameWithin(f, rename(f.result(), to), to);
    };
  }

  Item.Fold renameWithin(Item.Fold f, Expr.Variable result, UnaryOperator<String> to) {
    return new Item.Fold(
        result,
        f.fold(),
        f.target().map(t -> rename(t, to)),
        renameAll(f.body(), to),
        f.wildcardsCount(),
        f.span());
  }

  private List<Item> renameAll(List<Item> body, UnaryOperator<String> to) {
    var renamed = new ArrayList<Item>();
    for (Item item : body) {
      renamed.add(rename(item, to));
    }
    return renamed;
  }
}
