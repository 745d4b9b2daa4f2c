package dev.tallymark.client;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** Asks one node, once, whether it can serve. */
public final class Health {
  private Health() {}

  public static boolean serves(URI node, Patience patience, Trust trust) {
    try {
      new Nodes(
              List.of(node),
              "none",
              new Patience(patience.attempt(), Duration.ZERO, patience.silence()),
              trust)
          .call("GET", "/v1/health", "");
      return true;
    } catch (IOException _) {
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
