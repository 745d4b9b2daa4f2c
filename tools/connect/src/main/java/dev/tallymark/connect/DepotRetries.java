package dev.tallymark.connect;

import dev.tallymark.client.Refused;
import dev.tallymark.client.SourceClient;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a call until the depot replies. Each call names what it relies on, so that is safe. */
final class DepotRetries {
  @FunctionalInterface
  interface Call<T> {
    T make() throws IOException, InterruptedException;
  }

  @FunctionalInterface
  interface Action {
    void run() throws IOException, InterruptedException;
  }

  /**
   * The depot lacks records that it had acknowledged. The source must seek by its offsets again.
   */
  static final class DepotIsBehind extends RuntimeException {}

  private static final Logger LOG = LoggerFactory.getLogger(DepotRetries.class);

  private DepotRetries() {}

  static <T> T get(Call<T> call) throws InterruptedException {
    return get("the depot", call);
  }

  /** {@code awaited} is named in the log. The depot may itself be waiting for another node. */
  static <T> T get(String awaited, Call<T> call) throws InterruptedException {
    while (true) {
      try {
        return call.make();
      } catch (Refused e) {
        throw e.status() == SourceClient.DEPOT_IS_BEHIND
            ? new DepotIsBehind()
            : new Stop("The depot refused a call with " + e.getMessage());
      } catch (IOException e) {
        LOG.warn("still trying {}: {}", awaited, e.getMessage());
      }
    }
  }

  static void run(Action action) throws InterruptedException {
    var _ =
        get(
            () -> {
              action.run();
              return true;
            });
  }
}
