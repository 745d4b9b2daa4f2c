import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;

/** Counts the scans that the same depot's next scan of the parcel settles, by how long it waits. */
class SettledAtTheDepot {
  static final long HOUR = 3_600_000;
  static final long[] WAITS = {1_000, 5_000, 60_000, 600_000, HOUR, 6 * HOUR, 24 * HOUR};

  record Seen(String depot, long at) {}

  public static void main(String[] arguments) {
    var byParcel = new HashMap<String, List<Seen>>();
    new Traffic(Profile.of(1, 600, 50_000))
        .until(
            120 * HOUR,
            upload -> {
              for (Fact fact : upload.facts()) {
                if (fact instanceof Fact.Scan scan) {
                  byParcel
                      .computeIfAbsent(scan.parcel(), _ -> new ArrayList<>())
                      .add(new Seen(scan.depot(), scan.at()));
                }
              }
            });
    long scans = 0;
    long[] cancelled = new long[WAITS.length];
    long[] inner = new long[WAITS.length];
    for (List<Seen> all : byParcel.values()) {
      all.sort(Comparator.comparingLong(Seen::at));
      for (int i = 0; i < all.size(); i++) {
        Seen one = all.get(i);
        if (one.at < 48 * HOUR || one.at >= 96 * HOUR) {
          continue;
        }
        scans++;
        boolean followed = i + 1 < all.size() && all.get(i + 1).depot.equals(one.depot);
        boolean preceded = i > 0 && all.get(i - 1).depot.equals(one.depot);
        for (int w = 0; followed && w < WAITS.length; w++) {
          if (all.get(i + 1).at - one.at <= WAITS[w]) {
            cancelled[w]++;
            inner[w] += preceded && all.get(i + 1).at - all.get(i - 1).at <= 24 * HOUR ? 1 : 0;
          }
        }
      }
    }
    System.out.println(scans + " scans");
    for (int w = 0; w < WAITS.length; w++) {
      System.out.printf(
          "within %d s: %.2f%% followed, %.2f%% between two%n",
          WAITS[w] / 1000, 100.0 * cancelled[w] / scans, 100.0 * inner[w] / scans);
    }
  }
}
