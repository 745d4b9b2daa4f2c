package dev.tallymark.depot.disclose;

import dev.tallymark.engine.Values;
import dev.tallymark.engine.token.Token;
import dev.tallymark.node.ledger.Account;
import dev.tallymark.seal.Out;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;

/**
 * The tokens that this node has disclosed lately, for each account. The second twin, a retry and a
 * later answer about the same parcel learn nothing new, so they are not counted again. Forgetting a
 * token only makes the count higher.
 */
final class RecentTokens {
  private static final int TOKENS_PER_GENERATION = 48 << 10;

  private LongOpenHashSet newer = new LongOpenHashSet();
  private LongOpenHashSet older = new LongOpenHashSet();

  long countNew(Account account, List<Token> tokens) {
    long seed = seedOf(account);
    return tokens.stream()
        .mapToLong(token -> digest(seed, token))
        .filter(digest -> !newer.contains(digest) && !older.contains(digest))
        .count();
  }

  void add(Account account, List<Token> tokens) {
    if (newer.size() >= TOKENS_PER_GENERATION) {
      older = newer;
      newer = new LongOpenHashSet();
    }
    long seed = seedOf(account);
    tokens.forEach(token -> newer.add(digest(seed, token)));
  }

  private static long seedOf(Account account) {
    byte[] name = new Out().text(account.program()).text(account.author()).toBytes();
    return Values.hash(name, 0, name.length);
  }

  /** Tokens are ciphertext, so nobody without the key can choose two that collide. */
  private static long digest(long seed, Token token) {
    byte[] bytes = token.bytes();
    return seed + Values.hash(bytes, 0, bytes.length);
  }
}
