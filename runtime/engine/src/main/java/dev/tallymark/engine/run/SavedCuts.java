package dev.tallymark.engine.run;

import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cuts of a saved engine. They are mostly one and the same, and most of a small engine. */
final class SavedCuts {
  private static final int ABSENT = 0;
  private static final int WRITTEN = 1;
  private static final int REPEATED = 2;

  private final In in;
  private @Nullable Cut last;

  SavedCuts(In in) {
    this.in = in;
  }

  static void write(List<@Nullable Cut> cuts, Out out) {
    Cut last = null;
    for (Cut cut : cuts) {
      if (cut == null) {
        out.octet(ABSENT);
      } else if (last != null && cut.equals(last)) {
        out.octet(REPEATED);
      } else {
        cut.write(out.octet(WRITTEN));
        last = cut;
      }
    }
  }

  @Nullable Cut next() {
    int kind = in.octet();
    if (kind == WRITTEN) {
      last = Cut.read(in);
    }
    return kind == ABSENT ? null : last;
  }
}
