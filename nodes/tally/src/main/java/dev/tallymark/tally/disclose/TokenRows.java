package dev.tallymark.tally.disclose;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.Values;
import dev.tallymark.engine.token.Token;
import dev.tallymark.seal.Out;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds and replaces the tokens in rows that are in the form of {@link Values}. */
final class TokenRows {
  private TokenRows() {}

  static boolean hasToken(byte[] row) {
    var reader = new Values.Reader();
    for (reader.open(row); reader.hasMore(); ) {
      if (reader.next() && Token.isAt(row, reader.start(), reader.length())) {
        return true;
      }
    }
    return false;
  }

  /** Each token once, in the order in which they first occur. */
  static List<Token> tokensOf(List<byte[]> rows) {
    var tokens = new LinkedHashSet<Token>();
    var reader = new Values.Reader();
    for (byte[] row : rows) {
      for (reader.open(row); reader.hasMore(); ) {
        nextToken(reader, row).ifPresent(tokens::add);
      }
    }
    return List.copyOf(tokens);
  }

  static byte[] replace(byte[] row, Map<Token, byte[]> values) {
    var out = new Out(row.length);
    var reader = new Values.Reader();
    for (reader.open(row); reader.hasMore(); ) {
      int start = reader.position();
      nextToken(reader, row)
          .ifPresentOrElse(
              token -> Values.writeSymbol(out, requireNonNull(values.get(token))),
              () -> out.raw(row, start, reader.position() - start));
    }
    return out.toBytes();
  }

  private static Optional<Token> nextToken(Values.Reader reader, byte[] row) {
    return reader.next() && Token.isAt(row, reader.start(), reader.length())
        ? Optional.of(new Token(Arrays.copyOfRange(row, reader.start(), reader.position())))
        : Optional.empty();
  }
}
