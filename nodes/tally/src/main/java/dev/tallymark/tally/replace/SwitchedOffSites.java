package dev.tallymark.tally.replace;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.tally.twin.SwitchedOffDepots.Debt;
import java.util.List;
import java.util.Map;

/**
 * The sites that have closed ahead or left, and gave no reply, as they concern one program.
 *
 * @param debts by the ids of its runs, if those read no fact at all
 * @param progress the program's
 */
public record SwitchedOffSites(List<Site> sites, Map<Long, Debt> debts, long progress) {
  public static final SwitchedOffSites NONE = new SwitchedOffSites(List.of(), Map.of(), 0);

  /** Those that the run does not wait for now, but would if it read again from that time. */
  public List<String> awaitedBy(Deployment run, long since) {
    if (!(debts.get(run.id()) instanceof Debt least)) {
      return List.of();
    }
    var debt = new Debt(Math.min(least.since(), since), least.depots());
    return sites.stream()
        .filter(site -> Cutover.isAwaited(site, debt, progress))
        .map(Site::depot)
        .toList();
  }
}
