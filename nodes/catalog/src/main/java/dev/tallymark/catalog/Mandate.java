package dev.tallymark.catalog;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.In;

/** What a node may say, once the network has proved its name. A depot's speaks for that depot. */
public final class Mandate {
  private Mandate() {}

  public static boolean covers(Fleet fleet, Envelope message) {
    return fleet.tallies().contains(message.from())
        || switch (message.topic()) {
          // Their receivers look the sender up in the roster.
          case PAIR, FLOW, SITE, LOG_END, LOOKUP, REVISIONS, DISCLOSURE, LEDGER, WRONG_KEY, SEEN ->
              true;
          case PARTS -> true; // only its receipts are heeded
          case CATALOG -> coversInCatalog(fleet, message.from(), message.body());
          default -> false;
        };
  }

  private static boolean coversInCatalog(Fleet fleet, String node, byte[] body) {
    try {
      return !(Message.decode(body) instanceof Message.Request request)
          || (request.origin().equals(node)
              && request.proposal().stream().allMatch(one -> covers(fleet, node, one.change())));
    } catch (In.Malformed _) {
      return false;
    }
  }

  private static boolean covers(Fleet fleet, String node, Change change) {
    return switch (change) {
      case Change.CreateLog create -> isAt(fleet, node, create.depot());
      case Change.ChangePair pair -> isAt(fleet, node, pair.depot());
      case Change.ReportOldCopy report -> isAt(fleet, node, report.depot());
      case Change.ClearOldCopy clear -> isAt(fleet, node, clear.depot());
      case Change.LoseReferences _, Change.ReportEndedRows _ ->
          fleet.office().filter(office -> office.nodes().contains(node)).isPresent();
      case Change.ReportPurged report -> report.node().equals(node);
      case Change.ReportRestore report -> isAt(fleet, node, report.depot());
      case Change.ReportEndedFacts report -> isAt(fleet, node, report.depot());
      case Change.ReportDeadlines report -> isAt(fleet, node, report.depot());
      case Change.OfferJoin made -> isAt(fleet, node, made.offer().carrier());
      case Change.ReportTail report -> isAt(fleet, node, report.depot());
      case Change.ReportPause report -> isAt(fleet, node, report.depot());
      case Change.ReportCloses report -> isAt(fleet, node, report.depot());
      case Change.ReportClock report -> isAt(fleet, node, report.depot());
      case Change.CloseAhead close -> isAt(fleet, node, close.depot());
      // Any depot may be the one whose log carries a newcomer's news, or whose closes are furthest.
      case Change.Vouch vouch -> isAt(fleet, node, vouch.sponsor());
      case Change.Admit admit -> isAt(fleet, node, admit.sponsor());
      case Change.Expire _, Change.DrawDisclosures _ ->
          fleet.sites().values().stream().anyMatch(site -> site.nodes().contains(node));
      default -> false;
    };
  }

  private static boolean isAt(Fleet fleet, String node, String depot) {
    return fleet.sites().get(depot) instanceof Site site && site.nodes().contains(node);
  }
}
