package dev.tallymark.engine.arrange;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.analyzer.arrange.ListedPairs;
import dev.tallymark.storage.row.Symbols;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The pairs of a {@link ListedPairs}, by their words. Equal ones let programs share a sift.
 *
 * @param texts of the words that are hashes
 */
record SymbolPairs(Long2ObjectMap<LongSet> partners, Long2ObjectMap<String> texts) {
  /** A symbol with no more partners has them in an array. */
  private static final int FEW = 8;

  /** Empty if the table is too large, or two of its symbols have one word. */
  static Optional<SymbolPairs> of(ListedPairs listed, Map<String, List<byte[]>> tables) {
    var pairs = new SymbolPairs(new Long2ObjectOpenHashMap<>(), new Long2ObjectOpenHashMap<>(0));
    int first = listed.rows().arguments().indexOf(listed.first());
    int second = listed.rows().arguments().indexOf(listed.second());
    boolean isExact =
        SymbolSet.rowsOf(listed.rows(), tables)
            .filter(
                rows ->
                    rows.stream()
                        .allMatch(
                            row -> pairs.add((String) row.get(first), (String) row.get(second))))
            .isPresent();
    pairs
        .partners
        .long2ObjectEntrySet()
        .forEach(
            one ->
                one.setValue(
                    one.getValue().size() <= FEW
                        ? new LongArraySet(one.getValue())
                        : one.getValue()));
    return isExact ? Optional.of(pairs) : Optional.empty();
  }

  boolean hasOnePartnerEach() {
    return partners.values().stream().allMatch(some -> some.size() == 1);
  }

  /** Whether the slot has the table's symbol with that word, and not another. */
  boolean isItsOwn(long word, BatchExpression symbol, RowBatch batch, int slot) {
    return !Symbols.isHash(word)
        || new String(symbol.text(batch, slot), UTF_8).equals(texts.get(word));
  }

  byte[] textOf(long word) {
    return Symbols.isHash(word) ? texts.get(word).getBytes(UTF_8) : Symbols.textOf(word);
  }

  private boolean add(String first, String second) {
    partners
        .computeIfAbsent(Symbols.wordOf(first), _ -> new LongOpenHashSet(1))
        .add(Symbols.wordOf(second));
    return hasItsOwnWord(first) && hasItsOwnWord(second);
  }

  private boolean hasItsOwnWord(String symbol) {
    long word = Symbols.wordOf(symbol);
    return !Symbols.isHash(word) || texts.computeIfAbsent(word, _ -> symbol).equals(symbol);
  }
}
