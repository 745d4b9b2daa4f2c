package dev.tallymark.flink.job;

/** Two letters and fourteen digits in one long, which spares the job every string. */
public final class Barcodes {
  static final int SERIAL_BITS = 48;
  private static final int DIGITS = 14;

  private Barcodes() {}

  public static long pack(String barcode) {
    long letters = barcode.charAt(0) << 8 | barcode.charAt(1);
    return letters << SERIAL_BITS | Long.parseLong(barcode, 2, barcode.length(), 10);
  }

  static String unpack(long packed) {
    String serial = Long.toString(packed & ((1L << SERIAL_BITS) - 1));
    return ""
        + (char) (packed >>> (SERIAL_BITS + 8))
        + (char) (packed >>> SERIAL_BITS & 0xff)
        + "0".repeat(DIGITS - serial.length())
        + serial;
  }
}
