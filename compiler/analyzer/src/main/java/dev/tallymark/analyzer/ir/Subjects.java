package dev.tallymark.analyzer.ir;

import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import java.util.stream.IntStream;

/** A stream's subject is what its facts are about, such as a parcel. */
public final class Subjects {
  private Subjects() {}

  /** Its first plain symbol, or -1. */
  public static int columnOf(Relation stream) {
    return IntStream.range(0, stream.columns().size())
        .filter(column -> stream.columns().get(column).isOrdinary())
        .filter(column -> stream.columns().get(column).type() == Type.SYMBOL)
        .findFirst()
        .orElse(-1);
  }
}
