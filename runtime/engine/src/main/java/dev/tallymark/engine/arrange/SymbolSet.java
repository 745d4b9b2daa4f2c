package dev.tallymark.engine.arrange;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.analyzer.arrange.ListedSymbols;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term;
import dev.tallymark.storage.row.Symbols;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The symbols of a {@link ListedSymbols}, and their words. Equal sets let programs share a sift.
 */
record SymbolSet(Set<String> symbols, LongSet words) {
  /** Each program reads the table whenever it opens, so a larger one is left to the engine. */
  private static final int MAX_ROWS = 1 << 13;

  static Optional<SymbolSet> of(ListedSymbols listed, Map<String, List<byte[]>> tables) {
    var symbols = new HashSet<>(listed.written());
    for (ListedSymbols.TableColumn source : listed.columns()) {
      List<Term> pattern = source.rows().arguments();
      Predicate<List<Object>> passes =
          source.tests().stream()
              .map(test -> testOf(test, pattern.indexOf(test.value()), tables))
              .reduce(_ -> true, Predicate::and);
      Optional<List<List<Object>>> rows = rowsOf(source.rows(), tables);
      if (rows.isEmpty()) {
        return Optional.empty();
      }
      rows.get().stream()
          .filter(passes)
          .forEach(row -> symbols.add((String) row.get(source.column())));
    }
    var words = new LongOpenHashSet();
    symbols.forEach(symbol -> words.add(Symbols.wordOf(symbol)));
    return Optional.of(new SymbolSet(symbols, words));
  }

  /** The rows that have the atom's symbols. Empty if the table is left to the engine. */
  static Optional<List<List<Object>>> rowsOf(Atom atom, Map<String, List<byte[]>> tables) {
    List<Term> pattern = atom.arguments();
    return Optional.ofNullable(tables.get(atom.relation()))
        .filter(rows -> rows.size() <= MAX_ROWS)
        .map(rows -> rows.stream().map(Values::decode).toList())
        // The engine fills in the columns that a table has gained since.
        .filter(rows -> rows.stream().allMatch(row -> row.size() >= pattern.size()))
        .map(
            rows ->
                rows.stream()
                    .filter(
                        row ->
                            IntStream.range(0, pattern.size())
                                .allMatch(
                                    i ->
                                        !(pattern.get(i) instanceof Term.Symbol(String wanted))
                                            || wanted.equals(row.get(i))))
                    .toList());
  }

  private static Predicate<List<Object>> testOf(
      ListedSymbols test, int column, Map<String, List<byte[]>> tables) {
    Optional<SymbolSet> listed = of(test, tables);
    return row ->
        listed.isEmpty() || listed.get().symbols.contains(row.get(column)) != test.negated();
  }

  boolean has(long word, BatchExpression symbol, RowBatch batch, int slot) {
    return words.contains(word)
        && (!Symbols.isHash(word) || symbols.contains(new String(symbol.text(batch, slot), UTF_8)));
  }
}
