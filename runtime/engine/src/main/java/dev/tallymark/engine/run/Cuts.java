package dev.tallymark.engine.run;

import dev.tallymark.seal.Cut;
import org.jspecify.annotations.Nullable;

/** The two cuts that steps consult. Neither exists before the first is given. */
final class Cuts {
  /** What candidates are decided under. Lower strata always finish it first. */
  @Nullable Cut deciding;

  /** The last of a growing chain of finished cuts. What it makes complete may be forgotten. */
  @Nullable Cut chain;
}
