package dev.tallymark.tally.exchange;

import dev.tallymark.seal.Cut;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cut for each stage after the depots', as far as there is one. Immutable. Many programs share
 * one object, and it is equal only to itself, so it is a cheap key.
 */
public final class StageCuts {
  public static final StageCuts NONE = of(0, _ -> null);

  /** The cut of one stage, if it has one. */
  @FunctionalInterface
  public interface ByStage {
    @Nullable Cut at(int stage);
  }

  private final @Nullable Cut[] cuts;

  private StageCuts(int stages) {
    cuts = new Cut[stages];
  }

  /** Asks for the stages from 1 to {@code last}, in that order. */
  public static StageCuts of(int last, ByStage cut) {
    var made = new StageCuts(last);
    for (int stage = 1; stage <= last; stage++) {
      made.cuts[stage - 1] = cut.at(stage);
    }
    return made;
  }

  public int last() {
    return cuts.length;
  }

  public @Nullable Cut at(int stage) {
    return stage <= cuts.length ? cuts[stage - 1] : null;
  }

  public boolean agreesThrough(int last, StageCuts other) {
    for (int stage = 1; stage <= last; stage++) {
      if (!Objects.equals(at(stage), other.at(stage))) {
        return false;
      }
    }
    return true;
  }
}
