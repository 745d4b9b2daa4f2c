package dev.tallymark.bench.run;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The lines and disks of a run's sites. Who gets the bad ones follows from the seed. A share is
 * rounded up, so that a small fleet has one of each kind too.
 *
 * @param delayMs each way between a site and the centre. Each site has one value of this range.
 * @param slowMachinesOneIn of the machines at sites, or 0 for none. No site has two.
 * @param syncMs what each sync of such a machine takes, beyond its disk's own time
 * @param thinSitesOneIn or 0 for none. The hub is one only if every site is.
 */
public record Conditions(
    Range delayMs, int slowMachinesOneIn, Range syncMs, int thinSitesOneIn, int thinKbitPerSecond) {
  /** Written like {@code 20-40}, or as one number. */
  public record Range(int least, int most) {
    private static final Pattern FORM = Pattern.compile("(\\d{1,5})(?:-(\\d{1,5}))?");

    public static Range parse(String text) {
      Matcher parts = FORM.matcher(text);
      if (parts.matches()) {
        int least = Integer.parseInt(parts.group(1));
        int most = parts.group(2) == null ? least : Integer.parseInt(parts.group(2));
        if (least <= most) {
          return new Range(least, most);
        }
      }
      throw new IllegalArgumentException("a range of milliseconds is written like 20-40");
    }

    @Override
    public String toString() {
      return least == most ? least + " ms" : least + " to " + most + " ms";
    }
  }

  /** A rate of 0 is unlimited. */
  record Line(int delayMs, int kbitPerSecond) {}

  public static final Conditions LOOPBACK =
      new Conditions(new Range(0, 0), 0, new Range(50, 200), 0, 2_000);

  public static final Conditions REAL =
      new Conditions(new Range(20, 40), 20, LOOPBACK.syncMs, 50, LOOPBACK.thinKbitPerSecond);

  public Conditions {
    if (slowMachinesOneIn < 0 || thinSitesOneIn < 0 || thinKbitPerSecond < 1) {
      throw new IllegalArgumentException("a share is 0 or more, and a line's rate 1 or more");
    }
  }

  public boolean shapesLines() {
    return delayMs.most > 0 || thinSitesOneIn > 0;
  }

  public boolean slowsDisks() {
    return slowMachinesOneIn > 0;
  }

  SortedMap<String, Line> lines(List<String> depots, long seed) {
    var random = new Random(seed);
    var others = new ArrayList<>(depots.subList(1, depots.size()));
    Collections.shuffle(others, random);
    others.add(depots.getFirst());
    List<String> thin = others.subList(0, share(depots.size(), thinSitesOneIn));
    var lines = new TreeMap<String, Line>();
    for (String depot : depots) {
      int delay = random.nextInt(delayMs.least, delayMs.most + 1);
      lines.put(depot, new Line(delay, thin.contains(depot) ? thinKbitPerSecond : 0));
    }
    return lines;
  }

  /** The first is its site's first member, the next a second member, and so on in turn. */
  List<String> slowMachines(List<List<String>> sites, long seed) {
    var shuffled = new ArrayList<>(sites);
    Collections.shuffle(shuffled, new Random(~seed));
    int machines = sites.stream().mapToInt(List::size).sum();
    var slow = new ArrayList<String>();
    for (int i = 0; i < Math.min(sites.size(), share(machines, slowMachinesOneIn)); i++) {
      slow.add(shuffled.get(i).get(i % shuffled.get(i).size()));
    }
    return slow;
  }

  private static int share(int all, int oneIn) {
    return oneIn == 0 ? 0 : Math.ceilDiv(all, oneIn);
  }
}
