package dev.tallymark.engine.run;

import dev.tallymark.seal.Cut;
import org.jspecify.annotations.Nullable;

/** The cuts that steps consult. None exists before the first is given. */
final class Cuts {
  /** What candidates are decided under. Lower strata always finish it first. */
  @Nullable Cut deciding;

  /** The last of a growing chain of finished cuts. What it makes complete may be forgotten. */
  @Nullable Cut chain;

  /** The tables that are kept outside had every row under it before any running search began. */
  @Nullable Cut outside;
}
