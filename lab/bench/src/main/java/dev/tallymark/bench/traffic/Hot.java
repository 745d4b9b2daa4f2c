package dev.tallymark.bench.traffic;

/** Puts a tenth of all facts on one key, by renaming. Each depot's load stays as it was. */
public enum Hot {
  NONE,
  /** Many parcels carry one barcode, as when a label printer sticks. */
  PARCEL,
  /** Many parcels are booked on one route, which stops everywhere. */
  ROUTE;

  public static final String BARCODE = "NG00000000000000";
  public static final String ROUTE_NAME = "express";

  // A little more than a tenth, as some facts are of containers; and only scans have a route.
  private static final int PARCELS_IN_1000 = 106;
  private static final int SCANS_IN_1000 = 142;

  Fact apply(Fact fact) {
    return switch (this) {
      case NONE -> fact;
      case PARCEL -> relabeled(fact);
      case ROUTE ->
          fact instanceof Fact.Scan s && isAmong(SCANS_IN_1000, s.parcel())
              ? new Fact.Scan(
                  s.parcel(), s.depot(), s.at(), ROUTE_NAME, s.status(), s.due(), s.signer())
              : fact;
    };
  }

  private static Fact relabeled(Fact fact) {
    String item = (String) fact.values().getFirst();
    if (!item.startsWith("NG") || !isAmong(PARCELS_IN_1000, item)) {
      return fact;
    }
    return switch (fact) {
      case Fact.Scan s ->
          new Fact.Scan(BARCODE, s.depot(), s.at(), s.route(), s.status(), s.due(), s.signer());
      case Fact.Dispatch d -> new Fact.Dispatch(BARCODE, d.depot(), d.next(), d.at());
      case Fact.Packed p -> new Fact.Packed(BARCODE, p.container(), p.depot(), p.at());
      case Fact.Customs c -> new Fact.Customs(BARCODE, c.depot(), c.at(), c.action());
      case Fact.Booked _, Fact.Voided _, Fact.Moved _ -> fact;
    };
  }

  private static boolean isAmong(int inThousand, String item) {
    return Math.floorMod(item.hashCode(), 1000) < inThousand;
  }
}
