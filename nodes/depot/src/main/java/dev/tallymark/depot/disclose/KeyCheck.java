package dev.tallymark.depot.disclose;

import dev.tallymark.engine.token.TokenCipher;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.Blinding;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Compares a node's blinding key with the one that the catalog records. Tokens of another key match
 * no other depot's, so each of its scans would look like a parcel's last.
 */
public final class KeyCheck {
  private KeyCheck() {}

  public static OptionalLong fingerprintOf(Optional<TokenCipher> cipher) {
    return cipher.isPresent() ? OptionalLong.of(cipher.get().fingerprint()) : OptionalLong.empty();
  }

  /** Whether the node may send rows. A schema that blinds nothing needs no key. */
  public static boolean passes(Optional<TokenCipher> cipher, Blinding blinding, Schema schema) {
    return blinding.accepts(fingerprintOf(cipher)) || !Blinding.isNeededBy(schema);
  }
}
