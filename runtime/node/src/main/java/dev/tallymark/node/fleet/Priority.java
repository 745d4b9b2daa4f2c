package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * How soon a program's answers are wanted. With a generation it makes a {@link Lane}.
 *
 * <p>The order of the constants is part of the stored and wire formats. The normal one comes first
 * so that it keeps the keys that were stored before there were lanes.
 */
public enum Priority {
  NORMAL,
  CRITICAL,
  BACKGROUND;

  /** From the highest priority to the lowest. */
  public static final List<Priority> BY_PRIORITY = List.of(CRITICAL, NORMAL, BACKGROUND);

  /** The name that users see. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static Optional<Priority> named(String word) {
    return BY_PRIORITY.stream().filter(priority -> priority.word().equals(word)).findFirst();
  }

  public Out write(Out out) {
    return out.octet(ordinal());
  }

  public static Priority read(In in) {
    return in.constant(values());
  }
}
