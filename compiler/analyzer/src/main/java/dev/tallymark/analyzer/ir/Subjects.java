package dev.tallymark.analyzer.ir;

import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.stream.IntStream;

/** A stream's subject is what its facts are about, such as a parcel. */
public final class Subjects {
  private Subjects() {}

  /** Its first plain symbol, or -1. That of a reference is in its key, and may be a number. */
  public static int columnOf(Relation stream) {
    if (stream.isReference()) {
      List<Integer> key = Reference.of(stream).key();
      return key.stream()
          .filter(column -> stream.columns().get(column).type() == Type.SYMBOL)
          .findFirst()
          .orElse(key.getFirst());
    }
    return IntStream.range(0, stream.columns().size())
        .filter(column -> stream.columns().get(column).isOrdinary())
        .filter(column -> stream.columns().get(column).type() == Type.SYMBOL)
        .findFirst()
        .orElse(-1);
  }
}
