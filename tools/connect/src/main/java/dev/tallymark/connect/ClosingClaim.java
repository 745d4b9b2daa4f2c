package dev.tallymark.connect;

import dev.tallymark.client.SourceClient;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** A source's note that it closes the depot. While the depot has one, it refuses its own clock. */
final class ClosingClaim {
  private final SourceClient depot;
  private final String name;

  /** A source of other topics may have the same group, and leaves the note alone. */
  private final String text;

  ClosingClaim(SourceClient depot, String group, Set<String> topics) {
    this.depot = depot;
    name = group + "//closes";
    text = Integer.toHexString(String.join(",", new TreeSet<>(topics)).hashCode());
  }

  void make() throws IOException, InterruptedException {
    if (!isHeld()) {
      depot.setNote(name, text);
    }
  }

  /** A depot that was restored from a backup may lack it. */
  void renew() throws IOException, InterruptedException {
    if (depot.note(name).orElse("").isEmpty()) {
      depot.setNote(name, text);
    }
  }

  void withdraw() throws IOException, InterruptedException {
    if (isHeld()) {
      depot.setNote(name, "");
    }
  }

  private boolean isHeld() throws IOException, InterruptedException {
    return depot.note(name).equals(Optional.of(text));
  }
}
