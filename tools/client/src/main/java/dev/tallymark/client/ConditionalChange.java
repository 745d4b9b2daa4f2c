package dev.tallymark.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * All the tries of one call. If the call changes something, it first reads the {@code ETag} of
 * that, and every try carries it as {@code If-Match}. So a try that was given up, and arrives after
 * a later change, undoes nothing. Any other call is sent as it is.
 */
public final class ConditionalChange {
  /** Sends one request, and reads its whole reply. */
  @FunctionalInterface
  public interface Sender {
    Reply send(HttpRequest request) throws IOException, InterruptedException;
  }

  public record Reply(int status, Optional<String> etag, String body) {
    public static Reply of(HttpResponse<?> response, String body) {
      return new Reply(response.statusCode(), response.headers().firstValue("ETag"), body);
    }

    boolean isDefinite() {
      return status != 408 && status != 429 && status < 500;
    }
  }

  /** What to do when somebody else's change has come between. */
  private enum OnConflict {
    /** Theirs was to the very same thing. */
    STOP,
    /** Theirs may be to another entry of a list. It goes on unless a try may have acted already. */
    GO_ON_UNLESS_IN_DOUBT,
    /** No change of this kind can undo another. */
    GO_ON
  }

  /** {@code readAt} is the path that has the tag, and may use the groups of {@code changes}. */
  private record Resource(Pattern changes, String readAt, OnConflict onConflict) {
    Resource(String changes, String readAt, OnConflict onConflict) {
      this(Pattern.compile("/v1/" + changes), "/v1/" + readAt, onConflict);
    }
  }

  private static final List<Resource> RESOURCES =
      List.of(
          new Resource(
              "programs/([^/]+)(/priority|/readers|/resume|/versions/[^/]+/restore)?",
              "programs/$1?brief=true",
              OnConflict.STOP),
          new Resource(
              "(statics/[^/]+|modules/[^/]+|grants/[^/]+|retention|clock|sources)",
              "$1",
              OnConflict.STOP),
          new Resource("blinding/.+", "blinding", OnConflict.GO_ON_UNLESS_IN_DOUBT),
          new Resource("shards/.+|resharding", "tallies", OnConflict.GO_ON_UNLESS_IN_DOUBT),
          new Resource("(schema|tallies|depots|tokens)(/.+)?", "$1", OnConflict.GO_ON),
          new Resource("revocations/.+", "tokens", OnConflict.GO_ON));

  // Two tries of a hedged call may be under way at once.
  private volatile Optional<String> tag = Optional.empty();
  private volatile boolean inDoubt;

  /** One try. If the tag cannot be read just now, the reply is that of the read. */
  public Reply attempt(HttpRequest request, Sender sender)
      throws IOException, InterruptedException {
    if (!request.method().equals("GET")) {
      for (Resource resource : RESOURCES) {
        Matcher path = resource.changes.matcher(request.uri().getRawPath());
        if (path.matches()) {
          return change(request, path.replaceFirst(resource.readAt), resource.onConflict, sender);
        }
      }
    }
    return sender.send(request);
  }

  /** Whether a try has ended without a definite reply, and so may have made the change. */
  boolean isInDoubt() {
    return inDoubt;
  }

  /** A try that is still under way may make the change too. */
  void noteDoubt() {
    inDoubt = true;
  }

  private Reply change(HttpRequest request, String readAt, OnConflict onConflict, Sender sender)
      throws IOException, InterruptedException {
    if (tag.isEmpty()) {
      Reply read = sender.send(copyOf(request).uri(request.uri().resolve(readAt)).GET().build());
      if (!read.isDefinite()) {
        return read;
      }
      // A refusal of the token or the path has none, and the change will get the same.
      keepFirst(read.etag);
    }
    boolean goesOn =
        onConflict == OnConflict.GO_ON
            || (onConflict == OnConflict.GO_ON_UNLESS_IN_DOUBT && !inDoubt);
    Reply reply = sendWithTag(request, sender);
    while (goesOn && reply.status == 412 && reply.etag.isPresent() && !reply.etag.equals(tag)) {
      tag = reply.etag;
      reply = sendWithTag(request, sender);
    }
    return reply;
  }

  /** A try whose read comes back late would otherwise have the tag of a later change. */
  private synchronized void keepFirst(Optional<String> read) {
    if (tag.isEmpty()) {
      tag = read;
    }
  }

  private Reply sendWithTag(HttpRequest request, Sender sender)
      throws IOException, InterruptedException {
    HttpRequest.Builder conditional = copyOf(request);
    tag.ifPresent(value -> conditional.header("If-Match", value));
    try {
      Reply reply = sender.send(conditional.build());
      if (!reply.isDefinite()) {
        noteDoubt();
      }
      return reply;
    } catch (IOException e) {
      if (!(e instanceof ConnectException || e instanceof HttpConnectTimeoutException)) {
        noteDoubt();
      }
      throw e;
    }
  }

  private static HttpRequest.Builder copyOf(HttpRequest request) {
    return HttpRequest.newBuilder(request, (_, _) -> true);
  }
}
