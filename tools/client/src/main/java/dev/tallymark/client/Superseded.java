package dev.tallymark.client;

import java.io.IOException;

/**
 * A try at a change got no reply, and then somebody else changed the same thing. This change may
 * have been made before theirs. It will not be made after.
 */
public final class Superseded extends IOException {
  Superseded() {
    super(
        "A try got no reply, and somebody else has since changed the same thing. Yours may have taken effect before that. Look at how things stand before you try again.");
  }
}
