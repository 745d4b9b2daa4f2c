package dev.tallymark.bench.chaos;

/**
 * What a Northgate program's answers need, model-written so that the fleet's own labels are not
 * trusted. The SQL speaks of a row {@code m} of the workload's query, and of a depot {@code r}.
 *
 * @param streams each, with how much less than {@code m.need} it must be closed through
 * @param depots holds if the answer needs {@code r.depot}
 * @param stamp the least progress that covers the answer
 * @param ticks whether {@code m.w} is a tick, which starts at the program's {@code since}
 */
record Needs(String streams, String depots, String stamp, boolean ticks) {
  private static final String SCAN = "('scan', 0)";

  static Needs of(String workload) {
    return switch (workload) {
      // Their queries give the least, over all derivations, of the latest `sent`: here, the clock.
      case "reached", "route_in_trouble" -> new Needs(SCAN, "false", "m.sent", false);
      case "missing", "worst_depot" -> new Needs(SCAN, "true", "m.need", false);
      case "missing_unless_contained" ->
          new Needs(SCAN + ", ('packed', 1)", "true", "m.need", false);
      case "not_received" -> new Needs(SCAN, "r.depot = m.onward", "m.need", false);
      case "late_per_route" ->
          new Needs(
              SCAN,
              "EXISTS (FROM route_stop x WHERE x.route = m.route AND x.depot = r.depot)",
              "m.need",
              false);
      case "no_deliveries" -> new Needs(SCAN, "r.name = m.name", "m.need", true);
      case "moved_while_held" -> new Needs("('customs', 0)", "true", "m.t", false);
      case "page_once" -> new Needs(SCAN, "r.depot = m.depot", "m.t", false);
      case "cut_off" -> new Needs("('dispatch', 0)", "true", "m.need", true);
      default -> throw new IllegalArgumentException("the needs of " + workload + " are not known");
    };
  }

  boolean isMonotone() {
    return depots.equals("false");
  }
}
