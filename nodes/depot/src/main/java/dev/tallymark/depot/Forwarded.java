package dev.tallymark.depot;

import dev.tallymark.depot.pair.Member;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;

/** The calls that other nodes have forwarded to this owner, so that a repeat costs little. */
final class Forwarded {
  private static final int MAX_REFUSALS = 256;

  private final Member member;
  private final Set<Long> underWay = new HashSet<>();

  /** A close that was refused as too early must not take effect when a slow copy of it arrives. */
  private final LinkedHashMap<Long, Response> refusals = new LinkedHashMap<>();

  Forwarded(Member member) {
    this.member = member;
  }

  void receive(Owner owner, String from, long id, byte[] request) {
    Response refusal = refusals.get(id);
    if (refusal != null) {
      member.answer(from, id, refusal.encode());
    } else if (underWay.add(id)) {
      owner.carryOut(Request.decode(request), response -> finish(from, id, response));
    }
  }

  void sessionEnded() {
    underWay.clear();
  }

  private void finish(String from, long id, Response response) {
    underWay.remove(id);
    if (response instanceof Response.Replied(Depot.Refused _)) {
      refusals.put(id, response);
      if (refusals.size() > MAX_REFUSALS) {
        refusals.pollFirstEntry();
      }
    }
    member.answer(from, id, response.encode());
  }
}
