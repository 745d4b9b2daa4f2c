package dev.tallymark.depot;

import static dev.tallymark.depot.pair.SiteTimes.TIMES;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The calls that this node's clients are waiting for. Each is tried again until it is answered or
 * its time is up, so a lost message or a quick change of owner does not show.
 */
final class Calls {
  interface Route {
    /** Returns true if the answer will come without another try, unless the session changes. */
    boolean attempt(long id, Request request);

    String whyUnanswered();

    /** The age of the oldest call here whose facts may not have reached the owner. */
    void factsUnderWay(OptionalLong ageMillis);

    void factsMissed(MissedCall call);
  }

  private static final long SWEEP_MILLIS = 250;
  private static final long MAX_WEIGHT = 32 << 20;
  private static final int MAX_CALLS = 16_384;

  /** A big request is given longer, both before it is sent again and before it is given up. */
  private static final long WEIGHT_PER_MILLI = 4000;

  private static final class Call {
    Request request;
    final Consumer<Response> done;
    final long weight;
    final long submittedAt;
    long deadline;
    long nextAttempt;

    Call(Request request, Consumer<Response> done, long now) {
      this.request = request;
      this.done = done;
      submittedAt = now;
      weight = request.weight();
      deadline = now + TIMES.callMillis() + weight / WEIGHT_PER_MILLI;
    }
  }

  private final Clock clock;
  private final Route route;
  private final Alarm sweep;
  private final Map<Long, Call> calls = new LinkedHashMap<>();

  /** The oldest first. */
  private final Set<Upload> uploads = new LinkedHashSet<>();

  /** When each call with facts came that has been forwarded, or waits for an owner. */
  private final Map<Long, Long> forwarded = new LinkedHashMap<>();

  private long nextId;
  private long weight;
  private long sweepDue = Long.MAX_VALUE;

  Calls(Host host, Route route) {
    this.route = route;
    clock = host.clock();
    sweep = new Alarm(clock, this::sweep);
    nextId = host.random().nextLong(); // so that an answer to an earlier process matches nothing
  }

  private final class Upload implements Depot.Upload {
    final Depot.Origin sender;
    final long came = clock.steadyMillis();

    Upload(Depot.Origin sender) {
      this.sender = sender;
    }

    @Override
    public void ended() {
      if (uploads.remove(this)) {
        report();
      }
    }

    @Override
    public void turnedAway() {
      missed(true);
      ended();
    }

    @Override
    public void brokenOff() {
      missed(false);
      ended();
    }

    void missed(boolean wasRefused) {
      if (uploads.contains(this)) {
        route.factsMissed(new MissedCall(sender, clock.steadyMillis() - came, wasRefused));
      }
    }
  }

  Depot.Upload upload(Depot.Origin sender) {
    var upload = new Upload(sender);
    uploads.add(upload);
    report();
    sweepLater();
    return upload;
  }

  /** When the oldest upload came that is still awaited. */
  private OptionalLong oldestUpload(long now) {
    return uploads.stream()
        .mapToLong(upload -> upload.came)
        .filter(came -> now - came <= AwaitedCalls.MAX_AGE_MILLIS)
        .findFirst();
  }

  private void report() {
    long now = clock.steadyMillis();
    long first = forwarded.isEmpty() ? Long.MAX_VALUE : forwarded.values().iterator().next();
    // A forwarded call may bear the date of an upload that has since been given up.
    long came =
        Math.min(
            Math.max(first, now - AwaitedCalls.MAX_AGE_MILLIS),
            oldestUpload(now).orElse(Long.MAX_VALUE));
    route.factsUnderWay(
        came == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(now - came));
  }

  /** Returns false, and does nothing, if too much is waiting already. */
  boolean submit(Request request, Consumer<Response> done) {
    long now = clock.steadyMillis();
    var call = new Call(request, done, now);
    if (calls.size() >= MAX_CALLS || weight > MAX_WEIGHT) {
      return false;
    }
    long id = nextId++;
    calls.put(id, call);
    weight += call.weight;
    attempt(id, call);
    if (call.nextAttempt != Long.MAX_VALUE && request.sender().isPresent()) {
      // It may be the oldest upload, which ends next.
      forwarded.put(id, oldestUpload(now).orElse(now));
    }
    sweepLater();
    return true;
  }

  void answer(long id, Response response) {
    Call call = calls.remove(id);
    if (call != null) {
      weight -= call.weight;
      if (calls.isEmpty() && uploads.isEmpty()) {
        sweep.cancel();
        sweepDue = Long.MAX_VALUE;
      }
      call.done.accept(response);
      if (forwarded.remove(id) != null) {
        report();
      }
    }
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  void retryAll() {
    new LinkedHashMap<>(calls).forEach(this::attempt);
  }

  private void attempt(long id, Call call) {
    if (calls.containsKey(id)) {
      // It queues behind the others, and repeats would only lengthen that queue.
      call.nextAttempt =
          route.attempt(id, call.request)
              ? Long.MAX_VALUE
              : clock.steadyMillis() + SWEEP_MILLIS + weight / WEIGHT_PER_MILLI;
      call.request = call.request.repeated();
    }
  }

  private void sweepLater() {
    if (!calls.isEmpty() || !uploads.isEmpty()) {
      sweepDue = Math.min(sweepDue, clock.steadyMillis() + SWEEP_MILLIS);
      sweep.by(sweepDue);
    }
  }

  private void sweep() {
    long now = clock.steadyMillis();
    // A call is not given up for a pause of this node's own, after which its answer is at hand.
    long paused = now - sweepDue > SWEEP_MILLIS ? now - sweepDue : 0;
    calls.values().forEach(call -> call.deadline += Math.min(paused, now - call.submittedAt));
    sweepDue = Long.MAX_VALUE;
    new LinkedHashMap<>(calls)
        .forEach(
            (id, call) -> {
              if (now >= call.deadline) {
                answer(id, new Response.Replied(new Depot.Unavailable(route.whyUnanswered())));
              } else if (now >= call.nextAttempt) {
                attempt(id, call);
              }
            });
    uploads.stream()
        .findFirst()
        .filter(upload -> now - upload.came > AwaitedCalls.MAX_AGE_MILLIS)
        .ifPresent(upload -> upload.missed(false));
    report();
    sweepLater();
  }
}
