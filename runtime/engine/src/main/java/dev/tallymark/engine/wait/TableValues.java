package dev.tallymark.engine.wait;

import dev.tallymark.engine.query.Query;
import dev.tallymark.engine.query.QueryBuilder;
import dev.tallymark.engine.query.Scope;
import dev.tallymark.engine.query.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All the values that a term of a group can take, whatever the row. Its tables are read once. */
final class TableValues {
  private static final int MOST_VALUES = 1 << 19;

  private final Waiting.Context context;
  private @Nullable Query unread;
  private long @Nullable [] sorted;

  private TableValues(Waiting.Context context, Query query) {
    this.context = context;
    unread = query;
  }

  /** Empty if the term depends on what the scope knows, which is the row. */
  static Optional<TableValues> of(
      Waiting.Context context, Scope scope, Term term, List<Literal> body) {
    var binders = new LinkedHashSet<Literal>();
    if (!collect(term, scope, body, new HashSet<>(), binders)) {
      return Optional.empty();
    }
    Query query =
        QueryBuilder.whole(
            context.sources(), scope.inner(List.of()), List.copyOf(binders), List.of(term));
    return Optional.of(new TableValues(context, query));
  }

  /** Null if they are too many. The tables must be complete. */
  long @Nullable [] sorted() {
    if (unread instanceof Query query) {
      unread = null;
      var found = new LongOpenHashSet();
      long undefined = context.machine().undefined();
      boolean whole =
          context
              .searches()
              .run(
                  query,
                  () -> {
                    if (found.size() < MOST_VALUES) {
                      found.add(query.results()[0]);
                    }
                  });
      context.machine().setUndefined(undefined);
      if (whole && found.size() < MOST_VALUES) {
        sorted = found.toLongArray();
        Arrays.sort(sorted);
      }
    }
    return sorted;
  }

  /**
   * Collects an atom or a definition for each variable of the term, and says whether all have one.
   */
  private static boolean collect(
      Term term, Scope scope, List<Literal> body, Set<String> underWay, Set<Literal> binders) {
    for (String name : Variables.of(term).distinct().toList()) {
      if (scope.knows(name)) {
        return false;
      }
      Optional<Literal> atom =
          body.stream()
              .filter(
                  one -> one instanceof Literal.Atom && Variables.of(one).anyMatch(name::equals))
              .findFirst();
      if (atom.isPresent()) {
        binders.add(atom.get());
      } else if (underWay.add(name)
          && definitionOf(name, body).orElse(null) instanceof Comparison definition
          && collect(definition.right(), scope, body, underWay, binders)) {
        binders.add(definition);
      } else {
        return false;
      }
    }
    return true;
  }

  /** With the variable on its left. */
  private static Optional<Comparison> definitionOf(String name, List<Literal> body) {
    for (Literal literal : body) {
      if (literal instanceof Comparison(Operator operator, Term left, Term right, var span)
          && operator == Operator.EQUAL) {
        if (left instanceof Variable variable && variable.name().equals(name)) {
          return Optional.of(new Comparison(operator, left, right, span));
        }
        if (right instanceof Variable variable && variable.name().equals(name)) {
          return Optional.of(new Comparison(operator, right, left, span));
        }
      }
    }
    return Optional.empty();
  }
}
