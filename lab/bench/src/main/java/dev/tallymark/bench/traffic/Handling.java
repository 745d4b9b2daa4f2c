package dev.tallymark.bench.traffic;

import dev.tallymark.bench.traffic.Journey.Work;
import java.util.ArrayList;
import java.util.List;

/** One step of a journey, done to one bag: the facts that a scanner records meanwhile. */
final class Handling {
  private static final int MOST_IN_A_BAG = 28;
  private static final int BAGS_IN_A_CAGE = 2;
  private static final double LOST = 0.01;
  private static final double HELD = 0.03;
  private static final double MOVED_WHILE_HELD = 0.25;
  private static final double MISSED = 0.005;
  private static final double RESCANNED = 0.02;

  private final Labels labels;
  private final Journey journey;
  private final int step;
  private final int bag;
  private final long from;
  private final long until;
  private final String depot;
  private final List<Fact> facts = new ArrayList<>();

  private Handling(Labels labels, Journey journey, int step, int bag, long from, long until) {
    this.labels = labels;
    this.journey = journey;
    this.step = step;
    this.bag = bag;
    this.from = from;
    this.until = until;
    depot = journey.depot(step);
  }

  /** The facts, with clocks from {@code from} to {@code until}. */
  static List<Fact> facts(
      Labels labels, Journey journey, int step, int bag, long from, long until) {
    var handling = new Handling(labels, journey, step, bag, from, until);
    Dice dice = journey.dice().at("bag").at(bag);
    for (int i = (int) dice.at("size").between(4, MOST_IN_A_BAG); i > 0; i--) {
      handling.parcel(bag * MOST_IN_A_BAG + i, dice.at(i));
    }
    handling.containers(dice.at(-step));
    return handling.facts;
  }

  private void parcel(int index, Dice fate) {
    if (fate.at("lost").chance(LOST) && step > fate.at("last step").below(journey.steps() - 1)) {
      return;
    }
    Dice dice = fate.at(step);
    String parcel = labels.barcode("NG", journey, index);
    long at = dice.at("at").between(from, until);
    if (fate.at("held").chance(HELD)) {
      customs(parcel, at, fate);
    }
    if (journey.work(step) == Work.PACK) {
      facts.add(new Fact.Packed(parcel, labels.barcode("BG", journey, bag), depot, at));
      return;
    }
    int stop = journey.stop(step);
    if (journey.sealed() && stop > 0 && stop < journey.route().stops().size() - 1) {
      return;
    }
    if (journey.work(step) == Work.DEPART) {
      facts.add(new Fact.Dispatch(parcel, depot, journey.depot(step + 1), at));
    }
    if (!dice.at("missed").chance(MISSED)) {
      scan(parcel, at, dice);
    }
    if (dice.at("rescanned").chance(RESCANNED) && at < until) {
      scan(parcel, dice.at("again").between(at + 1, until), dice);
    }
  }

  // Held at pickup, and released before it leaves or, by mistake, only at the next stop.
  private void customs(String parcel, long at, Dice fate) {
    int release = fate.at("moved").chance(MOVED_WHILE_HELD) ? 3 : 1;
    if (step == 0 || step == release) {
      facts.add(new Fact.Customs(parcel, depot, at, step == 0 ? "hold" : "release"));
    }
  }

  // A cage is handled with its first bag, and the trailer with the first of all.
  private void containers(Dice dice) {
    String cage = labels.barcode("CG", journey, bag / BAGS_IN_A_CAGE);
    String trailer = labels.barcode("TR", journey, 0);
    boolean firstInCage = bag % BAGS_IN_A_CAGE == 0;
    switch (journey.work(step)) {
      case PACK ->
          facts.add(new Fact.Packed(labels.barcode("BG", journey, bag), cage, depot, until));
      case DEPART, ARRIVE, DELIVER -> {
        if (firstInCage && journey.stop(step) == 0) {
          facts.add(new Fact.Packed(cage, trailer, depot, from));
        }
        if (firstInCage) {
          scan(cage, until, dice);
        }
        if (bag == 0) {
          scan(trailer, until, dice);
        }
      }
      case PICKUP, OUT -> {}
    }
  }

  private void scan(String item, long at, Dice dice) {
    String status =
        switch (journey.work(step)) {
          case PICKUP, PACK -> "pickup";
          case DEPART -> "depart";
          case ARRIVE -> "arrive";
          case OUT -> "out";
          case DELIVER -> "delivered";
        };
    String route = journey.route().name();
    String signer = labels.signer(dice.at("signer"));
    facts.add(new Fact.Scan(item, depot, at, route, status, journey.due(), signer));
  }
}
