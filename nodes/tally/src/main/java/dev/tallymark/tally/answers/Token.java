package dev.tallymark.tally.answers;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** Opaque names for clients: safe in a URL, and checked, so that a made-up one is known as such. */
final class Token {
  private Token() {}

  static String of(Out fields) {
    byte[] bytes = fields.toBytes();
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(new Out().raw(bytes).raw(checksum(bytes)).toBytes());
  }

  static <T> Optional<T> parse(String token, Function<In, T> read) {
    try {
      var in = new In(Base64.getUrlDecoder().decode(token));
      byte[] all = in.rest();
      byte[] fields = Arrays.copyOf(all, Math.max(0, all.length - Integer.BYTES));
      return Arrays.equals(checksum(fields), Arrays.copyOfRange(all, fields.length, all.length))
          ? Optional.of(read.apply(new In(fields)))
          : Optional.empty();
    } catch (IllegalArgumentException | In.Malformed _) {
      return Optional.empty();
    }
  }

  private static byte[] checksum(byte[] fields) {
    var crc = new CRC32C();
    crc.update(fields);
    return ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array();
  }
}
