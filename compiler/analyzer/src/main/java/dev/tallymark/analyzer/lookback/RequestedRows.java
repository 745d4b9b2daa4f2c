package dev.tallymark.analyzer.lookback;

import java.util.ArrayList;
import java.util.List;

/** The rows of one relation that the answers after the start depend on. */
final class RequestedRows {
  private static final int MAX_REQUESTS = 8;

  /** How often a recursion may ask for more before the bounds that keep falling are dropped. */
  private static final int PATIENCE = 8;

  /**
   * Rows at or above some bounds.
   *
   * @param onlyNew whether the rows that were already final at the start may be left out
   */
  record Request(LowerBounds bounds, boolean onlyNew) {
    boolean includes(Request other) {
      return (!onlyNew || other.onlyNew) && bounds.includes(other.bounds);
    }
  }

  private final List<Request> requests = new ArrayList<>();
  private final List<Request> pending = new ArrayList<>();
  private int recursiveAdditions;

  /** Returns whether the request asks for anything more than the earlier ones. */
  boolean add(Request request, boolean recursive) {
    if (includes(request)) {
      return false;
    }
    List<LowerBounds> alike =
        requests.stream().filter(r -> r.onlyNew == request.onlyNew).map(Request::bounds).toList();
    LowerBounds held = alike.stream().reduce(LowerBounds::hull).orElse(request.bounds);
    LowerBounds bounds = request.bounds;
    if (recursive && ++recursiveAdditions > PATIENCE) {
      bounds = held.widen(bounds);
    } else if (alike.size() >= MAX_REQUESTS) {
      bounds = held.hull(bounds);
    }
    var added = new Request(bounds, request.onlyNew);
    requests.removeIf(added::includes);
    pending.removeIf(added::includes);
    requests.add(added);
    pending.add(added);
    return true;
  }

  boolean includes(Request request) {
    return requests.stream().anyMatch(held -> held.includes(request));
  }

  /** The requests that have not been passed on to the relation's rules yet. */
  List<Request> takePending() {
    List<Request> taken = List.copyOf(pending);
    pending.clear();
    return taken;
  }
}
