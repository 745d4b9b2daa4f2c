package dev.tallymark.bench.traffic;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;

/** The names printed on parcels and containers, and those of the people who sign for them. */
final class Labels {
  private static final int DIGITS = 14;
  private static final long SERIALS = 1L << 46;
  private static final int PER_JOURNEY = 1 << 12;
  private static final long FACTOR = 0x2545F4914F6CDD1DL;
  private static final long INVERSE =
      BigInteger.valueOf(FACTOR).modInverse(BigInteger.valueOf(SERIALS)).longValue();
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
    long serial = ((journey.number() * PER_JOURNEY + index) * FACTOR + offset) & (SERIALS - 1);
    String digits = Long.toString(serial);
    return prefix + "0".repeat(DIGITS - digits.length()) + digits;
  }

  /** Reads the journey's number back from a barcode. */
  long journeyOf(String barcode) {
    long serial = Long.parseLong(barcode, barcode.length() - DIGITS, barcode.length(), 10);
    return (((serial - offset) * INVERSE) & (SERIALS - 1)) / PER_JOURNEY;
  }

  String signer(Dice dice) {
    return signers.get(dice.below(signers.size()));
  }
}
