package dev.tallymark.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HexFormat;
import java.util.SortedMap;
import java.util.TreeMap;

/** The tokens themselves. Nodes are given only their hashes. */
public record Tokens(String admin, String analyst, SortedMap<String, String> depots) {
  private static final int RANDOM_BYTES = 24;

  /** Each request hashes a token, and finding the algorithm costs more than using it. */
  private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(Tokens::sha256);

  public static Tokens create(Collection<String> depots) {
    var byDepot = new TreeMap<String, String>();
    depots.forEach(depot -> byDepot.put(depot, fresh()));
    return new Tokens(fresh(), fresh(), byDepot);
  }

  /** Random enough that a plain hash keeps it safe. */
  public static String fresh() {
    byte[] bytes = new byte[RANDOM_BYTES];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  public static String hash(String token) {
    return HexFormat.of().formatHex(SHA_256.get().digest(token.getBytes(UTF_8)));
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** These, and one for a new depot. */
  public Tokens with(String depot) {
    var byDepot = new TreeMap<>(depots);
    byDepot.putIfAbsent(depot, fresh());
    return new Tokens(admin, analyst, byDepot);
  }

  public Tokens hashes() {
    var byDepot = new TreeMap<String, String>();
    depots.forEach((depot, token) -> byDepot.put(depot, hash(token)));
    return new Tokens(hash(admin), hash(analyst), byDepot);
  }
}
