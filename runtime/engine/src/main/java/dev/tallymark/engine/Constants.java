package dev.tallymark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.token.Token;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes an engine's tuple as the constants of a plan. */
public final class Constants {
  private Constants() {}

  /** {@code columns} give the types. The tuple is in the form of {@link Values}. */
  public static List<Term> of(byte[] tuple, List<Term> columns) {
    var reader = new Values.Reader();
    reader.open(tuple);
    var constants = new ArrayList<Term>();
    for (Term column : columns) {
      if (reader.next()) {
        byte[] symbol = Arrays.copyOfRange(tuple, reader.start(), reader.start() + reader.length());
        constants.add(
            Token.isAt(symbol, 0, symbol.length)
                ? new Token(symbol).asConstant()
                : new Term.Symbol(new String(symbol, UTF_8)));
      } else {
        constants.add(new Term.Numeric(reader.number(), column.type()));
      }
    }
    return List.copyOf(constants);
  }
}
