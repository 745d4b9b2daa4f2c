package dev.tallymark.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a call at a site goes to a second node too. A site goes on closing while one of its
 * nodes hangs, so a scan that waited for a timeout would be late.
 *
 * <p>A small call is simply sent again. A large one may only be slow, and copies would slow it
 * further, so it is sent again only if its node fails a probe that the line can carry.
 */
final class Hedges {
  private static final Duration DELAY = Duration.ofMillis(200);
  private static final Duration BETWEEN_PROBES = Duration.ofMillis(500);

  /** A copy of this much costs about as much as the probes would. */
  private static final int SMALL_BODY_CHARS = 2 << 10;

  private final HttpClient http;
  private final List<URI> urls;
  private final Duration probeTimeout;

  Hedges(HttpClient http, List<URI> urls, Duration probeTimeout) {
    this.http = http;
    this.urls = urls;
    this.probeTimeout = probeTimeout;
  }

  Retries.Hedge forBody(long chars) {
    return chars > SMALL_BODY_CHARS ? onceTheNodeHangs() : _ -> Thread.sleep(DELAY);
  }

  /** For a call that may rightly take long. */
  Retries.Hedge onceTheNodeHangs() {
    return node -> {
      Thread.sleep(DELAY);
      while (!isWorseOffThanAnother(node)) {
        Thread.sleep(BETWEEN_PROBES);
      }
    };
  }

  private boolean isWorseOffThanAnother(URI node) throws InterruptedException {
    try (var own = new Probe(List.of(node))) {
      Verdict verdict = own.await(DELAY);
      if (verdict == Verdict.SERVES) {
        return false;
      }
      long began = System.nanoTime();
      try (var others = new Probe(urls.stream().filter(url -> !url.equals(node)).toList())) {
        Verdict other = others.await(probeTimeout);
        if (verdict == Verdict.SILENT) {
          // A full line delays all probes alike.
          verdict = own.await(Duration.ofNanos(2 * (System.nanoTime() - began)));
        }
        return verdict.compareTo(other) < 0;
      }
    }
  }

  /** From worst to best. */
  private enum Verdict {
    SILENT,
    CANNOT_SERVE,
    SERVES
  }

  /** Asks some nodes for their health, and takes the first reply. */
  private final class Probe implements AutoCloseable {
    private final BlockingQueue<Integer> statuses = new LinkedBlockingQueue<>();
    private final List<Future<?>> requests = new ArrayList<>();

    Probe(List<URI> nodes) {
      for (URI node : nodes) {
        var request = HttpRequest.newBuilder(node.resolve("/v1/health")).timeout(probeTimeout);
        var reply = http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding());
        var _ = reply.thenAccept(response -> statuses.add(response.statusCode()));
        requests.add(reply);
      }
    }

    Verdict await(Duration limit) throws InterruptedException {
      Integer status = statuses.poll(limit.toNanos(), TimeUnit.NANOSECONDS);
      if (status == null) {
        return Verdict.SILENT;
      }
      return status >= 500 ? Verdict.CANNOT_SERVE : Verdict.SERVES;
    }

    @Override
    public void close() {
      requests.forEach(request -> request.cancel(true));
    }
  }
}
