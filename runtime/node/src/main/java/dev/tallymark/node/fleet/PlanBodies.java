package dev.tallymark.node.fleet;

import java.util.HashMap;
import java.util.Map;

/** Whole plans by their digests, to complete news of the catalog that has come from a depot. */
public final class PlanBodies {
  private final Map<StoredPlan, StoredPlan> byDigest = new HashMap<>();

  public void add(Deployment program) {
    program
        .runs()
        .flatMap(run -> run.options().plan().stream())
        .forEach(plan -> byDigest.put(plan, complete(plan)));
  }

  public boolean isEmpty() {
    return byDigest.isEmpty();
  }

  StoredPlan complete(StoredPlan plan) {
    return byDigest.get(plan) instanceof StoredPlan known && known.bytes() > plan.bytes()
        ? known
        : plan;
  }
}
