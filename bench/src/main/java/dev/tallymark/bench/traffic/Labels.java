package dev.tallymark.bench.traffic;

import java.util.List;
import java.util.stream.IntStream;

/** The names printed on parcels and containers, and those of the people who sign for them. */
final class Labels {
  private static final int DIGITS = 14;
  private static final long SERIALS = 1L << 46;
  private static final int PER_JOURNEY = 1 << 12;
  private static final List<String> NAMES =
      List.of("Abara", "Brandt", "Costa", "Dubois", "Eriksen", "Farouk", "Gupta", "Hayashi");

  private final long offset;
  private final List<String> signers;

  Labels(Dice dice) {
    offset = dice.state();
    signers =
        IntStream.range(0, 4096)
            .mapToObj(i -> Fact.SIGNER_PREFIX + NAMES.get(i % NAMES.size()) + "-" + i)
            .toList();
  }

  /** Looks random, and never repeats: an odd factor permutes the serial numbers. */
  String barcode(String prefix, Journey journey, int index) {
    long serial =
        ((journey.number() * PER_JOURNEY + index) * 0x2545F4914F6CDD1DL + offset) & (SERIALS - 1);
    String digits = Long.toString(serial);
    return prefix + "0".repeat(DIGITS - digits.length()) + digits;
  }

  String signer(Dice dice) {
    return signers.get(dice.below(signers.size()));
  }
}
