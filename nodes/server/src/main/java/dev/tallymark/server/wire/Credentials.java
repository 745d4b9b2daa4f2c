package dev.tallymark.server.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.node.Format;
import dev.tallymark.seal.Out;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A process's name, and the secret by which it shows that it belongs to the fleet. Only with TLS
 * does it also prove the name.
 */
public final class Credentials {
  private static final String ALGORITHM = "HmacSHA256";
  static final int CHALLENGE_BYTES = 16;

  private final String name;
  private final Format format;
  private final Optional<Tls> tls;
  private final SecretKeySpec key;
  private final SecureRandom random = new SecureRandom();

  public Credentials(String name, String secret, Optional<Tls> tls) {
    this(name, secret, tls, Format.WIRE);
  }

  Credentials(String name, String secret, Optional<Tls> tls, Format format) {
    this.tls = tls;
    this.format = format;
    this.name = name;
    key = new SecretKeySpec(secret.getBytes(UTF_8), ALGORITHM);
  }

  public String name() {
    return name;
  }

  Optional<Tls> tls() {
    return tls;
  }

  Format format() {
    return format;
  }

  /**
   * The first frame of a connection: name, format, a challenge that is never used again, when this
   * node was moved, if it was, and whether the connection is only for copies.
   */
  byte[] hello(long movedAt, boolean isForCopies) {
    byte[] challenge = new byte[CHALLENGE_BYTES];
    random.nextBytes(challenge);
    Out hello =
        new Out().text(name).natural(format.version()).natural(format.oldest()).raw(challenge);
    if (isForCopies) {
      return hello.natural(movedAt).flag(true).toBytes();
    }
    return (movedAt == Moves.NEVER ? hello : hello.natural(movedAt)).toBytes();
  }

  /** The second frame. It says which end made it, so that it cannot be played back to its maker. */
  byte[] proof(boolean dialed, byte[] proversHello, byte[] checkersHello) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      return mac.doFinal(new Out().flag(dialed).bytes(proversHello).bytes(checkersHello).toBytes());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, e);
    }
  }
}
