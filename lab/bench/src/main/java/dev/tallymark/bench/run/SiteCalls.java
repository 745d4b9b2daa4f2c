package dev.tallymark.bench.run;

import io.vertx.core.Future;
import io.vertx.core.http.HttpMethod;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Takes calls to one site until each has a definite reply. Like the product's clients, it tries the
 * next node if one is silent for 200 ms, since the site goes on closing without a node that hangs.
 * The next call begins at the node that replied. All of it runs on the thread of its {@link Http}.
 */
final class SiteCalls {
  private static final long SILENCE_MILLIS = 200;
  private static final long RETRY_MILLIS = 50;
  private static final long RETRIES_SHOWN = 3;

  private final Http http;
  private final List<String> urls;
  private final LongAdder retries;

  /** The moment of each node's last definite reply. One that is only busy causes no copies. */
  private final long[] repliedAt;

  private int lastToReply;

  SiteCalls(Http http, List<String> urls, LongAdder retries) {
    this.http = http;
    this.urls = urls;
    this.retries = retries;
    repliedAt = new long[urls.size()];
  }

  /** Calls back once. The call must be harmless if a copy of it takes effect much later. */
  void post(String path, String token, String body, Consumer<Http.Reply> definite) {
    new Call(path, token, body, definite).tryAt(lastToReply);
  }

  private final class Call {
    private final String path;
    private final String token;
    private final String body;
    private final Consumer<Http.Reply> definite;

    /** The nodes at which a try is under way. */
    private final BitSet asked = new BitSet();

    private boolean isOver;

    Call(String path, String token, String body, Consumer<Http.Reply> definite) {
      this.path = path;
      this.token = token;
      this.body = body;
      this.definite = definite;
    }

    void tryAt(int node) {
      if (!isOver && !asked.get(node)) {
        asked.set(node);
        Future<Http.Reply> reply = http.callAs(token, HttpMethod.POST, urls.get(node) + path, body);
        reply.onSuccess(it -> replied(node, it));
        watch(node, reply, SILENCE_MILLIS);
      }
    }

    private void watch(int node, Future<Http.Reply> reply, long millis) {
      http.after(
          millis,
          () -> {
            if (isOver || reply.isComplete()) {
              return;
            }
            long left = SILENCE_MILLIS - (Timetable.now() - repliedAt[node]) / 1000;
            if (left > 0) {
              watch(node, reply, left);
            } else {
              tryAt(next(node));
            }
          });
    }

    private void replied(int node, Http.Reply reply) {
      asked.clear(node);
      switch (reply.status()) {
        case 200, 409 -> {
          repliedAt[node] = Timetable.now();
          if (!isOver) {
            isOver = true;
            lastToReply = node;
            definite.accept(reply);
          }
        }
        case 0, 429, 503 -> retry(node, reply);
        default ->
            throw new IllegalStateException(path + " gave " + reply.status() + ": " + reply.body());
      }
    }

    private void retry(int node, Http.Reply reply) {
      if (!isOver) {
        retries.increment();
        if (retries.sum() <= RETRIES_SHOWN) {
          System.err.println("retrying " + path + " after " + reply.status() + " " + reply.body());
        }
        http.after(RETRY_MILLIS, () -> tryAt(reply.status() == 429 ? node : next(node)));
      }
    }

    private int next(int node) {
      return (node + 1) % urls.size();
    }
  }
}
