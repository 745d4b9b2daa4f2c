package dev.tallymark.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * One try at a change, which cannot act once it has been given up. Otherwise it could lie in a
 * paused node or a stalled line, and then undo a change that was made after its call had ended.
 *
 * <p>It reads the node's clock, and sends its timeout as a deadline by that clock. A node of an
 * earlier build does not tell its time, and gets no deadline.
 */
public final class BoundedTry {
  private BoundedTry() {}

  /**
   * If the node's own reply does not come, this ends only when the deadline has passed.
   *
   * @param request must have a timeout
   */
  public static <T> HttpResponse<T> send(
      HttpClient http, HttpRequest request, HttpResponse.BodyHandler<T> body)
      throws IOException, InterruptedException {
    Duration limit = request.timeout().orElseThrow();
    Optional<Long> nodeTime = timeAt(http, request, limit);
    if (nodeTime.isEmpty()) {
      return http.send(request, body);
    }
    long overAt = System.nanoTime() + limit.toNanos();
    HttpRequest bounded =
        HttpRequest.newBuilder(request, (_, _) -> true)
            .header("Tallymark-Deadline", Long.toString(nodeTime.get() + limit.toMillis()))
            .build();
    try {
      HttpResponse<T> response = http.send(bounded, body);
      // These come from a proxy, which may have passed the call on.
      if (response.statusCode() == 502 || response.statusCode() == 504) {
        TimeUnit.NANOSECONDS.sleep(overAt - System.nanoTime());
      }
      return response;
    } catch (ConnectException | HttpConnectTimeoutException e) {
      throw e;
    } catch (IOException e) {
      TimeUnit.NANOSECONDS.sleep(overAt - System.nanoTime());
      throw e;
    }
  }

  /** A node that is not healthy tells its time too, and may still take the call. */
  private static Optional<Long> timeAt(HttpClient http, HttpRequest call, Duration patience)
      throws IOException, InterruptedException {
    HttpRequest health =
        HttpRequest.newBuilder(call.uri().resolve("/v1/health")).timeout(patience).build();
    var response = http.send(health, HttpResponse.BodyHandlers.ofPublisher());
    var _ = WholeBody.read(response.body(), patience);
    if (response.statusCode() == 502 || response.statusCode() == 504) {
      throw new IOException(response.statusCode() + ": a proxy could not reach the node");
    }
    return response
        .headers()
        .firstValue("Tallymark-Time")
        .filter(text -> text.matches("\\d{1,18}"))
        .map(Long::parseLong);
  }
}
