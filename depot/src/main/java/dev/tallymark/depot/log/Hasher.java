package dev.tallymark.depot.log;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256 of a salt and some bytes. */
final class Hasher {
  private final ByteBuffer saltBytes = ByteBuffer.allocate(Long.BYTES);
  private final MessageDigest sha;

  Hasher() {
    try {
      sha = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }

  byte[] hash(long salt, byte[] bytes) {
    sha.update(saltBytes.putLong(0, salt).array());
    return sha.digest(bytes);
  }

  /** The digest of a history after one more entry. */
  long chain(long digest, byte[] entry) {
    return ByteBuffer.wrap(hash(digest, entry)).getLong();
  }
}
