package dev.tallymark.fakes;

/**
 * What the network does to each message: a delay from the range, and each fault with its chance.
 * Messages between two nodes keep their order unless one is reordered or duplicated.
 */
public record Weather(
    long minDelayMillis,
    long maxDelayMillis,
    double reorder,
    double duplicate,
    double drop,
    double corrupt) {
  public static final Weather CALM = new Weather(1, 1, 0, 0, 0, 0);

  /** The example in the fault proxy's documentation, with more corruption. */
  public static final Weather STORM = new Weather(0, 200, 0.2, 0.2, 0.05, 0.01);
}
