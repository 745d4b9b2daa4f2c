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

  /** The most that the fleet takes in one request. */
  private static final int MAX_BYTES = 256 << 10;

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

  private static Drawn draw(long seed, SplittableRandom random) {
    int setting = random.nextBoolean() ? 0 : random.nextInt(SETTINGS.size());
    var recipe = new StringBuilder("seed " + seed + ", setting " + setting);
    var bodies = new ArrayList<String>();
    var source = new StringBuilder(".decl out(p: symbol, t: time)\n.output out\n");
    for (int left = 1 + random.nextInt(3); left > 0; left--) {
      Attack attack = Attacks.ALL.get(random.nextInt(Attacks.ALL.size()));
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
