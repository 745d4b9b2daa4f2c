package dev.tallymark.analyzer.lookup;

import dev.tallymark.analyzer.lookup.FactSelector.Condition;
import dev.tallymark.analyzer.lookup.FactSelector.Link;
import dev.tallymark.analyzer.lookup.SymbolFlow.Place;
import dev.tallymark.analyzer.lookup.SymbolFlow.Read;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/**
 * Finds the selectors of a program. It has the same answers on any set of facts that includes those
 * which they choose. That follows from the rules as they were written, so it holds for any plan.
 */
final class RelevantFacts {
  /**
   * The ways to read streams, the likeliest to be cheap first. A schema does not say which columns
   * identify things. A blinded one mostly does, as does the first, whereas a status does not.
   */
  private enum Way {
    IDENTIFIERS(true, false),
    LINKED_IDENTIFIERS(true, true),
    ANY_COLUMNS(false, false),
    LINKED_COLUMNS(false, true);

    private final boolean needsIdentifier;
    private final boolean followsLinks;

    Way(boolean needsIdentifier, boolean followsLinks) {
      this.needsIdentifier = needsIdentifier;
      this.followsLinks = followsLinks;
    }

    SymbolFlow.Access accessTo(Schema schema, Relation stream) {
      List<Integer> all =
          Arrays.stream(FactSelector.indexedColumns(schema, stream)).boxed().toList();
      List<Integer> keys =
          all.stream()
              .filter(at -> !needsIdentifier || at.equals(all.getFirst()) || isBlinded(stream, at))
              .toList();
      return followsLinks
          ? new SymbolFlow.Access(keys, keys, all)
          : new SymbolFlow.Access(keys, all, List.of());
    }
  }

  private RelevantFacts() {}

  /** Empty if any fact may matter. */
  static Optional<List<FactSelector>> of(Program program) {
    Schema schema = program.schema();
    return Arrays.stream(Way.values())
        .flatMap(way -> SymbolFlow.of(program, stream -> way.accessTo(schema, stream)).stream())
        .map(flow -> selectorsOf(flow, schema))
        .filter(selectors -> FactSelector.areAllowed(selectors, schema))
        .findFirst();
  }

  private static List<FactSelector> selectorsOf(SymbolFlow flow, Schema schema) {
    List<Read> reads = flow.streamReads();
    return reads.stream()
        .map(
            read ->
                new FactSelector(
                    schema.streamNumber(read.relation()),
                    read.bound().stream()
                        .map(column -> conditionOf(new SymbolFlow.Asked(read, column), flow, reads))
                        .toList()))
        .toList();
  }

  private static Condition conditionOf(SymbolFlow.Asked asked, SymbolFlow flow, List<Read> reads) {
    var values = new ArrayList<String>();
    var links = new ArrayList<Link>();
    var seen = new HashSet<Place>(List.of(asked));
    for (var unvisited = new ArrayDeque<Place>(List.of(asked)); !unvisited.isEmpty(); ) {
      Place place = unvisited.remove();
      if (place instanceof SymbolFlow.Constant(String symbol)) {
        values.add(symbol);
      } else if (place instanceof SymbolFlow.Found(Read read, int column) && reads.contains(read)) {
        links.add(new Link(reads.indexOf(read), column));
      }
      flow.sourcesOf(place).stream().filter(seen::add).forEach(unvisited::add);
    }
    return new Condition(asked.column(), List.copyOf(values), List.copyOf(links));
  }

  private static boolean isBlinded(Relation stream, int column) {
    return stream.columns().get(column).role() == Column.Role.BLINDED;
  }
}
