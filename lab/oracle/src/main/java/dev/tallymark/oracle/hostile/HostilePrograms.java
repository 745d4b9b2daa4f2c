package dev.tallymark.oracle.hostile;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Draws a program over the Northgate schema: one rule whose body has up to three attacks, and the
 * relations that they need. Sizes are drawn on a logarithmic scale, so that many programs fall just
 * inside a limit, where they cost most.
 *
 * <p>An attack may use {@code p}, {@code d} and {@code t}, which are the parcel, the depot and the
 * time of a scan. Its own names contain {@code $}, which is replaced to keep attacks apart.
 */
public final class HostilePrograms {
  /** {@code recipe} names the attacks and their sizes, for a report. */
  public record Drawn(String recipe, String source) {}

  /** {@code body} joins the rule, and {@code statements} stand beside it. */
  record Fragment(String body, String statements) {
    Fragment(String body) {
      this(body, "");
    }
  }

  record Attack(String name, int largest, IntFunction<Fragment> write) {}

  /** Lower seeds draw no attack on arrangements, so the ones that found defects still replay. */
  public static final long FIRST_SEED_ON_ARRANGEMENTS = 10_000;

  /** The most that the fleet takes in one request. */
  private static final int MAX_BYTES = 256 << 10;

  private static final String OUTPUT = ".decl out(p: symbol, t: time)\n.output out\n";

  /** The first runs at depots alone. The others put the body on the shards, or under a point. */
  private static final List<String> SETTINGS =
      List.of(
          "out(p, t) :- scan{parcel: p, depot: d, at: t}, %s.",
          "out(p, t) :- scan{parcel: p, at: t0}, dispatch{parcel: p, depot: d, at: t}, t0 <= t + 1h, t <= t0 + 1h, %s.",
          "out(p, t) :- scan{parcel: p, depot: d, at: t}, !{ scan{parcel: p, at: u0}, t < u0, u0 <= t + 1s }, %s.",
          "out(q, t0) :- scan{parcel: q, at: t0}, !{ scan{parcel: p, depot: d, at: t}, p = q, t = t0, %s }.",
          "out(p, t) :- region(d, p), t = 0, %s.");

  private HostilePrograms() {}

  public static Drawn draw(long seed) {
    var random = new SplittableRandom(seed);
    while (true) {
      Drawn drawn = draw(seed, random);
      if (drawn.source.length() < MAX_BYTES - 1_024) {
        return drawn;
      }
    }
  }

  /** One program for each attack on arrangements, with no other attack beside it. */
  public static List<Drawn> onArrangements(double shareOfLargest) {
    var programs = new ArrayList<Drawn>();
    for (Attack attack : Attacks.ON_ARRANGEMENTS) {
      int size = (int) Math.ceil(attack.largest * shareOfLargest);
      Fragment fragment = attack.write.apply(size);
      String source =
          OUTPUT + fragment.statements + "\n" + SETTINGS.getFirst().formatted(fragment.body);
      programs.add(new Drawn(attack.name + " " + size, source.replace("$", "k_")));
    }
    return programs;
  }

  private static Drawn draw(long seed, SplittableRandom random) {
    int setting = random.nextBoolean() ? 0 : random.nextInt(SETTINGS.size());
    var recipe = new StringBuilder("seed " + seed + ", setting " + setting);
    var bodies = new ArrayList<String>();
    var source = new StringBuilder(OUTPUT);
    for (int left = 1 + random.nextInt(3); left > 0; left--) {
      List<Attack> attacks =
          seed >= FIRST_SEED_ON_ARRANGEMENTS && random.nextInt(4) == 0
              ? Attacks.ON_ARRANGEMENTS
              : Attacks.ON_ENGINES;
      Attack attack = attacks.get(random.nextInt(attacks.size()));
      int size = (int) Math.round(Math.pow(attack.largest, Math.sqrt(random.nextDouble())));
      Fragment fragment = attack.write.apply(size);
      recipe.append(", ").append(attack.name).append(' ').append(size);
      bodies.add(fragment.body.replace("$", "k" + left + "_"));
      source.append(fragment.statements.replace("$", "k" + left + "_")).append('\n');
    }
    source.append(SETTINGS.get(setting).formatted(String.join(", ", bodies))).append('\n');
    return new Drawn(recipe.toString(), source.toString());
  }

  /**
   * Copies of a text, in which {@code #} is the copy's number from 1 and {@code @} the one before.
   */
  static String repeat(int times, String separator, String text) {
    return IntStream.rangeClosed(1, times)
        .mapToObj(i -> text.replace("#", "" + i).replace("@", "" + (i - 1)))
        .collect(Collectors.joining(separator));
  }
}
