package dev.tallymark.bench.traffic;

import static dev.tallymark.bench.traffic.Journey.HOUR;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Northgate's uploads, without end, in order of upload time.
 *
 * <p>It remembers trailers under way, not parcels: what happens to a parcel is recomputed from the
 * seed. So memory is small and flat, and traffic can start with the network already full.
 */
public final class Traffic {
  private static final int SAMPLES = 500;
  private static final long FACTS_PER_HOUR_FOR_EACH_CAGE = 1_000_000;
  private static final int MOST_BAGS = 128;
  private static final long LONGEST_OFFLINE = 6 * HOUR;
  private static final long LONGEST_HANDLING = 5 * Journey.MINUTE;

  private static final long JOURNEYS_IN_A_LAYER = 1L << 30;

  private record Step(long time, Journey journey, int step) {}

  private record Pending(long time, boolean late, Journey journey, int step, int bag, long until) {}

  private final Profile profile;
  private final Selection selection;
  private final Dice dice;
  private final Geography geography;
  private final Labels labels;
  private final long handling;
  private final double viaHub;
  private final double interval;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::time));
  private final PriorityQueue<Pending> pending =
      new PriorityQueue<>(Comparator.comparingLong(Pending::time));
  private final long firstJourney;
  private long journeys;
  private @Nullable Upload next;

  public Traffic(Profile profile) {
    this(profile, Selection.ALL);
  }

  /** Only some of the uploads, each the same as in the whole. The others cost next to nothing. */
  public Traffic(Profile profile, Selection selection) {
    this(profile, selection, 0);
  }

  /** Each layer, from 0 to 15, is as much traffic again, of other parcels on the same routes. */
  public Traffic(Profile profile, Selection selection, int layer) {
    firstJourney = layer * JOURNEYS_IN_A_LAYER;
    this.selection = selection;
    this.profile = profile;
    dice = new Dice(profile.seed()).at("traffic");
    geography = new Geography(dice.at("geography"), profile.depots(), profile.hot());
    labels = new Labels(dice.at("labels"));
    handling = Math.min(profile.disorder() / 2, LONGEST_HANDLING);

    // Sampled journeys tell how many must pass the hub, and how often one must start.
    double hub = meanFacts(true, fact -> fact.depot().equals(geography.hub()));
    double through = meanFacts(true, _ -> true);
    double direct = meanFacts(false, _ -> true);
    double share = geography.hubShare(profile.hubShare());
    viaHub = hub <= share * through ? 1 : share * direct / (hub - share * (through - direct));
    interval = HOUR * (viaHub * through + (1 - viaHub) * direct) / profile.factsPerHour();
  }

  public Profile profile() {
    return profile;
  }

  public Geography geography() {
    return geography;
  }

  /**
   * The first parcel, or with {@code TR} the trailer, of the journey that starts at about a time.
   */
  public String barcode(String prefix, long time) {
    long number = (long) ((time - profile.start() + Journey.LONGEST) / interval);
    return labels.barcode(
        prefix, plan(number, dice.at(number), false, time), prefix.equals("TR") ? 0 : 1);
  }

  /** The number of the journey that a parcel or container is on. */
  public long journeyOf(String barcode) {
    return labels.journeyOf(barcode);
  }

  public String routeOf(long journey) {
    Dice own = dice.at(journey);
    return geography.route(own.at("route"), own.at("via hub").chance(viaHub)).name();
  }

  /** One of the people who sign for parcels. */
  public String signer(long which) {
    return labels.signer(dice.at(which));
  }

  /** The upload that {@link #next} will give. */
  public Upload peek() {
    while (next == null) {
      next = upload(nextPending());
    }
    return next;
  }

  public Upload next() {
    Upload upload = peek();
    next = null;
    return upload;
  }

  /** Takes each upload that is sent at or before a time. */
  public void until(long time, Consumer<Upload> taker) {
    while (peek().time() <= time) {
      taker.accept(next());
    }
  }

  private Pending nextPending() {
    while (true) {
      long upload = pending.isEmpty() ? Long.MAX_VALUE : pending.peek().time();
      long step = steps.isEmpty() ? Long.MAX_VALUE : steps.peek().time();
      long born = profile.start() - Journey.LONGEST + (long) (journeys * interval);
      // A wave moves a step by less than two hours.
      if (born - 2 * HOUR <= Math.min(upload, step)) {
        long number = firstJourney + journeys++;
        if (selection.journeys().test(number) && born + Journey.LONGEST > selection.after()) {
          Dice own = dice.at(number);
          schedule(plan(number, own, own.at("via hub").chance(viaHub), born), 0);
        }
      } else if (step <= upload) {
        begin(steps.remove());
      } else {
        return pending.remove();
      }
    }
  }

  private Journey plan(long number, Dice own, boolean throughHub, long born) {
    long cages = Math.max(2, profile.factsPerHour() / FACTS_PER_HOUR_FOR_EACH_CAGE);
    int bags = (int) own.at("bags").between(1, Math.min(2 * cages, MOST_BAGS));
    var route = geography.route(own.at("route"), throughHub);
    return Journey.plan(number, own, route, bags, born, profile.waves());
  }

  private void schedule(Journey journey, int first) {
    for (int step = first; step < journey.steps(); step++) {
      if (journey.times()[step] + Journey.STEP >= profile.start()
          && journey.times()[step] + Journey.STEP + 2 * profile.disorder() + LONGEST_OFFLINE
              > selection.after()
          && selection.depots().test(journey.depot(step))) {
        steps.add(new Step(journey.times()[step], journey, step));
        return;
      }
    }
  }

  private void begin(Step step) {
    for (int bag = 0; bag < step.journey().bags(); bag++) {
      Dice own = step.journey().dice().at("upload").at(step.step()).at(bag);
      long until = step.time() + own.at("until").between(handling, Journey.STEP);
      long sent = until + own.at("delay").between(0, profile.disorder() - handling);
      boolean late = own.at("late").chance(profile.lateShare());
      long offline =
          late ? profile.disorder() + own.at("offline").between(HOUR, LONGEST_OFFLINE) : 0;
      if (sent + offline > selection.after()) {
        pending.add(new Pending(sent + offline, late, step.journey(), step.step(), bag, until));
      }
    }
    schedule(step.journey(), step.step() + 1);
  }

  private @Nullable Upload upload(Pending due) {
    List<Fact> facts =
        Handling.facts(
            labels, due.journey(), due.step(), due.bag(), due.until() - handling, due.until());
    facts.removeIf(fact -> fact.at() < profile.start());
    facts.replaceAll(profile.hot()::apply);
    if (profile.room()) {
      RoomData.addTo(facts, profile);
    }
    return facts.isEmpty()
        ? null
        : new Upload(due.journey().depot(due.step()), due.time(), due.late(), facts);
  }

  private double meanFacts(boolean throughHub, Predicate<Fact> counted) {
    double facts = 0;
    double bags = 0;
    for (int i = 0; i < SAMPLES; i++) {
      Journey journey = plan(i, dice.at("sample").at(i), throughHub, 0);
      int bag = dice.at("sampled bag").at(i).below(journey.bags());
      bags += journey.bags();
      for (int step = 0; step < journey.steps(); step++) {
        facts +=
            Handling.facts(labels, journey, step, bag, 0, handling).stream()
                .filter(counted)
                .count();
      }
    }
    return facts / SAMPLES * bags / SAMPLES;
  }
}
