package dev.tallymark.engine.wait;

import dev.tallymark.engine.query.Query;
import dev.tallymark.engine.query.QueryBuilder;
import dev.tallymark.engine.query.Scope;
import dev.tallymark.engine.query.Variables;
import dev.tallymark.engine.store.Store;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the depots that a wait names for the row in its scope's registers. */
final class DepotSearch {
  /** Tries each depot in turn, which it is given in a register. */
  private record ByDepot(TableValues all, int register, Query isMember) {}

  private final Waiting.Context context;
  private final Scope scope;
  private final List<Store> tables;
  private final Query whole;
  private @Nullable ByDepot byDepot;

  DepotSearch(
      Waiting.Context context, Scope scope, List<String> given, List<Literal> body, Term depot) {
    this.context = context;
    this.scope = scope;
    whole = QueryBuilder.whole(context.sources(), scope.inner(given), body, List.of(depot));
    tables =
        body.stream()
            .filter(Literal.Atom.class::isInstance)
            .map(atom -> context.sources().store(((Literal.Atom) atom).relation()))
            .toList();
  }

  /**
   * For a body whose atoms the row does not narrow. The whole search would meet each depot once for
   * every later day of a calendar, where its first such day is enough.
   */
  void tryEachDepot(List<String> given, List<Literal> body, Term.Variable depot) {
    Scope knowing = scope.inner(given);
    if (TableValues.of(context, knowing, depot, body).orElse(null) instanceof TableValues all
        && body.stream()
            .anyMatch(
                one ->
                    one instanceof Literal.Atom
                        && Variables.of(one).anyMatch(depot.name()::equals))) {
      int register = knowing.bind(depot.name(), knowing.fresh());
      byDepot =
          new ByDepot(
              all, register, QueryBuilder.whole(context.sources(), knowing, body, List.of()));
    }
  }

  /** To be called before its tables are read. */
  void allowForTables() {
    for (Store table : tables) {
      context.searches().allowFor(table.rows().size());
    }
  }

  /** Their symbols. */
  LongSet find() {
    var found = new LongOpenHashSet(2);
    if (byDepot instanceof ByDepot(TableValues all, int register, Query isMember)
        && all.sorted() instanceof long[] depots) {
      for (long depot : depots) {
        scope.registers()[register] = depot;
        context.searches().finish(isMember, () -> found.add(depot));
      }
    } else {
      context.searches().finish(whole, () -> found.add(whole.results()[0]));
    }
    return found;
  }
}
