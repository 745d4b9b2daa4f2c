package dev.tallymark.tally.share;

import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.store.Codec;
import dev.tallymark.engine.store.Symbols;
import dev.tallymark.language.core.Type;
import java.util.List;

/** Turns tuples of some types into words. */
class Decoder {
  /** The tuple that was last decoded, and room for so many more words. */
  final long[] words;

  final boolean[] symbolic;
  private final boolean[] all;
  private final Codec codec;

  Decoder(List<Type> types, int ownWords, Symbols symbols) {
    words = new long[types.size() + ownWords];
    codec = new Codec(symbols);
    symbolic = Codec.symbolic(types);
    all = Codec.all(types.size());
  }

  final void decode(Tuple tuple) {
    codec.decode(tuple.values(), symbolic, all, words);
  }
}
